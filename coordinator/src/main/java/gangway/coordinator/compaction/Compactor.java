package gangway.coordinator.compaction;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CompactionPolicy;
import gangway.control.catalog.HistoryMergePolicy;
import gangway.control.catalog.Table;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.execution.CompactionJob;
import gangway.coordinator.execution.QueryHandle;
import gangway.coordinator.execution.QuerySpecification;
import gangway.node.NodeTimer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts this coordinator's share of the tables, which are divided by their ids among the coordinators with a lease.
 * Thread-safe.
 *
 * <p>A compaction is an ordinary write under a ticket, so operators can limit, weight or pause it. Long jobs have a team
 * and a thread of their own, so that small segments are merged while a large table is being rewritten.
 */
public final class Compactor implements AutoCloseable {
    public static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final String SHORT_JOB_TEAM = "gangway_compaction";
    private static final String LONG_JOB_TEAM = "gangway_rewrite";
    static final ImmutableList<String> TEAMS = ImmutableList.of(SHORT_JOB_TEAM, LONG_JOB_TEAM);

    private static final long MAX_BACKOFF_MILLIS = 32_000;

    /** The delay of a table's next job after consecutive failures, and the time at which it ends. */
    private record Backoff(long delayMillis, long endMillis) {}

    private final String coordinatorName;
    private final ControlPlane controlPlane;
    private final Function<QuerySpecification, QueryHandle> submitQuery;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<Long, Backoff> backoffsByTableId = new ConcurrentHashMap<>();
    private final AtomicBoolean isPassRunning = new AtomicBoolean();
    private volatile @Nullable CompactionJob longJob;

    // Confined to the running pass.
    private final SequencedSet<Long> pendingTableIds = new LinkedHashSet<>();
    private long examinedVersion = -1;

    public Compactor(
            String coordinatorName, ControlPlane controlPlane, Function<QuerySpecification, QueryHandle> submitQuery) {
        this.coordinatorName = coordinatorName;
        this.controlPlane = controlPlane;
        this.submitQuery = submitQuery;
    }

    /** Starts a pass over the changed tables, unless one is running. */
    public synchronized void startPass() {
        if (!executor.isShutdown() && isPassRunning.compareAndSet(false, true)) {
            executor.execute(() -> {
                try {
                    runPass();
                } catch (SqlException exception) {
                    // The coordinator is stopping, or the managers do not answer. The tables stay pending.
                    LOG.info("The compaction pass ended early: {}", exception.getMessage());
                } finally {
                    isPassRunning.set(false);
                }
            });
        }
    }

    @Override
    public synchronized void close() {
        executor.shutdownNow();
    }

    /** A table stays pending on every coordinator until it needs nothing, so that the loss of its owner loses no work. */
    private void runPass() {
        boolean hasBacklog = true;
        while (hasBacklog) {
            hasBacklog = false;
            Catalog catalog = controlPlane.getCatalog();
            catalog.listChangedTables(examinedVersion).forEach(table -> pendingTableIds.add(table.getId()));
            examinedVersion = catalog.version();
            pendingTableIds.removeIf(
                    tableId -> !needsCompaction(catalog, catalog.tables().get(tableId)));
            backoffsByTableId.keySet().retainAll(pendingTableIds);
            for (long tableId : listOwnTableIds()) {
                hasBacklog |= compactTable(tableId);
            }
        }
    }

    private static boolean needsCompaction(Catalog catalog, @Nullable Table table) {
        return table != null
                && (table.writes().findNonEmptyShards().stream()
                                .anyMatch(shard -> !CompactionPolicy.selectSegments(table, shard)
                                        .isEmpty())
                        || new HistoryMergePolicy(catalog, table).needsMerge());
    }

    private List<Long> listOwnTableIds() {
        if (pendingTableIds.isEmpty()) {
            return List.of();
        }
        List<String> names = Blocking.awaitFuture(
                        controlPlane.readState(new ReadRequest.ListCoordinators(), ReadResult.Coordinators.class))
                .coordinators()
                .stream()
                .filter(ReadResult.CoordinatorStatus::hasLease)
                .map(status -> status.identity().name())
                .toList();

        // Rendezvous hashing: a table changes its owner only if that one is lost, or for a new one.
        return pendingTableIds.stream()
                .filter(tableId -> names.stream()
                        .allMatch(name -> computeRank(tableId, name) <= computeRank(tableId, coordinatorName)))
                .toList();
    }

    private static long computeRank(long tableId, String name) {
        return Hashing.murmur3_128(name.hashCode()).hashLong(tableId).asLong();
    }

    /** Starts a long job if none is running, and runs a short one. Returns whether another should follow at once. */
    private boolean compactTable(long tableId) {
        // It is read before the catalog, which therefore has the commit of a long job that has ended.
        CompactionJob running = longJob;
        Catalog catalog = controlPlane.getCatalog();
        Table table = catalog.tables().get(tableId);
        Backoff backoff = backoffsByTableId.get(tableId);
        if (table == null || (backoff != null && backoff.endMillis() > NodeTimer.readClockMillis())) {
            return false;
        }
        if (running == null) {
            CompactionJob rewrite = CompactionJob.selectLongJob(catalog, table);
            CompactionJob job = rewrite.inputsByShard().isEmpty()
                    ? CompactionJob.selectHistoryJob(catalog, table, /* isLong= */ true)
                    : rewrite;
            if (!job.inputsByShard().isEmpty()) {
                running = job;
                longJob = job;
                // The other tables get the next long job, in case this one is marked again and again.
                pendingTableIds.addLast(tableId);
                executor.execute(() -> {
                    try {
                        runJob(job, catalog);
                    } finally {
                        longJob = null;
                    }
                });
            }
        }
        CompactionJob job = CompactionJob.selectShortJob(catalog, table, running);
        boolean hasBacklog = !job.inputsByShard().isEmpty() && runJob(job, catalog) && job.isFull();
        CompactionJob merge = CompactionJob.selectHistoryJob(catalog, table, /* isLong= */ false);
        return (!merge.inputsByShard().isEmpty() && runJob(merge, catalog) && merge.isFull()) || hasBacklog;
    }

    /** Returns whether the job has replaced segments. If not, the table's next job is delayed. */
    private boolean runJob(CompactionJob job, Catalog catalog) {
        try {
            if (new JobRunner(controlPlane, submitQuery, catalog, job).writeAndCommit()) {
                backoffsByTableId.remove(job.tableId());
                return true;
            }
        } catch (SqlException exception) {
            LOG.info(
                    "The compaction of table {} will be repeated: {}",
                    catalog.getTable(job.tableId()).definition().name(),
                    exception.getMessage());
        }
        backoffsByTableId.compute(job.tableId(), (_, previous) -> {
            long delayMillis = previous == null
                    ? CHECK_INTERVAL.toMillis()
                    : Math.min(2 * previous.delayMillis(), MAX_BACKOFF_MILLIS);
            return new Backoff(delayMillis, NodeTimer.readClockMillis() + delayMillis);
        });
        return false;
    }

    /** Returns the SQL text of the tickets that compact {@code table}. */
    static String describeTicket(Table table) {
        return "-- compaction of " + table.definition().name();
    }

    static String selectTeam(CompactionJob job) {
        return job.isLong() ? LONG_JOB_TEAM : SHORT_JOB_TEAM;
    }
}
