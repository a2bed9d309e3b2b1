package gangway.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Waits for starting nodes, and fails at once with the end of a node's log if its process exits. */
final class ReadinessProbe {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** Repairs give way to queries, so a worker of a saturated cluster can take minutes. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(15);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int ACCEPT_TIMEOUT_MILLIS = 5000;
    private static final int POLL_BACKOFF_DIVISOR = 50;
    private static final int REPORTED_LOG_LINES = 15;
    /** The upgrade of a local cluster does not wait for the warm-ups of its workers. */
    private static final String CAUGHT_UP_NODES_SQL =
            "SELECT name FROM gangway.nodes WHERE state <> 'dead' AND (state <> 'joining' OR role = 'worker')";

    private static final String RUNNING_NODES_SQL = "SELECT name FROM gangway.nodes WHERE state <> 'dead'";

    private interface Check {
        void runCheck() throws IOException, SQLException;
    }

    private final Map<LocalNode, Process> startedProcesses = new HashMap<>();

    void watchProcess(LocalNode node, Process process) {
        startedProcesses.put(node, process);
    }

    List<ProcessHandle> listProcesses() {
        return startedProcesses.values().stream().map(Process::toHandle).toList();
    }

    /** A manager binds its port before it opens its files, but accepts and closes a connection only afterwards. */
    void awaitListening(LocalNode node) throws IOException, InterruptedException {
        awaitSuccess(node, () -> {
            try (Socket socket = new Socket(node.host(), node.sqlPort() == null ? node.port() : node.sqlPort())) {
                if (node.role() == NodeRole.MANAGER) {
                    socket.setSoTimeout(ACCEPT_TIMEOUT_MILLIS);
                    socket.shutdownOutput();
                    socket.getInputStream().readAllBytes();
                }
            }
        });
    }

    /**
     * Waits until every coordinator answers a query, and reports all workers as running. A coordinator's first query
     * takes a second of CPU time, so they are asked in parallel.
     */
    void awaitQueries(ClusterFile cluster) throws IOException, InterruptedException {
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            List<Future<?>> results = new ArrayList<>();
            for (LocalNode coordinator : cluster.listNodes(NodeRole.COORDINATOR)) {
                results.add(executor.submit(() -> {
                    awaitWorkers(coordinator, cluster.listNodes(NodeRole.WORKER));
                    return null;
                }));
            }
            try {
                for (Future<?> result : results) {
                    result.get();
                }
            } catch (ExecutionException exception) {
                executor.shutdownNow();
                Throwables.throwIfUnchecked(requireNonNull(exception.getCause()));
                throw new IOException(exception);
            }
        }
    }

    /** Adds the managers that are no members yet. */
    void awaitManagers(ClusterFile cluster) throws IOException, InterruptedException {
        ClusterQueries queries = new ClusterQueries(cluster);
        for (LocalNode manager : cluster.listNodes(NodeRole.MANAGER)) {
            awaitSuccess(manager, () -> {
                if (!queries.queryColumn("SELECT address FROM gangway.nodes WHERE state = 'live'")
                        .contains(manager.formatAddress())) {
                    queries.executeStatement("ALTER CLUSTER ADD MANAGER '%s'".formatted(manager.formatAddress()));
                }
            });
        }
    }

    void awaitDeath(ClusterQueries queries, List<LocalNode> nodes) throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            awaitSuccess(node, () -> {
                if (queries.queryColumn(RUNNING_NODES_SQL).contains(node.name())) {
                    throw new IOException("gangway.nodes does not show its stop");
                }
            });
        }
    }

    /** Waits until {@code nodes} have caught up, so that another may stop. The messages of a failure name {@code lastNode}. */
    void awaitRedundancy(ClusterFile cluster, List<LocalNode> nodes, LocalNode lastNode)
            throws IOException, InterruptedException {
        ClusterQueries queries = new ClusterQueries(
                lastNode.role() == NodeRole.COORDINATOR ? List.of(lastNode) : cluster.listNodes(NodeRole.COORDINATOR));
        awaitSuccess(lastNode, CATCH_UP_TIMEOUT, () -> {
            Set<String> unreadyNames = new TreeSet<>(Lists.transform(nodes, LocalNode::name));
            unreadyNames.removeAll(Set.copyOf(queries.queryColumn(CAUGHT_UP_NODES_SQL)));
            unreadyNames.addAll(
                    queries.queryColumn("SELECT DISTINCT worker FROM gangway.shards WHERE state <> 'in_sync'"));
            if (!unreadyNames.isEmpty()) {
                throw new IOException("these nodes are down or catching up: " + unreadyNames);
            }
        });
    }

    private void awaitWorkers(LocalNode coordinator, List<LocalNode> workers) throws IOException, InterruptedException {
        awaitSuccess(coordinator, () -> {
            Set<String> missingNames =
                    new TreeSet<>(workers.stream().map(LocalNode::name).toList());
            missingNames.removeAll(Set.copyOf(new ClusterQueries(List.of(coordinator)).queryColumn(RUNNING_NODES_SQL)));
            if (!missingNames.isEmpty()) {
                throw new IOException("these workers have not registered: " + missingNames);
            }
        });
    }

    private void awaitSuccess(LocalNode node, Check check) throws IOException, InterruptedException {
        awaitSuccess(node, TIMEOUT, check);
    }

    private void awaitSuccess(LocalNode node, Duration timeout, Check check) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            verifyProcessesAlive();
            try {
                check.runCheck();
                return;
            } catch (IOException | SQLException exception) {
                if (System.nanoTime() - startNanos > timeout.toNanos()) {
                    throw new StartupException(
                            "%s is not ready after %s s: %s; see %s"
                                    .formatted(
                                            node.name(), timeout.toSeconds(), exception.getMessage(), node.logFile()),
                            exception);
                }
            }
            Thread.sleep(Comparators.max(
                    POLL_INTERVAL,
                    Duration.ofNanos(System.nanoTime() - startNanos).dividedBy(POLL_BACKOFF_DIVISOR)));
        }
    }

    private void verifyProcessesAlive() throws IOException {
        for (Map.Entry<LocalNode, Process> entry : startedProcesses.entrySet()) {
            if (!entry.getValue().isAlive()) {
                LocalNode node = entry.getKey();
                List<String> lines = new String(Files.readAllBytes(Path.of(node.logFile())), UTF_8)
                        .lines()
                        .toList();
                List<String> lastLines = lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size());
                throw new StartupException("%s exited with status %s. %s ends with:%n%s"
                        .formatted(
                                node.name(),
                                entry.getValue().exitValue(),
                                node.logFile(),
                                String.join("\n", lastLines)));
            }
        }
    }
}
