package gangway.coordinator.ddl;

import com.google.common.collect.Collections2;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.Table;
import gangway.control.layout.LayoutRun;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.layout.KeyCensus;
import gangway.coordinator.layout.LayoutChanges;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.Distribution;
import gangway.planner.spread.KeyCounts;
import gangway.planner.spread.SpreadPolicy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The part of {@code VACUUM} that removes the hot keys which a table has lost from its layout, since keys are row data. */
record HotKeyErasure(SessionState session, QueryRunner queries) {
    void eraseKeys(long tableId) {
        Catalog catalog = session.getCatalogView().getCatalog();
        Table table = catalog.tables().get(tableId);
        if (table == null
                || !(table.definition().distribution() instanceof Distribution.Hashed layout)
                || !hasKeys(table)) {
            return;
        }
        KeyCensus census = new KeyCensus(catalog, table.definition());
        KeyCounts counts = census.readRows(queries.queryRows(queries.analyzeMaintenance(census.createSql())));
        Map<Long, Distribution> targetsByTableId = new TreeMap<>();
        if (!layout.getHotKeys().isEmpty()) {
            targetsByTableId.putAll(SpreadPolicy.planErasure(
                    counts, List.copyOf(Collections2.transform(catalog.tables().values(), Table::definition))));
        }
        // A change to the current layout replaces an automatic change that would add a deleted key.
        if (!counts.descriptionsByKeyHash().keySet().containsAll(listPlannedKeys(table))) {
            targetsByTableId.putIfAbsent(
                    tableId, layout.withSpread(table.definition().getValidSpread()));
        }
        targetsByTableId.forEach((id, target) -> {
            Table changed = catalog.getTable(id);
            if (session.getCatalogView().getAccess().isOwner(changed.definition())) {
                changeLayout(changed, target);
            } else {
                session.sendWarning(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "the layout of table %s has a hash of a deleted key until its owner runs VACUUM"
                                .formatted(changed.definition().name()));
            }
        });
    }

    static boolean hasKeys(Table table) {
        return !table.definition().distribution().getHotKeys().isEmpty()
                || !listPlannedKeys(table).isEmpty();
    }

    /** Returns the hashes of the keys that the target of the table's unfinished layout change describes. */
    private static Set<Long> listPlannedKeys(Table table) {
        LayoutChange change = table.findActiveLayoutChange();
        return change == null
                ? Set.of()
                : change.request().target().spread().descriptionsByKeyHash().keySet();
    }

    /** If the awaited change swaps the layout, the request conflicts, and the session repeats the statement. */
    private void changeLayout(Table table, Distribution target) {
        LayoutChanges changes = new LayoutChanges(getControlPlane());
        changes.awaitManualChange(table.getId(), session.getCancellation());
        changes.changeLayout(table, target, LayoutRun.VACUUM_REASON, session.getCancellation());
    }

    private ControlPlane getControlPlane() {
        return session.getServices().getControlPlane();
    }
}
