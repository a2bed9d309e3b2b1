package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.Table;
import gangway.control.catalog.TableHistory;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.analysis.ReadPoints;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code RESTORE TABLE} as a {@code DELETE} and an {@code INSERT} of the transaction, so it can itself be undone. */
record TableRestoration(SessionState session, QueryRunner queries) {
    /** Returns the command tag. */
    String restoreTable(SchemaStatement.RestoreTable statement) {
        session.requireConnection();
        CatalogView view = session.getCatalogView();
        TableDefinition table = view.requireWritableTable(statement.name());
        view.getAccess().requireOwner(table);
        view.requireOutsideSnapshot(table);
        PastTable past = requireNonNull(queries.createResolver(view)
                .findPastTable(table.name(), ReadPoints.analyzeVersion(statement.version())));
        String name = Identifiers.quoteName(table.name());
        if (queries.runWrite(queries.analyzeQuery("DELETE FROM " + name, List.of()), List.of()) == 0) {
            // Without a deleted row in common, two restores would both commit, and each row would exist twice.
            session.getTransaction().addChange(new CatalogChange.TruncateTable(table.id()));
        }
        TableDefinition restored = table;
        if (past.tableId() == table.id()) {
            Catalog committed = session.getServices().getControlPlane().getCatalog();
            PastTables.Version earlier = PastTables.findVersion(committed, table.id(), table.name(), past.timeMicros());
            restored = restoreColumns(table, earlier, past.timeMicros());
            advanceSequences(earlier.table());
        }
        // A snapshot's table of this name may be an earlier one, with other columns.
        List<ColumnDefinition> columns = restored.columns().stream()
                .filter(column ->
                        past.tableId() == table.id() || past.definition().findColumnIndex(column.name()) >= 0)
                .toList();
        if (columns.isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "table %s has no column of the snapshot's table of that name"
                            .formatted(table.name().name()));
        }
        String columnList =
                String.join(", ", Lists.transform(columns, column -> SqlText.quoteIdentifier(column.name())));
        queries.runWrite(
                queries.analyzeQuery(
                        "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s %s"
                                .formatted(name, columnList, columnList, name, statement.versionText()),
                        List.of()),
                List.of());
        return "RESTORE TABLE";
    }

    /** Moves a sequence that {@code TRUNCATE} has restarted past the values of the restored rows. */
    private void advanceSequences(Table earlier) {
        Table table = session.getCatalogView().getCatalog().getTable(earlier.getId());
        for (ColumnSequence sequence : table.definition().sequences()) {
            Long earlierValue = earlier.attributes().lastValuesBySequenceId().get(sequence.id());
            Long lastValue = table.attributes().lastValuesBySequenceId().get(sequence.id());
            // A sequence that was added since may have the id of a dropped one.
            if (earlierValue != null
                    && Iterables.any(
                            earlier.definition().sequences(),
                            old -> old.id() == sequence.id() && old.name().equals(sequence.name()))
                    && (lastValue == null || earlierValue.compareTo(lastValue) == Long.signum(sequence.increment()))) {
                session.getSequences().skipValues(table, sequence, earlierValue);
            }
        }
    }

    /** Adds the columns of {@code timeMicros} that were dropped since, and gives converted columns their earlier types. */
    private TableDefinition restoreColumns(TableDefinition table, PastTables.Version earlier, long timeMicros) {
        Catalog catalog = session.getCatalogView().getCatalog();
        TableHistory history = catalog.history().getHistory(catalog.getTable(table.id()));
        List<ColumnDefinition> columns = new ArrayList<>(table.columns());
        List<CatalogChange> links = new ArrayList<>();
        for (ColumnDefinition column : earlier.table().definition().columns()) {
            int index = Iterables.indexOf(
                    table.columns(),
                    present -> history.getOriginalColumnId(present.id()) == history.getOriginalColumnId(column.id()));
            ColumnDefinition present = index < 0 ? null : table.columns().get(index);
            if (present == null
                    ? !earlier.epoch().hasColumnAt(column.id(), timeMicros)
                    : present.id() == column.id() || present.type().equals(column.type())) {
                continue;
            }
            ColumnDefinition restored = new ColumnDefinition(
                    table.nextColumnId() + links.size(),
                    present == null ? column.name() : present.name(),
                    column.type(),
                    /* isNullable= */ present == null || !isInPrimaryKey(table, present),
                    column.defaultSql(),
                    null);
            if (present != null) {
                ColumnRedefinition.requireOutsideDistributionKey(table, index);
                new DependentViews(session, table, present).checkTypeChange();
                columns.set(index, restored);
            } else if (table.findColumnIndex(column.name()) >= 0) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN,
                        "cannot restore the dropped column \"%s\", because a newer column has its name"
                                .formatted(column.name()),
                        "Rename the newer column first.");
            } else {
                columns.add(restored);
            }
            links.add(new CatalogChange.LinkColumn(table.id(), restored.id(), column.id()));
        }
        if (links.isEmpty()) {
            return table;
        }
        TableDefinition restored = new RelationEditor(session, queries).setColumns(table, columns);
        links.forEach(session.getTransaction()::addChange);
        return restored;
    }

    private static boolean isInPrimaryKey(TableDefinition table, ColumnDefinition column) {
        return Iterables.any(
                table.listEnforcedKeys(),
                key -> key.kind() == TableConstraint.KeyKind.PRIMARY_KEY
                        && key.columnIds().contains(column.id()));
    }
}
