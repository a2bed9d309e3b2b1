package gangway.coordinator.compaction;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CompactionPolicy;
import gangway.control.catalog.Table;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.WriteValidator;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.execution.Authorization;
import gangway.coordinator.execution.CompactionJob;
import gangway.coordinator.execution.CompactionPlanner;
import gangway.coordinator.execution.QueryHandle;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.execution.TransactionView;
import gangway.coordinator.execution.WriteResult;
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
    private static final TeamOptions TEAM_OPTIONS = new TeamOptions(1, null, null, null, null, null);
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
                    tableId -> !needsCompaction(catalog.tables().get(tableId)));
            backoffsByTableId.keySet().retainAll(pendingTableIds);
            for (long tableId : listOwnTableIds()) {
                hasBacklog |= compactTable(tableId);
            }
        }
    }

    private static boolean needsCompaction(@Nullable Table table) {
        return table != null
                && table.writes().findNonEmptyShards().stream()
                        .anyMatch(shard ->
                                !CompactionPolicy.selectSegments(table, shard).isEmpty());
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
            CompactionJob job = CompactionJob.selectLongJob(catalog, table);
            if (!job.inputsByShard().isEmpty()) {
                running = job;
                longJob = job;
                // The other tables get the next long job, in case this one is marked again and again.
                pendingTableIds.addLast(tableId);
                executor.execute(() -> {
                    try {
                        runJob(job, table);
                    } finally {
                        longJob = null;
                    }
                });
            }
        }
        CompactionJob job = CompactionJob.selectShortJob(catalog, table, running);
        return !job.inputsByShard().isEmpty() && runJob(job, table) && job.isFull();
    }

    /** Returns whether the job has replaced segments. If not, the table's next job is delayed. */
    private boolean runJob(CompactionJob job, Table table) {
        try {
            if (writeAndCommit(job, table)) {
                backoffsByTableId.remove(job.tableId());
                return true;
            }
        } catch (SqlException exception) {
            LOG.info(
                    "The compaction of table {} will be repeated: {}",
                    table.definition().name(),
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

    private boolean writeAndCommit(CompactionJob job, Table table) {
        String team = job.isLong() ? LONG_JOB_TEAM : SHORT_JOB_TEAM;
        if (!controlPlane.getCatalog().teams().containsKey(team)) {
            Blocking.awaitFuture(controlPlane.commitTransaction(
                    List.of(new CatalogChange.CreateTeam(team, TEAM_OPTIONS, true)), List.of()));
        }
        QueryRequest request = QueryRequest.createSessionless(
                        team, team, "", null, describeTicket(table), /* isDetached= */ false)
                .withWrite(true);
        QuerySpecification.Work work = new QuerySpecification.DistributedWork(new CompactionPlanner(job), 1, null);
        try (QueryHandle handle = submitQuery.apply(
                QuerySpecification.createInternal(request, TransactionView.EMPTY, work, Authorization.INTERNAL))) {
            WriteResult write = handle.awaitWrite(_ -> {});
            requireDurableFile(write);
            Table compacted = Blocking.awaitFuture(controlPlane.commitTransaction(write.changes(), write.writeIds()))
                    .tables()
                    .get(job.tableId());
            return compacted != null
                    && compacted.writes().getContents().writes().stream()
                            .anyMatch(live -> write.writeIds().contains(live.writeId()));
        }
    }

    /** Fails the ticket, whose error {@link RewriteWait} reads, if the commit would succeed by skipping every shard. */
    private void requireDurableFile(WriteResult write) {
        for (CatalogChange.AppendWrite change : Iterables.filter(write.changes(), CatalogChange.AppendWrite.class)) {
            SqlException violation = WriteValidator.findDurabilityViolation(controlPlane.getCatalog(), change);
            if (violation != null) {
                controlPlane.abortWrites(write.writeIds(), violation.getError());
                throw violation;
            }
        }
    }
}
