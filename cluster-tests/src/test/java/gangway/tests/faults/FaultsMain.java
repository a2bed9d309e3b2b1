package gangway.tests.faults;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code bin/test-faults} command. Its exit status is 0 only if no check failed. */
@Command(
        name = "bin/test-faults",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            RandomFaultsCommand.class,
            LayoutFaultsCommand.class,
            ObjectStorageFaultsCommand.class,
            ReclaimCommand.class,
            PeakFailureCommand.class,
            SnapshotCloseCommand.class,
            RackFaultsCommand.class,
            RackPeakCommand.class,
            RepairTrafficCommand.class,
            CongestionCommand.class,
            StallsCommand.class,
            UpgradeFaultsCommand.class,
            CombinedFaultsCommand.class,
            ManagerChangesCommand.class,
            SoakCommand.class,
            RecordCommand.class,
            CheckCommand.class
        })
public final class FaultsMain {
    private FaultsMain() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultsMain()).execute(arguments));
    }
}
