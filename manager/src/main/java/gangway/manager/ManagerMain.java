package gangway.manager;

import gangway.node.NodeCommand;
import gangway.node.NodeConfig;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code gangway manager}. */
@Command(description = "Runs a manager, which stores tickets, reservations and the catalog.")
public final class ManagerMain extends NodeCommand {
    private static final int DEFAULT_PORT = 5435;

    private ManagerMain() {
        super("manager", DEFAULT_PORT);
    }

    public static void main(String[] arguments) {
        new ManagerMain().runMain(arguments);
    }

    @Override
    protected AutoCloseable startNode(NodeConfig config) throws IOException {
        return ManagerNode.start(config);
    }
}
