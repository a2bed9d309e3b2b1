package gangway.tests.faults.injector;

import com.google.common.base.Stopwatch;
import gangway.cli.cluster.NodeRole;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** Divides the workers of a cluster into racks of consecutive workers, as the order of their installation would. */
public final class Racks {
    private static final Pattern DEATH_VERDICT = Pattern.compile("marking (worker-\\d+) dead");

    private final ProcessCluster cluster;
    private final int rackCount;
    private final Duration placementTimeout;

    public Racks(ProcessCluster cluster, int rackCount) {
        this(cluster, rackCount, ProcessCluster.QUERY_TIMEOUT);
    }

    public Racks(ProcessCluster cluster, int rackCount, Duration placementTimeout) {
        this.placementTimeout = placementTimeout;
        this.cluster = cluster;
        this.rackCount = rackCount;
    }

    /** Makes each worker name its rack from its next start on. */
    public void nameRacks() {
        for (int rack = 0; rack < rackCount; rack++) {
            for (NodeProcess worker : listWorkers(rack)) {
                worker.addArgument("--rack=rack-" + rack);
            }
        }
    }

    public List<NodeProcess> listWorkers(int rack) {
        List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
        return workers.subList(rack * workers.size() / rackCount, (rack + 1) * workers.size() / rackCount);
    }

    /** Waits until each distributed shard has exactly three replicas, all in sync, in {@code expectedRackCount} racks. */
    public void awaitPlacement(int expectedRackCount) throws SQLException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        cluster.awaitValue(
                """
                SELECT 1 FROM (
                    SELECT count(DISTINCT rack) AS rack_count, count(*) AS replica_count,
                        bool_and(shards.state = 'in_sync') AS is_in_sync
                    FROM gangway.shards JOIN gangway.nodes ON name = worker GROUP BY table_name, shard) placements
                WHERE replica_count < %s
                HAVING bool_and(rack_count = %s AND replica_count = 3 AND is_in_sync)""".formatted(cluster.listNodes(NodeRole.WORKER).size(), expectedRackCount), placementTimeout);
        System.out.printf(
                "  the replicas were in %s racks after %s s%n",
                expectedRackCount, stopwatch.elapsed().toSeconds());
    }

    /** Stops the workers of {@code rack} at once. If {@code isSilent}, their connections stay open, as after a power loss. */
    public void stopWorkers(int rack, boolean isSilent) throws IOException {
        NodeProcess.sendSignal(listWorkers(rack), isSilent ? "STOP" : "KILL");
    }

    /** Ends the workers of {@code rack}, and deletes their data. */
    public void wipeDisks(int rack) throws IOException {
        for (NodeProcess worker : listWorkers(rack)) {
            worker.killProcess();
            new DiskFaults(cluster).wipeDisk(worker);
        }
    }

    /** Returns how often the managers have marked a worker outside {@code rack} dead. */
    public long countFalseVerdicts(int rack) throws IOException {
        List<String> lostNames =
                listWorkers(rack).stream().map(NodeProcess::getName).toList();
        long count = 0;
        for (NodeProcess manager : cluster.listNodes(NodeRole.MANAGER)) {
            count += DEATH_VERDICT
                    .matcher(manager.readBootLog())
                    .results()
                    .filter(match -> !lostNames.contains(match.group(1)))
                    .count();
        }
        return count;
    }
}
