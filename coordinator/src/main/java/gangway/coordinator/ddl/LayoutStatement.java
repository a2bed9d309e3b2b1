package gangway.coordinator.ddl;

import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.LayoutRules;
import gangway.control.catalog.Table;
import gangway.coordinator.layout.LayoutChanges;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.AlterAction;
import gangway.sql.syntax.Option;
import gangway.sql.syntax.SchemaStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** An {@code ALTER TABLE} that changes the table's layout. It commits by itself, and returns after the swap. */
record LayoutStatement(SessionState session) {
    private static final Set<String> LAYOUT_OPTIONS = Set.of("shards", SpreadOption.NAME);

    static boolean changesLayout(AlterAction action) {
        return action instanceof AlterAction.SetDistribution
                || (action instanceof AlterAction.SetOptions(List<Option> options)
                        && options.stream().anyMatch(option -> LAYOUT_OPTIONS.contains(option.name())));
    }

    void changeLayout(TableDefinition definition, List<AlterAction> actions) {
        if (!actions.stream().allMatch(action -> changesLayout(action) && !setsRetention(action))) {
            throw SqlException.createUnsupported("a layout change together with another action of ALTER TABLE");
        }
        session.requireConnection();
        session.getCatalogView().requireOutsideSnapshot(definition);
        session.getTransaction().requireSingleStatement("a layout change");
        Catalog catalog = session.getCatalogView().getCatalog();
        Distribution target = resolveTarget(definition, actions, catalog);
        Table table = catalog.getTable(definition.id());
        LayoutRules.checkTarget(definition, target);
        new LayoutChanges(session.getServices().getControlPlane())
                .changeLayout(table, target, "ALTER TABLE", session.getCancellation());
    }

    private static boolean setsRetention(AlterAction action) {
        return action instanceof AlterAction.SetOptions(List<Option> options)
                && options.stream().anyMatch(option -> option.name().equals(HistoryStatements.RETENTION_OPTION));
    }

    /** What the statement does not name stays as it is. */
    private static Distribution resolveTarget(TableDefinition table, List<AlterAction> actions, Catalog catalog) {
        List<Option> options = new ArrayList<>();
        List<String> columnNames = Lists.transform(
                table.getDistributionColumnIndexes(),
                index -> table.columns().get(index).name());
        boolean isReplicated = table.isReplicated();
        for (AlterAction action : actions) {
            if (action instanceof AlterAction.SetDistribution distribution) {
                columnNames = distribution.columnNames();
                isReplicated = distribution.isReplicated();
            } else {
                options.addAll(((AlterAction.SetOptions) action).options());
            }
        }
        if (!isReplicated && !table.isReplicated()) {
            options.addFirst(new Option("shards", List.of(String.valueOf(table.getShardCount())), 0));
        }
        Distribution target = TableDefinitions.createDistribution(
                new SchemaStatement.TableLayout(
                        options, /* dropsOnCommit= */ false, columnNames, isReplicated, List.of()),
                table.columns(),
                catalog);
        return target instanceof Distribution.Hashed hashed
                ? SpreadOption.continueSpread(
                        table,
                        hashed,
                        options.stream().anyMatch(option -> option.name().equals(SpreadOption.NAME)))
                : target;
    }
}
