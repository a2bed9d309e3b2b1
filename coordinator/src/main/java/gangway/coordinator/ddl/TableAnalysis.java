package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ColumnStatistics;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Table;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.syntax.QualifiedName;
import gangway.planner.syntax.SqlText;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Runs {@code ANALYZE}: one query for each table, whose result replaces the table's statistics. */
record TableAnalysis(SessionState session, QueryRunner queries) {
    /** If {@code names} is empty, analyzes all tables that the user owns. */
    void analyzeTables(List<QualifiedName> names) {
        CatalogView view = session.getCatalogView();
        List<? extends Relation> relations = names.isEmpty()
                ? view.getCatalog().tables().values().stream()
                        .filter(table -> table.writes().getRowCount() > 0)
                        .map(Table::definition)
                        .filter(table ->
                                !CatalogView.isTemporarySchema(table.name().schema()))
                        .toList()
                : names.stream().map(view::requireRelation).toList();
        for (Relation relation : relations) {
            if (relation instanceof TableDefinition table && view.getAccess().isOwner(table)) {
                analyzeTable(table);
            } else if (!names.isEmpty()) {
                session.sendNotice("skipping \"%s\", because only a table's owner can analyze it"
                        .formatted(relation.name().name()));
            }
        }
    }

    private void analyzeTable(TableDefinition table) {
        String aggregates = table.columns().stream()
                .map(column -> ", gangway_statistics(%s)".formatted(SqlText.quoteIdentifier(column.name())))
                .collect(Collectors.joining());
        var row = queries.queryRows(
                        "SELECT count(*)%s FROM %s".formatted(aggregates, Identifiers.quoteName(table.name())))
                .getFirst();
        Map<Integer, ColumnStatistics> statistics = new TreeMap<>();
        for (int index = 0; index < table.columns().size(); index++) {
            statistics.put(table.columns().get(index).id(), ColumnStatistics.parseText((String)
                    requireNonNull(row.get(index + 1))));
        }
        session.getTransaction()
                .addChange(
                        new CatalogChange.SetStatistics(table.id(), (Long) requireNonNull(row.getFirst()), statistics));
    }
}
