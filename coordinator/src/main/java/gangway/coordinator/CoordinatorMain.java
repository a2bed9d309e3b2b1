package gangway.coordinator;

import gangway.columnar.SqlException;
import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.security.ServerCertificate;
import gangway.coordinator.signon.SignOnOptions;
import gangway.coordinator.state.SettingValue;
import gangway.node.NodeCommand;
import gangway.node.NodeConfig;
import gangway.node.PlannedStop;
import gangway.node.options.ByteSizeConverter;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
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

    @Option(
            names = "--result-cache-size",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            showDefaultValue = Visibility.NEVER,
            description = "Memory for the results of repeated reads; 0 turns the cache off. Default: 1/16 of the heap.")
    private long resultCacheBytes = Runtime.getRuntime().maxMemory() / 16;

    /** Finds wrong hits. It is off because it gives up the cache's gain; turn it on in tests. See journal/result-cache.md. */
    @Option(
            names = "--verify-result-cache",
            description = "Runs every cached read again, and fails it if the rows differ.")
    private boolean verifiesResultCache;

    @Option(
            names = "--query-history-retention",
            paramLabel = "INTERVAL",
            defaultValue = "400 days",
            description = "How long the query and login history is kept; 0 records nothing.")
    private String historyRetention = "";

    @Mixin
    private final SignOnOptions signOn = new SignOnOptions();

    @Mixin
    private final PlannedStop plannedStop = new PlannedStop();

    @Mixin
    private final ServerCertificate serverCertificate = new ServerCertificate();

    private CoordinatorMain() {
        super("coordinator", 5436);
    }

    public static void main(String[] arguments) {
        new CoordinatorMain().runMain(arguments);
    }

    @Override
    protected AutoCloseable startNode(NodeConfig config) throws IOException {
        long maxCacheBytes = Runtime.getRuntime().maxMemory() / 4;
        if (resultCacheBytes > maxCacheBytes) {
            throw new StartupException(
                    "--result-cache-size is %s bytes, but a quarter of the heap is only %s; raise -Xmx"
                            .formatted(resultCacheBytes, maxCacheBytes));
        }
        return CoordinatorNode.start(
                config,
                sqlPort,
                httpPort,
                serverCertificate.loadContext(config.credentials()),
                plannedStop.getTimeout(),
                new ResultCache.Options(resultCacheBytes, verifiesResultCache),
                parseHistoryRetention(),
                signOn.createProviders(config.credentials() != null));
    }

    private Duration parseHistoryRetention() {
        try {
            return historyRetention.equals("0")
                    ? Duration.ZERO
                    : Duration.ofMillis(
                            new SettingValue("--query-history-retention", historyRetention).parseIntervalMillis());
        } catch (SqlException exception) {
            throw new StartupException(exception.getError().message(), exception);
        }
    }
}
