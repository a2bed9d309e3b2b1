package gangway.coordinator.execution;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Table;
import gangway.control.catalog.TeamOptions;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.QueryRequest;
import gangway.expression.SessionValues;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the small segments of the tables to which this coordinator has committed writes, and of those that
 * their writer has left unmerged, as after a restart. Thread-safe.
 *
 * <p>A compaction is an ordinary write under a ticket of its own team, so operators can limit, weight or pause it.
 */
final class Compactor implements AutoCloseable {
    static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final int MIN_PASSES_PER_SWEEP = 3;
    private static final String TEAM = "gangway_compaction";
    private static final TeamOptions TEAM_OPTIONS = new TeamOptions(1, null, null, null, null);

    private final ControlPlane controlPlane;
    private final Function<QuerySpecification, QueryHandle> submitQuery;
    private final Set<Long> writtenTableIds = ConcurrentHashMap.newKeySet();
    private final int passesPerSweep =
            ThreadLocalRandom.current().nextInt(MIN_PASSES_PER_SWEEP, 2 * MIN_PASSES_PER_SWEEP);
    private @Nullable Thread thread;

    // Confined to the running pass.
    private long passCount;
    private long sweptCatalogVersion = -1;
    /** The tables that changed in the interval before the latest sweep. */
    private Set<Long> changedTableIds = Set.of();

    Compactor(ControlPlane controlPlane, Function<QuerySpecification, QueryHandle> submitQuery) {
        this.controlPlane = controlPlane;
        this.submitQuery = submitQuery;
    }

    void onCommitted(List<CatalogChange> changes) {
        Iterables.filter(changes, CatalogChange.AppendWrite.class)
                .forEach(write -> writtenTableIds.add(write.tableId()));
    }

    /** Starts a pass over the written tables, unless one is running. */
    synchronized void startPass() {
        if (thread == null || !thread.isAlive()) {
            thread = Thread.startVirtualThread(this::runPass);
        }
    }

    @Override
    public synchronized void close() {
        if (thread != null) {
            thread.interrupt();
        }
    }

    private void runPass() {
        if (++passCount % passesPerSweep == 0) {
            sweepTables();
        }
        List.copyOf(writtenTableIds).forEach(this::compactTable);
    }

    /** Examines each version of a table once, after it has lasted a sweep interval and while no compaction is pending. */
    private void sweepTables() {
        Catalog catalog = controlPlane.getCatalog();
        Set<Long> newlyChangedIds = catalog.listChangedTables(sweptCatalogVersion).stream()
                .map(Table::getId)
                .collect(Collectors.toSet());
        List<Long> unmergedTableIds = Sets.difference(changedTableIds, newlyChangedIds).stream()
                .filter(tableId -> new CompactionPlanner(tableId).findShards(catalog).length > 0)
                .toList();
        if (unmergedTableIds.isEmpty() || !hasPendingCompaction()) {
            writtenTableIds.addAll(unmergedTableIds);
            changedTableIds = newlyChangedIds;
            sweptCatalogVersion = catalog.version();
        }
    }

    private boolean hasPendingCompaction() {
        return Blocking.awaitFuture(controlPlane.readState(new ReadRequest.ListTeams(), ReadResult.Teams.class))
                .teams()
                .stream()
                .anyMatch(status ->
                        status.team().name().equals(TEAM) && status.queuedCount() + status.runningCount() > 0);
    }

    private void compactTable(long tableId) {
        writtenTableIds.remove(tableId);
        Catalog catalog = controlPlane.getCatalog();
        CompactionPlanner planner = new CompactionPlanner(tableId);
        if (planner.findShards(catalog).length == 0) {
            return;
        }
        String description =
                "-- compaction of " + catalog.getTable(tableId).definition().name();
        QueryRequest request = QueryRequest.createSessionless(
                        TEAM, TEAM, "", null, description, /* isDetached= */ false)
                .withWrite(true);
        QuerySpecification.Work work = new QuerySpecification.DistributedWork(planner, 1, null);
        try {
            if (!catalog.teams().containsKey(TEAM)) {
                Blocking.awaitFuture(controlPlane.commitTransaction(
                        List.of(new CatalogChange.CreateTeam(TEAM, TEAM_OPTIONS, true)), List.of()));
            }
            try (QueryHandle handle = submitQuery.apply(new QuerySpecification(
                    request, SessionValues.DEFAULT, List.of(), List.of(), 0, work, Authorization.INTERNAL))) {
                WriteResult write = handle.awaitWrite(_ -> {});
                Blocking.awaitFuture(controlPlane.commitTransaction(write.changes(), write.writeIds()));
            }
        } catch (SqlException exception) {
            LOG.info("The compaction of table {} will be repeated: {}", tableId, exception.getMessage());
            writtenTableIds.add(tableId);
        }
    }
}
