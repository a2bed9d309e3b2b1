package gangway.cli;

import gangway.manager.ForcedRecovery;
import gangway.node.NodeCommand;
import gangway.transport.NodeAddress;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code gangway recover}. */
@Command(name = "recover", description = "Forms a new manager group from one stopped manager, when most are lost.")
@SuppressWarnings("NullAway.Init") // picocli assigns the options.
final class RecoverCommand implements Callable<Integer> {
    private static final String CONSEQUENCES = """
            Recovery loses everything that the old group committed later: writes, table and team changes, and tickets.
            Workers quarantine the files of those writes. Stop all nodes, and recover the directory with the highest term
            and then index. Nothing was changed; add --accept-data-loss to proceed.""";

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "The surviving manager's files.")
    private Path dataDirectory;

    @Option(
            names = "--managers",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The new group. Default: the old addresses.")
    private List<NodeAddress> managers = new ArrayList<>();

    @Option(names = "--accept-data-loss", description = "Without it, the command only reports what may be lost.")
    private boolean acceptsDataLoss;

    @Option(
            names = "--whole-log",
            description = "Includes the entries that are omitted if the manager stopped while it caught up.")
    private boolean usesWholeLog;

    @Option(
            names = "--omit-last-entry",
            description =
                    "Omits the last entry, which may have been confirmed. Use it if its tables lacked files after a recovery.")
    private boolean omitsLastEntry;

    @Override
    public Integer call() throws IOException {
        try (Closeable _ = NodeCommand.lockDataDirectory(dataDirectory)) {
            ForcedRecovery recovery = new ForcedRecovery(dataDirectory, usesWholeLog, omitsLastEntry);
            System.out.println(recovery.describeLog());
            if (!acceptsDataLoss) {
                System.out.println(CONSEQUENCES);
                return 1;
            }
            List<NodeAddress> group = managers.isEmpty() ? recovery.listStoredManagers() : managers;
            recovery.formGroup(group);
            System.out.printf("Formed the group %s.%n", group);
            System.out.println(
                    "Start this manager, the others with empty data directories and that group as --managers, and then all other nodes.");
            return 0;
        }
    }
}
