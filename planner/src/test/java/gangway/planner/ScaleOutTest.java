package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.ScanAssignment;
import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.Task;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans a third of the full close for large clusters, and bounds what decides its speed there. */
class ScaleOutTest {
    private static final Map<String, Integer> QUERY_COUNTS_BY_WIDTH = Map.of("medium", 51, "wide", 25, "giant", 8);

    private static final double BASE_BACKLOG_NANOS = 1e9;
    private static final double NANOS_PER_ROW = 20;

    @AutoClose
    private final Planner planner = new Planner();

    /** The totals of some plans. */
    private static final class Usage {
        final FakeCatalog catalog;
        final long[] scannedRowCounts;
        long taskCount;
        long streamCount;
        double shuffledBytes;
        long maxTaskNanos;

        Usage(FakeCatalog catalog) {
            this.catalog = catalog;
            scannedRowCounts = new long[catalog.getLiveWorkers().length];
        }

        void addQuery(BoundQuery query, IntToDoubleFunction delayNanosByWorker) {
            DistributedPlan plan = query.planDistributed(
                    new ExecutionTarget(catalog, FakeCatalog.THREAD_LIMIT, Set.of(), delayNanosByWorker));
            assertThat(plan.isValid(catalog)).isTrue();
            plan.tasks().forEach(this::addTask);
            plan.stages().forEach(this::addStage);
        }

        private void addTask(Task task) {
            taskCount++;
            maxTaskNanos = Math.max(maxTaskNanos, task.estimatedCpuNanos());
            for (ScanAssignment scan : task.scans()) {
                for (int shard : scan.shards()) {
                    scannedRowCounts[task.worker()] += catalog.getShardRowCount(scan.tableId(), shard);
                }
            }
        }

        private void addStage(Stage stage) {
            for (StreamGroup group : stage.streamGroups()) {
                int consumerCount = group.consumers().length;
                streamCount += (long) group.producers().length * consumerCount;
                int copyCount = group.partitioning() instanceof Partitioning.Broadcast
                        ? consumerCount
                        : Math.min(1, consumerCount);
                shuffledBytes +=
                        copyCount * stage.estimatedOutputBytes() * group.producers().length / stage.workers().length;
            }
        }

        double getBusiestOverMean() {
            return (double) Longs.max(scannedRowCounts)
                    / Arrays.stream(scannedRowCounts).average().orElseThrow();
        }
    }

    /** With spread keys, the busiest workers are those that also hold the tables with a tenth as many shards. */
    @ParameterizedTest(name = "workers={0} scale={1} spreadsHotKeys={2}")
    @CsvSource(textBlock = """
            # workers, scale, spreads, tasks,  streams, GB,   the busiest worker's rows over the mean, the longest task in ms
            24,        1,     false,   6840,   14100,   15,   1.65, 250
            400,       4,     false,   67500,  235000,  64,   5,    300
            400,       25,    false,   75900,  973000,  369,  4.5,  450
            1000,      4,     false,   186000, 651000,  77,   10.5, 250
            1000,      62,    false,   228000, 6630000, 922,  9,    1000
            400,       4,     true,    71700,  249000,  70,   2.3,  300
            400,       25,    true,    84800,  1030000, 408,  2.3,  450
            1000,      4,     true,    195000, 682000,  86,   2.3,  250
            """)
    void boundsTheCostOfACloseOnBusyWorkers(
            int workerCount,
            double scale,
            boolean spreadsHotKeys,
            long maxTaskCount,
            long maxStreamCount,
            double maxGigabytes,
            double maxSkew,
            long maxTaskMillis)
            throws IOException {
        Usage usage = planClose(FullClose.createCatalog(workerCount, scale, spreadsHotKeys));

        assertThat(usage.taskCount).as("tasks").isLessThan(maxTaskCount);
        assertThat(usage.streamCount).as("streams").isLessThan(maxStreamCount);
        assertThat(usage.shuffledBytes / 1e9).as("gigabytes").isLessThan(maxGigabytes);
        assertThat(usage.getBusiestOverMean()).as("skew").isLessThan(maxSkew);
        assertThat(usage.maxTaskNanos / 1_000_000).as("longest task").isLessThan(maxTaskMillis);
    }

    /** Compares the placements that the managers choose with and without racks. */
    @ParameterizedTest(name = "workers={0} racks={1} history={2}")
    @CsvSource(textBlock = """
            # workers, racks, history,     the most tasks and streams relative to a cluster without racks
            400,       3,     NEW,         1.02
            400,       10,    NEW,         1.02
            400,       3,     RETURNED,    1.05
            400,       10,    NAMED_LATER, 1.1
            400,       3,     SCATTERED,   1.12
            1000,      25,    NEW,         1.02
            1000,      3,     NAMED_LATER, 1.1
            """)
    void costsLittleMoreWithRacks(int workerCount, int rackCount, RackLayout.History history, double maxRatio)
            throws IOException {
        Usage expected = planCloseInRacks(workerCount, 1, RackLayout.History.NONE);
        Usage usage = planCloseInRacks(workerCount, rackCount, history);

        assertThat((double) usage.taskCount).as("tasks").isLessThan(maxRatio * (double) expected.taskCount);
        assertThat((double) usage.streamCount).as("streams").isLessThan(maxRatio * (double) expected.streamCount);
        assertThat(usage.getBusiestOverMean()).as("skew").isLessThan(1.4 * expected.getBusiestOverMean());
    }

    private Usage planCloseInRacks(int workerCount, int rackCount, RackLayout.History history) throws IOException {
        FakeCatalog catalog = FullClose.createCatalog(workerCount, /* scale= */ 4, /* spreadsHotKeys= */ true);
        RackLayout.placeTables(catalog, catalog.listTables(), rackCount, history);
        return planClose(catalog);
    }

    private Usage planClose(FakeCatalog catalog) throws IOException {
        List<BoundQuery> queries = new ArrayList<>();
        for (FullClose.Query query : FullClose.readQueries()) {
            queries.addAll(Collections.nCopies(
                    QUERY_COUNTS_BY_WIDTH.getOrDefault(query.width(), 0), catalog.bindQuery(planner, query.sql())));
        }
        Collections.shuffle(queries, new Random(1));
        Usage usage = new Usage(catalog);

        for (BoundQuery query : queries) {
            usage.addQuery(
                    query, worker -> BASE_BACKLOG_NANOS + NANOS_PER_ROW * (double) usage.scannedRowCounts[worker]);
        }

        return usage;
    }
}
