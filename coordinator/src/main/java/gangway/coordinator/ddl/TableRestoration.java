package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.Table;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.BoundPastTable;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.analysis.ReadPoints;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SqlText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@code RESTORE TABLE} as a {@code DELETE} and an {@code INSERT} of the transaction, so it can itself be undone. */
record TableRestoration(SessionState session, QueryRunner queries) {
    /** Returns the command tag. */
    String restoreTable(SchemaStatement.RestoreTable statement) {
        session.requireConnection();
        CatalogView view = session.getCatalogView();
        TableDefinition table = view.requireWritableTable(statement.name());
        view.getAccess().requireOwner(table);
        view.requireOutsideSnapshot(table);
        BoundPastTable past = requireNonNull(queries.createResolver(view)
                .findPastTable(table.name(), ReadPoints.analyzeVersion(statement.version()), null));
        String name = Identifiers.quoteName(table.name());
        queries.runWrite(queries.analyzeQuery("DELETE FROM " + name, List.of()), List.of());
        if (!session.getTransaction().deletesCommittedRows(table.id())) {
            // Without a deleted row in common, two restores would both commit, and each row would exist twice.
            session.getTransaction().addChange(new CatalogChange.TruncateTable(table.id()));
        }
        RestoredColumns columns = new RestoredColumns(session, table, past);
        TableDefinition restored = columns.restoreDefinition(queries, name + " " + statement.versionText());
        queries.runWrite(
                queries.analyzeQuery(
                        "INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s %s"
                                .formatted(
                                        name,
                                        String.join(", ", columns.valuesByQuotedName.keySet()),
                                        String.join(", ", columns.valuesByQuotedName.values()),
                                        name,
                                        statement.versionText()),
                        columns.parameterTypes),
                columns.parameters);
        advanceSequences(restored, past, columns);
        return "RESTORE TABLE";
    }

    /** Moves each sequence past the restored values, which a restarted or another table's sequence may have given. */
    private void advanceSequences(TableDefinition restored, BoundPastTable past, RestoredColumns columns) {
        Catalog committed = session.getServices().getControlPlane().getCatalog();
        Table earlier = PastTables.findVersion(
                        committed, past.tableId(), restored.name(), past.table().timeMicros())
                .table();
        Table table = session.getCatalogView().getCatalog().getTable(restored.id());
        for (ColumnSequence sequence : restored.sequences()) {
            ColumnDefinition source = columns.sourcesById.get(sequence.columnId());
            if (source == null) {
                continue;
            }
            ColumnSequence earlierSequence = earlier.definition().findSequence(source.id());
            Long earlierValue = findLastRestoredValue(restored, sequence, earlier, earlierSequence);
            Long lastValue = table.attributes().lastValuesBySequenceId().get(sequence.id());
            if (earlierValue != null
                    && (lastValue == null
                            ? Long.compare(earlierValue, sequence.start()) != -Long.signum(sequence.increment())
                            : earlierValue.compareTo(lastValue) == Long.signum(sequence.increment()))) {
                session.getSequences().skipValues(table, sequence, earlierValue);
            }
        }
    }

    /** Prefers the earlier sequence's value, because one explicit id near the limit of the type would exhaust the sequence. */
    private @Nullable Long findLastRestoredValue(
            TableDefinition restored,
            ColumnSequence sequence,
            Table earlier,
            @Nullable ColumnSequence earlierSequence) {
        if (earlierSequence != null && Long.signum(earlierSequence.increment()) == Long.signum(sequence.increment())) {
            return earlier.attributes().lastValuesBySequenceId().get(earlierSequence.id());
        }
        String sql = "SELECT %s(%s)::bigint FROM %s"
                .formatted(
                        sequence.increment() > 0 ? "max" : "min",
                        SqlText.quoteIdentifier(
                                restored.getColumn(sequence.columnId()).name()),
                        Identifiers.quoteName(restored.name()));
        return (Long)
                queries.queryRows(queries.analyzeMaintenance(sql)).getFirst().getFirst();
    }
}
