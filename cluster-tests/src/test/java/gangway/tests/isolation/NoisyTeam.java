package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** The clients of the team that overloads the cluster. Their connections stay open until it is closed. */
final class NoisyTeam implements AutoCloseable {
    static final String NAME = "noisy";

    /** What one client does. Its first error ends it. */
    interface Client {
        void runStatements(Statement statement, int clientIndex) throws Exception;
    }

    private final TestCluster cluster;

    private final Queue<Connection> connections = new ConcurrentLinkedQueue<>();
    private final List<Future<?>> clients = new ArrayList<>();
    private final Multiset<String> sqlStates = ConcurrentHashMultiset.create();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    NoisyTeam(TestCluster cluster) {
        this.cluster = cluster;
    }

    void startClients(int clientCount, Client client) {
        IntStream.range(0, clientCount)
                .forEach(clientIndex -> clients.add(executor.submit(() -> {
                    try {
                        Connection connection = cluster.openConnection(0, NAME);
                        connections.add(connection);
                        client.runStatements(connection.createStatement(), clientIndex);
                        return sqlStates.add("00000");
                    } catch (SQLException exception) {
                        return sqlStates.add(
                                String.valueOf(exception.getMessage()).contains("Java heap")
                                        ? "heap exhausted"
                                        : exception.getSQLState());
                    }
                })));
    }

    void submitDetached(String sql) throws IOException, InterruptedException {
        cluster.sendHttp(0, NAME, "POST", "/v1/queries", JsonMapper.shared().writeValueAsString(Map.of("sql", sql)));
    }

    /** Returns the SQLSTATEs of the clients that end within {@code timeout}. */
    Multiset<String> awaitClients(Duration timeout) throws InterruptedException, ExecutionException {
        executor.shutdown();
        var _ = executor.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
        for (Future<?> client : clients) {
            if (client.isDone()) {
                client.get();
            }
        }
        return ImmutableMultiset.copyOf(sqlStates);
    }

    @Override
    public void close() throws SQLException {
        for (Connection connection : connections) {
            connection.abort(Runnable::run);
        }
        executor.shutdownNow();
        executor.close();
        TestCluster.waitUntilAsserted(() -> {
            cluster.executeSql("CANCEL TICKETS WHERE team = '%s'".formatted(NAME));
            assertThat(cluster.queryRows(
                            "SELECT 1 FROM gangway.worker_threads WHERE team = '%1$s' AND reserved_threads > 0 UNION ALL SELECT 1 FROM pg_stat_activity WHERE usename = '%1$s'"
                                    .formatted(NAME)))
                    .isEmpty();
        });
    }
}
