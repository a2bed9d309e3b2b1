package gangway.cli;

import gangway.benchmark.tpc.TpcCommand;
import gangway.cli.backup.BackupCommand;
import gangway.cli.backup.RestoreCommand;
import gangway.cli.cluster.ClusterCommand;
import gangway.cli.demo.DemoCommand;
import gangway.cli.load.LoadCommand;
import gangway.node.NodeCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The root command. {@code bin/gangway} starts the node commands directly, each with its own class path. */
@Command(
        name = "gangway",
        description = "A distributed SQL executor with all-or-nothing thread reservation.",
        mixinStandardHelpOptions = true,
        versionProvider = GangwayMain.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            TpcCommand.class,
            LoadCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            CredentialsCommand.class,
            RecoverCommand.class
        })
public final class GangwayMain implements IVersionProvider {
    public static void main(String[] arguments) {
        CommandLine commandLine = NodeCommand.configureCommandLine(new CommandLine(new GangwayMain()));
        commandLine
                .getCommandSpec()
                .usageMessage()
                .footer("%nTo run one node: gangway manager|coordinator|worker --help");
        commandLine.setCaseInsensitiveEnumValuesAllowed(true);
        System.exit(commandLine.execute(arguments));
    }

    @Override
    public String[] getVersion() {
        return new String[] {"gangway " + GangwayMain.class.getPackage().getImplementationVersion()};
    }
}
