package gangway.coordinator.layout;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.Table;
import gangway.control.layout.GrowthMonitor;
import gangway.control.layout.LayoutRun;
import gangway.control.layout.RunPolicy;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.execution.QueryService;
import gangway.node.NodeTimer;
import gangway.plan.catalog.Distribution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the layout changes that this coordinator has requested, and takes over those of coordinators without a lease. It also
 * requests the changes that a grown cluster needs. Thread-safe.
 */
public final class LayoutScheduler implements AutoCloseable {
    public static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    private static final Logger LOG = LoggerFactory.getLogger(LayoutScheduler.class);
    private static final long TAKEOVER_CHECK_INTERVAL_MILLIS = 1_000;
    private static final long GROWTH_CHECK_INTERVAL_MILLIS = 2_000;

    private final QueryService queries;
    private final ControlPlane controlPlane;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicBoolean isCheckRunning = new AtomicBoolean();
    private final Set<Long> runningChangeIds = ConcurrentHashMap.newKeySet();

    // Confined to the running check.
    private final Set<Long> changingTableIds = new HashSet<>();
    private final GrowthMonitor growth = new GrowthMonitor();
    private long examinedVersion = -1;
    private long nextGrowthCheckMillis = Long.MIN_VALUE;
    private long nextTakeoverCheckMillis = Long.MIN_VALUE;

    public LayoutScheduler(QueryService queries) {
        this.queries = queries;
        controlPlane = queries.getControlPlane();
    }

    /** Looks for changes to run, unless such a check is running. */
    public synchronized void startCheck() {
        if (!executor.isShutdown() && isCheckRunning.compareAndSet(false, true)) {
            executor.execute(() -> {
                try {
                    requestGrowth();
                    startChanges();
                } finally {
                    isCheckRunning.set(false);
                }
            });
        }
    }

    @Override
    public synchronized void close() {
        executor.shutdownNow();
    }

    /** Every coordinator chooses the same tables, and the managers accept the first request. */
    private void requestGrowth() {
        if (NodeTimer.readClockMillis() >= nextGrowthCheckMillis) {
            nextGrowthCheckMillis = NodeTimer.readClockMillis() + GROWTH_CHECK_INTERVAL_MILLIS;
            Catalog catalog = controlPlane.getCatalog();
            Map<Long, Distribution> targets =
                    growth.pollTargets(catalog, NodeTimer.readClockMillis(), System.currentTimeMillis());
            if (!targets.isEmpty()) {
                var _ = new LayoutChanges(controlPlane).requestAutomaticChange(catalog, targets, "cluster growth");
            }
        }
    }

    private void startChanges() {
        Catalog catalog = controlPlane.getCatalog();
        catalog.listChangedTables(examinedVersion).forEach(table -> changingTableIds.add(table.getId()));
        examinedVersion = catalog.version();
        changingTableIds.removeIf(tableId -> findChange(catalog, tableId) == null);
        Map<Long, List<Long>> tableIdsByChangeId = new TreeMap<>();
        for (long tableId : changingTableIds) {
            tableIdsByChangeId
                    .computeIfAbsent(
                            requireNonNull(findChange(catalog, tableId)).id(), _ -> new ArrayList<>())
                    .add(tableId);
        }
        tableIdsByChangeId.keySet().removeAll(runningChangeIds);
        List<String> liveCoordinators = null;
        if (!tableIdsByChangeId.isEmpty() && NodeTimer.readClockMillis() >= nextTakeoverCheckMillis) {
            nextTakeoverCheckMillis = NodeTimer.readClockMillis() + TAKEOVER_CHECK_INTERVAL_MILLIS;
            liveCoordinators = Lists.transform(
                    Blocking.awaitFuture(controlPlane.listLiveCoordinators()),
                    status -> status.identity().name());
        }
        for (List<Long> tableIds : tableIdsByChangeId.values()) {
            LayoutChange change = requireNonNull(findChange(catalog, tableIds.getFirst()));
            if (RunPolicy.mayRun(
                            change,
                            controlPlane.getCoordinatorName(),
                            requireNonNullElse(liveCoordinators, List.of(change.coordinator())))
                    && RunPolicy.hasCapacity(change, runningChangeIds.size())) {
                startChange(change, tableIds);
            }
        }
    }

    private synchronized void startChange(LayoutChange change, List<Long> tableIds) {
        if (!executor.isShutdown()) {
            runningChangeIds.add(change.id());
            executor.execute(() -> {
                try {
                    runChange(change, tableIds);
                } finally {
                    runningChangeIds.remove(change.id());
                }
            });
        }
    }

    /** Returns when the change has ended, or another coordinator has taken it over. */
    private void runChange(LayoutChange initial, List<Long> tableIds) {
        SqlError error = null;
        for (int failedRunCount = 0; !executor.isShutdown(); failedRunCount++) {
            Catalog catalog = controlPlane.getCatalog();
            List<Table> tables = tableIds.stream()
                    .filter(tableId -> isOwnChange(findChange(catalog, tableId), initial))
                    .map(catalog::getTable)
                    .toList();
            if (tables.isEmpty()) {
                return;
            }
            if (error != null && RunPolicy.isFinal(error, failedRunCount)) {
                Blocking.awaitFuture(controlPlane.commitTransaction(
                        RunPolicy.planFailure(tables, initial.id(), error, System.currentTimeMillis()), List.of()));
                return;
            }
            try {
                new RunDriver(queries, new LayoutRun(catalog, tables, controlPlane.getCoordinatorName())).completeRun();
                return;
            } catch (RuntimeException exception) {
                error = SqlError.fromThrowable(exception);
                LOG.info(
                        "A run of the layout change of table {} has ended: {}",
                        tables.getFirst().definition().name(),
                        error.message(),
                        exception instanceof SqlException ? null : exception);
            }
            if (!RunPolicy.isFinal(error, failedRunCount + 1)) {
                Blocking.sleep(Duration.ofMillis(RunPolicy.getBackoffMillis(failedRunCount + 1)));
            }
        }
    }

    private boolean isOwnChange(@Nullable LayoutChange change, LayoutChange initial) {
        return change != null
                && change.id() == initial.id()
                && (change.runNumber() == initial.runNumber()
                        || change.coordinator().equals(controlPlane.getCoordinatorName()));
    }

    private static @Nullable LayoutChange findChange(Catalog catalog, long tableId) {
        Table table = catalog.tables().get(tableId);
        return table == null ? null : table.findActiveLayoutChange();
    }
}
