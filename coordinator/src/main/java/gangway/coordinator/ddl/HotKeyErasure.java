package gangway.coordinator.ddl;

import com.google.common.collect.Collections2;
import com.google.common.collect.Sets;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.Table;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.layout.KeyCensus;
import gangway.coordinator.layout.LayoutChanges;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.spread.KeyCounts;
import gangway.planner.spread.SpreadPolicy;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The part of {@code VACUUM} that removes the hot keys which a table has lost from its layout, since keys are row data. */
record HotKeyErasure(SessionState session, QueryRunner queries) {
    void eraseKeys(long tableId) {
        Catalog catalog = session.getCatalogView().getCatalog();
        Table table = catalog.tables().get(tableId);
        if (table == null
                || !(table.definition().distribution() instanceof Distribution.Hashed layout)
                || (layout.getHotKeys().isEmpty()
                        && listKeysOfLatestChange(table).isEmpty())) {
            return;
        }
        KeyCensus census = new KeyCensus(catalog, table.definition());
        KeyCounts counts = census.readRows(queries.queryRows(queries.analyzeMaintenance(census.createSql())));
        Map<Long, Distribution> targetsByTableId = layout.getHotKeys().isEmpty()
                ? Map.of()
                : SpreadPolicy.planErasure(
                        counts,
                        List.copyOf(Collections2.transform(catalog.tables().values(), Table::definition)));
        targetsByTableId.forEach((id, target) -> changeLayout(catalog.getTable(id), target));

        // The record of a table's latest change has the layout before it, and another change replaces that record.
        Set<Long> changedIds = new HashSet<>(targetsByTableId.keySet());
        if (!counts.descriptionsByKeyHash().keySet().containsAll(listKeysOfLatestChange(table))) {
            changedIds.add(tableId);
        }
        for (long id : Sets.intersection(
                changedIds, getControlPlane().getCatalog().tables().keySet())) {
            Table changed = getControlPlane().getCatalog().getTable(id);
            TableDefinition definition = changed.definition();
            if (definition.distribution() instanceof Distribution.Hashed hashed) {
                changeLayout(changed, hashed.withSpread(definition.getValidSpread()));
            }
        }
    }

    private static List<Long> listKeysOfLatestChange(Table table) {
        LayoutChange change = table.layoutChange();
        return change == null
                ? List.of()
                : Stream.of(change.request().source(), change.request().target())
                        .flatMap(layout -> layout.spread().descriptionsByKeyHash().keySet().stream())
                        .toList();
    }

    private void changeLayout(Table table, Distribution target) {
        new LayoutChanges(getControlPlane()).changeLayout(table, target, "VACUUM", session.getCancellation());
    }

    private ControlPlane getControlPlane() {
        return session.getServices().getControlPlane();
    }
}
