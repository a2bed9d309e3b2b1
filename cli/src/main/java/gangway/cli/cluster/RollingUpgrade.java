package gangway.cli.cluster;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import gangway.columnar.ClusterVersion;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Restarts the nodes of a running local cluster with this installation, which may be the next release or the previous one. */
final class RollingUpgrade {
    /** Exceeds a node's default {@code --stop-timeout} and a coordinator's handover of its results. */
    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(6);

    /** With fewer racks, the workers of one rack can be needed for a commit. */
    private static final int MIN_RACK_COUNT = 3;

    private final Path directory;
    private final LocalCluster cluster;
    private final Consumer<String> progressSink;

    RollingUpgrade(Path directory, Consumer<String> progressSink) throws IOException {
        this.directory = directory;
        this.progressSink = progressSink;
        cluster = new LocalCluster(directory);
    }

    /** Returns the active cluster version. */
    int restartNodes() throws IOException, InterruptedException, SQLException {
        ClusterQueries queries = new ClusterQueries(ClusterFile.read(directory));
        int version = readClusterVersion(queries);
        if (!ClusterVersion.SUPPORTED.contains(version)) {
            throw new StartupException(ClusterVersion.SUPPORTED.describeRefusal("the cluster", version));
        }
        ClusterFile nodes = omitDroppedManagers(ClusterFile.read(directory), queries);
        cluster.startAndAwaitRedundancy(nodes.nodes(), nodes.nodes());
        for (List<LocalNode> group : planRestarts(nodes, queries)) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            ClusterFile current = ClusterFile.read(directory);
            LocalCluster.stopNodes(Lists.transform(group, node -> current.findNode(node.name())), STOP_TIMEOUT);
            if (isStopVisible(nodes, group.getFirst().role())) {
                // Otherwise the state of the previous process could pass for that of the next.
                new ReadinessProbe().awaitDeath(queries, group);
            }
            cluster.startAndAwaitRedundancy(group, nodes.nodes());
            progressSink.accept("Restarted %s in %s s."
                    .formatted(
                            String.join(", ", Lists.transform(group, LocalNode::name)),
                            stopwatch.elapsed().toSeconds()));
        }
        return version;
    }

    /** A coordinator is asked directly, and no query succeeds without one of fewer than three managers. */
    private static boolean isStopVisible(ClusterFile nodes, NodeRole role) {
        return role == NodeRole.WORKER
                || (role == NodeRole.MANAGER && nodes.listNodes(role).size() >= 3);
    }

    private static ClusterFile omitDroppedManagers(ClusterFile nodes, ClusterQueries queries) throws SQLException {
        List<String> addresses = queries.queryColumn("SELECT address FROM gangway.nodes WHERE role = 'manager'");
        return new ClusterFile(
                nodes.formatVersion(),
                nodes.settings(),
                nodes.nodes().stream()
                        .filter(node -> node.role() != NodeRole.MANAGER || addresses.contains(node.formatAddress()))
                        .toList());
    }

    private static int readClusterVersion(ClusterQueries queries) {
        try {
            return Integer.parseInt(queries.queryColumn("SELECT max(cluster_version) FROM gangway.nodes")
                    .getFirst());
        } catch (SQLException exception) {
            throw new StartupException(
                    ("cannot read the cluster version: %s%nIf the cluster is stopped, or runs release 0.5.0 or earlier, use"
                                    + " \"gangway cluster stop\" and \"gangway cluster start\".")
                            .formatted(exception.getMessage()),
                    exception);
        }
    }

    /** The leader follows the other managers, so that it checks their state hashes first, and only one election is needed. */
    private static List<List<LocalNode>> planRestarts(ClusterFile nodes, ClusterQueries queries) throws SQLException {
        List<String> leaderNames = queries.queryColumn("SELECT name FROM gangway.nodes WHERE is_leader");
        List<LocalNode> managers = nodes.listNodes(NodeRole.MANAGER).stream()
                .sorted(Comparator.comparing(manager -> leaderNames.contains(manager.name())))
                .toList();
        return ImmutableList.<List<LocalNode>>builder()
                .addAll(Lists.partition(managers, 1))
                .addAll(groupWorkers(nodes.listNodes(NodeRole.WORKER), queries))
                .addAll(Lists.partition(nodes.listNodes(NodeRole.COORDINATOR), 1))
                .build();
    }

    /** Groups the workers by rack, unless a shard still has two replicas in one rack. */
    private static List<List<LocalNode>> groupWorkers(List<LocalNode> workers, ClusterQueries queries)
            throws SQLException {
        Map<String, String> racksByWorker =
                queries.queryMap("SELECT name, coalesce(rack, '') FROM gangway.nodes WHERE role = 'worker'");
        ImmutableListMultimap<String, LocalNode> workersByRack =
                Multimaps.index(workers, worker -> racksByWorker.getOrDefault(worker.name(), ""));
        boolean areReplicasSpread = workersByRack.keySet().size() >= MIN_RACK_COUNT
                && !workersByRack.containsKey("")
                && queries.queryColumn("""
                        SELECT 1 FROM gangway.shards s JOIN gangway.nodes n ON n.name = s.worker
                        GROUP BY s.schema_name, s.table_name, s.shard HAVING count(DISTINCT n.rack) < 3 LIMIT 1""").isEmpty();
        return areReplicasSpread ? List.copyOf(Multimaps.asMap(workersByRack).values()) : Lists.partition(workers, 1);
    }
}
