package gangway.coordinator;

import gangway.node.NodeCommand;
import gangway.node.NodeConfig;
import gangway.node.PlannedStop;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code gangway coordinator} command. */
@Command(description = "Runs a coordinator, which serves SQL, the HTTP API and the console.")
public final class CoordinatorMain extends NodeCommand {
    @Option(
            names = "--sql-port",
            paramLabel = "PORT",
            defaultValue = "5430",
            description = "The port for PostgreSQL clients.")
    private int sqlPort;

    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            defaultValue = "5431",
            description = "The port for the HTTP API and the console.")
    private int httpPort;

    @Mixin
    private final PlannedStop plannedStop = new PlannedStop();

    private CoordinatorMain() {
        super("coordinator", 5436);
    }

    public static void main(String[] arguments) {
        new CoordinatorMain().runMain(arguments);
    }

    @Override
    protected AutoCloseable startNode(NodeConfig config) throws IOException {
        return CoordinatorNode.start(config, sqlPort, httpPort, plannedStop.getTimeout());
    }
}
