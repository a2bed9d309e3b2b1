package gangway.coordinator;

import com.google.common.io.Closer;
import gangway.control.protocol.ClusterStop;
import gangway.coordinator.audit.AuditWriter;
import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.compaction.Compactor;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.http.HttpApiServer;
import gangway.coordinator.layout.HotKeyMonitor;
import gangway.coordinator.layout.LayoutScheduler;
import gangway.coordinator.monitoring.QueueHistory;
import gangway.coordinator.pgwire.PostgresServer;
import gangway.coordinator.session.SessionStack;
import gangway.coordinator.signon.SignOnProviders;
import gangway.coordinator.warmup.CoordinatorWarmUp;
import gangway.node.NodeCommand;
import gangway.node.NodeConfig;
import gangway.node.RegistrationMonitor;
import gangway.node.credentials.Credentials;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.WarmUpScript;
import java.io.IOException;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A running coordinator. */
public final class CoordinatorNode implements AutoCloseable {
    private final Closer resources = Closer.create();

    private CoordinatorNode() {}

    /** Binds the ports and returns. Clients wait until the managers have registered the coordinator. */
    public static CoordinatorNode start(
            NodeConfig config,
            int sqlPort,
            int httpPort,
            @Nullable SSLContext clientTls,
            Duration stopTimeout,
            ResultCache.Options cacheOptions,
            Duration historyRetention,
            SignOnProviders providers)
            throws IOException {
        CoordinatorNode node = new CoordinatorNode();
        try {
            node.startServices(
                    config, sqlPort, httpPort, clientTls, stopTimeout, cacheOptions, historyRetention, providers);
            return node;
        } catch (IOException | RuntimeException exception) {
            node.close();
            throw exception;
        }
    }

    private void startServices(
            NodeConfig config,
            int sqlPort,
            int httpPort,
            @Nullable SSLContext clientTls,
            Duration stopTimeout,
            ResultCache.Options cacheOptions,
            Duration historyRetention,
            SignOnProviders providers)
            throws IOException {

        RpcEndpoint endpoint = RpcEndpoint.bind(config);
        resources.register(endpoint::close);
        endpoint.onMessage(ClusterStop.class, (_, stop) -> NodeCommand.exitWithError(stop.reason()));
        CoordinatorWarmUp warmUp = new CoordinatorWarmUp(endpoint);
        resources.register(warmUp::close);
        Credentials credentials = config.credentials();
        PostgresServer sqlServer = new PostgresServer(config.listenAddress(), sqlPort);
        resources.register(sqlServer::close);
        SessionStack stack = SessionStack.start(
                config, endpoint, credentials, cacheOptions, historyRetention.isPositive(), providers);
        resources.register(stack::close);
        QueryService queries = stack.queries();
        resources.register(RegistrationMonitor.start(
                queries.getControlPlane()::getManagerAddresses,
                queries.getControlPlane().getRegistration()));
        Compactor compactor = new Compactor(config.name(), queries.getControlPlane(), queries::submitQuery);
        resources.register(compactor::close);
        queries.getTimer().schedulePeriodic(Compactor.CHECK_INTERVAL, compactor::startPass);
        LayoutScheduler layouts = new LayoutScheduler(queries);
        resources.register(layouts::close);
        queries.getTimer().schedulePeriodic(LayoutScheduler.CHECK_INTERVAL, layouts::startCheck);
        resources.register(
                Thread.startVirtualThread(new HotKeyMonitor(queries, stack.planner())::runChecks)::interrupt);

        if (historyRetention.isPositive()) {
            AuditWriter auditWriter =
                    new AuditWriter(stack.sessions().getServices(), stack.directory(), historyRetention);
            resources.register(Thread.startVirtualThread(auditWriter::runPolls)::interrupt);
        }

        warmUp.awaitClassLoading();
        if (WarmUpScript.IS_ENABLED) {
            resources.register(Thread.ofPlatform()
                    .name("warm-up")
                    .daemon()
                    .start(() -> warmUp.runRounds(config, queries::getSubmissionCount))::interrupt);
        }
        sqlServer.start(stack.sessions(), stack.authenticator(), clientTls);
        QueueHistory history = new QueueHistory();
        resources.register(Thread.startVirtualThread(() -> history.runSampler(queries.getControlPlane()))::interrupt);
        resources.register(HttpApiServer.start(config, httpPort, clientTls, queries, history, stack.authenticator()));
        CoordinatorDrain drain = new CoordinatorDrain(config.name(), queries, stack.directory(), sqlServer);
        var _ = queries.getDrainStart().thenRunAsync(drain::drainSessions, Thread::startVirtualThread);
        resources.register(() -> drain.prepareStop(stopTimeout));
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }
}
