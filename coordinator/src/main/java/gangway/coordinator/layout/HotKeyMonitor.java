package gangway.coordinator.layout;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.LayoutRules;
import gangway.control.catalog.Table;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.state.CatalogView;
import gangway.node.NodeTimer;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.Planner;
import gangway.planner.spread.HotKeyMapBuilder;
import gangway.planner.spread.KeyCounts;
import gangway.planner.spread.KeyUsage;
import gangway.planner.spread.KeyUse;
import gangway.planner.spread.SpreadPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the tables whose hot keys should be spread, or spread by another column, and requests their layout changes.
 *
 * <p>The live coordinator with the least name decides the maps. Each coordinator knows only its own joins, so the others may
 * replace a guessed spread column, but never one that joins have chosen: two workloads cannot take turns.
 */
public final class HotKeyMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(HotKeyMonitor.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    /** Tables that are loaded together get their map together, once the loads have paused for this long. */
    private static final long LOAD_PAUSE_MILLIS = 1_000;

    private static final long MAX_LOAD_WAIT_MILLIS = 60_000;
    private static final long RETRY_DELAY_MILLIS = 5_000;
    private static final long USAGE_HALF_LIFE_MILLIS = 3_600_000;

    /** A spread column that joins have chosen stays for at least this long after the table's latest layout change. */
    private static final long MIN_COLUMN_AGE_MILLIS = 3_600_000;

    /** The times of the first and the latest change of a series of loads. */
    private record Load(long startMillis, long endMillis) {}

    private final ControlPlane controlPlane;
    private final KeyUsage usage;
    private final CensusRunner censuses;
    private final Map<Long, TableActivity> activitiesByTableId = new TreeMap<>();
    private final Map<Integer, Load> loadsByShardCount = new HashMap<>();
    private long examinedVersion = -1;
    private long nextDecayMillis = NodeTimer.readClockMillis() + USAGE_HALF_LIFE_MILLIS;

    public HotKeyMonitor(QueryService queries, Planner planner) {
        controlPlane = queries.getControlPlane();
        usage = planner.getKeyUsage();
        censuses = new CensusRunner(queries, planner);
    }

    /** Checks the tables until the thread is interrupted. */
    public void runChecks() {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                Blocking.sleep(CHECK_INTERVAL);
                checkTables();
            } catch (SqlException exception) {
                // The message could quote a key.
                LOG.debug(
                        "A search for hot keys will be repeated after SQLSTATE {}",
                        exception.getState().getCode());
            } catch (RuntimeException exception) {
                LOG.error("A search for hot keys has failed, and will be repeated", exception);
            }
        }
    }

    private void checkTables() {
        long nowMillis = NodeTimer.readClockMillis();
        if (nowMillis >= nextDecayMillis) {
            nextDecayMillis = nowMillis + USAGE_HALF_LIFE_MILLIS;
            usage.decayCounts();
        }
        Catalog catalog = controlPlane.getCatalog();
        updateActivities(catalog, nowMillis);
        Map<KeyUse, Double> rowCountsByUse = usage.getRowCounts();
        for (TableActivity activity : activitiesByTableId.values()) {
            Table table = activity.getTable();
            if (nowMillis < activity.nextAttemptMillis
                    || isLoading(table.definition().getShardCount(), nowMillis)
                    || !allowsChanges(catalog, Sets.union(activity.awaitedTableIds, Set.of(table.getId())))) {
                continue;
            }
            boolean mayNeedOtherColumn =
                    !table.definition().distribution().getHotKeys().isEmpty()
                            && activity.mayNeedOtherColumn(
                                    SpreadPolicy.countMovedRows(table.getId(), catalog, rowCountsByUse));
            if (mayNeedOtherColumn || activity.mayNeedOtherMap()) {
                activity.nextAttemptMillis = nowMillis + RETRY_DELAY_MILLIS;
                boolean isDecider = isDecider();
                if ((isDecider && activity.mayNeedOtherMap())
                        || (mayNeedOtherColumn && mayChangeColumn(table, isDecider))) {
                    changeLayouts(catalog, table, rowCountsByUse, isDecider);
                }
            }
        }
    }

    private void updateActivities(Catalog catalog, long nowMillis) {
        for (Table table : catalog.listChangedTables(examinedVersion)) {
            TableDefinition definition = table.definition();
            if (!maySpread(definition)) {
                activitiesByTableId.remove(table.getId());
                continue;
            }
            TableActivity activity = activitiesByTableId.get(table.getId());
            if (activity == null
                    && catalog.getRowCount(table.getId()) < SpreadPolicy.MIN_EXCESS_ROW_COUNT
                    && definition.distribution().getHotKeys().isEmpty()) {
                continue;
            }
            long[] shardRowCounts = KeyCensus.countShardRows(catalog, definition);
            if (activity == null) {
                activitiesByTableId.put(table.getId(), new TableActivity(table, shardRowCounts));
            }
            if (activity == null || activity.updateTable(table, shardRowCounts)) {
                loadsByShardCount.merge(
                        definition.getShardCount(),
                        new Load(nowMillis, nowMillis),
                        (load, _) -> new Load(load.startMillis, nowMillis));
            }
        }
        examinedVersion = catalog.version();
        activitiesByTableId.keySet().retainAll(catalog.tables().keySet());
        loadsByShardCount.values().removeIf(load -> nowMillis - load.endMillis >= LOAD_PAUSE_MILLIS);
    }

    private static boolean maySpread(TableDefinition table) {
        return table.distribution().spread().mode() != Spread.Mode.DISABLED
                && table.getShardCount() > 1
                && !CatalogView.isTemporarySchema(table.name().schema());
    }

    private static boolean allowsChanges(Catalog catalog, Set<Long> tableIds) {
        return tableIds.stream()
                .map(catalog.tables()::get)
                .allMatch(
                        table -> table == null || LayoutRules.allowsAutomaticChange(table, System.currentTimeMillis()));
    }

    private boolean isLoading(int shardCount, long nowMillis) {
        Load load = loadsByShardCount.get(shardCount);
        return load != null && nowMillis - load.startMillis < MAX_LOAD_WAIT_MILLIS;
    }

    private boolean isDecider() {
        return Blocking.awaitFuture(controlPlane.listLiveCoordinators()).stream()
                .allMatch(status -> status.identity().name().compareTo(controlPlane.getCoordinatorName()) >= 0);
    }

    private static boolean mayChangeColumn(Table table, boolean isDecider) {
        LayoutChange change = table.layoutChange();
        long changeMillis = change == null ? 0 : change.request().timeMillis();
        return table.definition().distribution().spread().isGuessed()
                || (isDecider && System.currentTimeMillis() - changeMillis >= MIN_COLUMN_AGE_MILLIS);
    }

    private void changeLayouts(Catalog catalog, Table table, Map<KeyUse, Double> rowCountsByUse, boolean isDecider) {
        List<KeyCounts> tables = countRelatedTables(catalog, table, rowCountsByUse.keySet());
        Map<Long, Distribution> targetsByTableId = SpreadPolicy.planLayouts(
                tables, catalog, rowCountsByUse, tableId -> mayChangeColumn(catalog.getTable(tableId), isDecider));
        boolean isDone = targetsByTableId.isEmpty()
                || new LayoutChanges(controlPlane).requestAutomaticChange(catalog, targetsByTableId, "hot keys");
        long retryMillis = NodeTimer.readClockMillis() + RETRY_DELAY_MILLIS;
        for (long tableId : Lists.transform(tables, counts -> counts.table().id())) {
            TableActivity activity = activitiesByTableId.get(tableId);
            if (activity != null) {
                activity.nextAttemptMillis = retryMillis;
                activity.awaitedTableIds = isDone ? Set.of() : targetsByTableId.keySet();
                if (isDone) {
                    activity.markCounted(SpreadPolicy.countMovedRows(tableId, catalog, rowCountsByUse));
                }
            }
        }
    }

    /** Counts {@code first}, and the tables that should have its map: those that have it, are joined with it, or are in its schema and have its hottest key. */
    private List<KeyCounts> countRelatedTables(Catalog catalog, Table first, Set<KeyUse> uses) {
        List<KeyCounts> related = new ArrayList<>(List.of(censuses.countKeys(catalog, first.definition())));
        List<TableActivity> others = activitiesByTableId.values().stream()
                .filter(other -> other.getTable().getId() != first.getId()
                        && other.getTable().definition().getShardCount()
                                == first.definition().getShardCount()
                        && other.getRowCount() >= SpreadPolicy.MIN_EXCESS_ROW_COUNT)
                .collect(Collectors.toCollection(ArrayList::new));
        for (int index = 0; index < related.size(); index++) {
            KeyCounts member = related.get(index);
            long hottestHash = member.findHottestKey();
            for (TableActivity activity : List.copyOf(others)) {
                TableDefinition other = activity.getTable().definition();
                HotKeyMap otherMap = other.distribution().getHotKeys();
                boolean isLinked = (!otherMap.isEmpty()
                                && otherMap.equals(member.getSpread().hotKeys()))
                        || uses.stream()
                                .anyMatch(use -> use.involvesTable(other.id())
                                        && use.involvesTable(member.table().id()));
                boolean maySharePlans =
                        other.name().schema().equals(member.table().name().schema())
                                && (otherMap.shardsByKeyHash().containsKey(hottestHash)
                                        || activity.isSkewedBy(hottestHash));
                if (isLinked || maySharePlans) {
                    KeyCounts counts = censuses.countKeys(catalog, other);
                    if (isLinked || counts.measureKey(hottestHash) >= HotKeyMapBuilder.PART_SIZE) {
                        related.add(counts);
                        others.remove(activity);
                    }
                }
            }
        }
        return related;
    }
}
