package gangway.coordinator.session;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.coordinator.activity.SessionDirectory;
import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.cluster.SegmentFetcher;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.local.VirtualTables;
import gangway.coordinator.pgcatalog.PostgresCatalog;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.signon.SignOnProviders;
import gangway.coordinator.state.CoordinatorServices;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.system.SystemTables;
import gangway.node.NodeConfig;
import gangway.node.credentials.Credentials;
import gangway.objectstore.ObjectStores;
import gangway.planner.Planner;
import gangway.rpc.RpcEndpoint;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The parts of a coordinator between its client protocols and its {@link RpcEndpoint}. */
public record SessionStack(
        Planner planner,
        QueryService queries,
        SessionDirectory directory,
        Authenticator authenticator,
        SessionManager sessions)
        implements AutoCloseable {
    /** Creates the parts and starts {@code endpoint}. Logins need no password if {@code clientCredentials} is null. */
    public static SessionStack start(
            NodeConfig config,
            RpcEndpoint endpoint,
            @Nullable Credentials clientCredentials,
            ResultCache.Options cacheOptions,
            boolean recordsHistory,
            SignOnProviders providers)
            throws IOException {
        Planner planner = new Planner();
        QueryService queries = new QueryService(config, endpoint, cacheOptions, recordsHistory);
        SessionDirectory directory = new SessionDirectory(config.name(), queries.getControlPlane(), endpoint);
        Authenticator authenticator =
                new Authenticator(queries.getControlPlane(), clientCredentials, queries.getAuditReporter(), providers);
        VirtualTables virtualTables = new VirtualTables(ImmutableList.copyOf(
                Iterables.concat(PostgresCatalog.createTables(directory), SystemTables.createTables(queries))));
        SessionManager sessions = new SessionManager(
                new CoordinatorServices(
                        queries,
                        planner,
                        virtualTables,
                        authenticator,
                        new SegmentFetcher(endpoint),
                        new ObjectStores(config.profileSettings().get()),
                        SessionMemory.Resources.create(Runtime.getRuntime().maxMemory())),
                directory);

        queries.getEraser().addListener(_ -> planner.clearCache());
        queries.getEraser().addListener(_ -> directory.eraseIdleStatements());

        endpoint.start();
        queries.start(sessions::analyzeDetached);
        return new SessionStack(planner, queries, directory, authenticator, sessions);
    }

    @Override
    public void close() {
        sessions.stopCleanup();
        directory.terminateLocalSessions();
        queries.getAuditReporter().close();
        queries.close();
        planner.close();
    }
}
