package gangway.coordinator.ddl;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Epoch;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.TableHistory;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.BoundPastTable;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives the table of a {@code RESTORE TABLE} a column that holds each past value exactly, and finds the value of each column. */
final class RestoredColumns {
    /** The expressions over the past table. A column without one takes its default. */
    final Map<String, String> valuesByQuotedName = new LinkedHashMap<>();

    final List<DataType> parameterTypes = new ArrayList<>();
    final List<@Nullable Object> parameters = new ArrayList<>();

    /** The past columns, by the ids of the restored ones that take their values. */
    final Map<Integer, ColumnDefinition> sourcesById = new HashMap<>();

    private final SessionState session;
    private final TableDefinition table;
    private final BoundPastTable past;
    private final List<ColumnDefinition> columns = new ArrayList<>();
    private final List<CatalogChange> links = new ArrayList<>();
    private int nextColumnId;

    RestoredColumns(SessionState session, TableDefinition table, BoundPastTable past) {
        this.session = session;
        this.table = table;
        this.past = past;
        nextColumnId = table.nextColumnId();
    }

    /** Adds the past columns that the table lacks, and gives converted columns their earlier types. {@code pastTableSql} reads the past. */
    TableDefinition restoreDefinition(QueryRunner queries, String pastTableSql) {
        for (ColumnDefinition column : table.columns()) {
            ColumnDefinition source = past.findColumn(column);
            if (source != null) {
                addRestoredColumn(column, source, queries, pastTableSql);
            } else {
                addLaterColumn(column);
            }
        }
        Set<ColumnDefinition> usedSources = new HashSet<>(sourcesById.values());
        for (ColumnDefinition source : past.definition().columns()) {
            if (!usedSources.contains(source)) {
                ColumnDefinition added = new ColumnDefinition(
                        nextColumnId++, source.name(), source.type(), true, bindDefault(source), null);
                addSource(added, source);
                if (past.tableId() == table.id()) {
                    links.add(new CatalogChange.LinkColumn(table.id(), added.id(), source.id()));
                }
            }
        }
        if (valuesByQuotedName.isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "table %s had no column at that time".formatted(table.name().name()));
        }
        if (nextColumnId == table.nextColumnId()) {
            return table;
        }
        TableDefinition restored = new RelationEditor(session, queries).setColumns(table, columns);
        links.forEach(session.getTransaction()::addChange);
        return restored;
    }

    /** A column whose type a view or the distribution fixes keeps it, if each past value survives the cast and the cast back. */
    private void addRestoredColumn(
            ColumnDefinition column, ColumnDefinition source, QueryRunner queries, String pastTableSql) {
        try {
            addSource(restoreType(column, source), source);
        } catch (SqlException refusal) {
            String name = SqlText.quoteIdentifier(source.name());
            String value = "%s::%s".formatted(name, column.type());
            String restored = "%s::%s".formatted(value, source.type());
            String condition = "%s::text IS DISTINCT FROM %s::text".formatted(restored, name);
            if (hasFloats(source.type())) {
                // Their text is rounded if extra_float_digits is not positive.
                condition += " OR %s IS DISTINCT FROM %s".formatted(restored, name);
            }
            String sql = "SELECT 1 FROM %s WHERE %s LIMIT 1".formatted(pastTableSql, condition);
            if (!returnsNoRows(queries, sql)) {
                throw refusal;
            }
            addSource(column, source);
            valuesByQuotedName.put(SqlText.quoteIdentifier(column.name()), value);
        }
    }

    private static boolean hasFloats(DataType type) {
        return type.kind() == TypeKind.ARRAY
                ? hasFloats(type.requireElementType())
                : type.kind() == TypeKind.REAL || type.kind() == TypeKind.DOUBLE;
    }

    /** A cast that does not exist or fails counts as a row. */
    private static boolean returnsNoRows(QueryRunner queries, String sql) {
        try {
            return queries.queryRows(sql).isEmpty();
        } catch (SqlException exception) {
            if (exception.getState() == SqlState.CANNOT_COERCE
                    || exception.getState().getCode().startsWith("22")) {
                return false;
            }
            throw exception;
        }
    }

    private void addSource(ColumnDefinition column, ColumnDefinition source) {
        columns.add(column);
        sourcesById.put(column.id(), source);
        valuesByQuotedName.put(SqlText.quoteIdentifier(column.name()), SqlText.quoteIdentifier(source.name()));
    }

    /** A column that was added since takes the value that it gave to the existing rows, if that is known and allowed. */
    private void addLaterColumn(ColumnDefinition column) {
        ColumnDefinition added = past.tableId() == table.id() ? findAddedColumn(column) : null;
        if (added == null
                || table.findSequence(column.id()) != null
                || (added.missingValue() == null && !column.isNullable())) {
            columns.add(column);
        } else if (added.missingValue() == null) {
            columns.add(column);
            valuesByQuotedName.put(SqlText.quoteIdentifier(column.name()), "NULL");
        } else {
            columns.add(restoreType(column, added));
            parameterTypes.add(added.type());
            parameters.add(added.missingValue());
            valuesByQuotedName.put(SqlText.quoteIdentifier(column.name()), "$" + parameters.size());
        }
    }

    /** Returns {@code column} as it was before its first conversion, or null if the history no longer has that. */
    private @Nullable ColumnDefinition findAddedColumn(ColumnDefinition column) {
        Catalog catalog = session.getCatalogView().getCatalog();
        TableHistory history = catalog.history().getHistory(catalog.getTable(table.id()));
        int originalId = history.getOriginalColumnId(column.id());
        for (Epoch epoch : history.epochs()) {
            TableDefinition definition =
                    epoch.table() == null ? table : epoch.table().definition();
            if (definition.getColumnIndex(originalId) >= 0) {
                return definition.getColumn(originalId);
            }
        }
        return null;
    }

    /** Returns {@code column} if it holds every value of {@code earlier} unchanged, and otherwise a new one with the earlier type. */
    private ColumnDefinition restoreType(ColumnDefinition column, ColumnDefinition earlier) {
        if (ColumnRedefinition.preservesStoredValues(earlier.type(), column.type())) {
            return column;
        }
        ColumnRedefinition.requireOutsideDistributionKey(table, table.getColumnIndex(column.id()));
        new DependentViews(session, table, column).checkTypeChange();
        ColumnDefinition restored = new ColumnDefinition(
                nextColumnId++,
                column.name(),
                earlier.type(),
                /* isNullable= */ !isInPrimaryKey(column),
                table.findSequence(column.id()) == null ? bindDefault(earlier) : null,
                null);
        links.add(new CatalogChange.LinkColumn(table.id(), restored.id(), column.id()));
        return restored;
    }

    /** The default is that of the end of the column's epoch. A move of its sequence before then has rewritten it. */
    private @Nullable String bindDefault(ColumnDefinition source) {
        PastTables.Version version = PastTables.findEpochVersion(
                session.getTransaction().getCatalog(),
                past.tableId(),
                past.table().timeMicros());
        if (version == null || version.epoch().table() == null) {
            return source.defaultSql();
        }
        return SequenceDefaults.bindPastDefault(
                        session,
                        source,
                        table.id(),
                        version.table().definition().name(),
                        version.epoch().endMicros() - 1)
                .defaultSql();
    }

    private boolean isInPrimaryKey(ColumnDefinition column) {
        return Iterables.any(
                table.listEnforcedKeys(),
                key -> key.kind() == TableConstraint.KeyKind.PRIMARY_KEY
                        && key.columnIds().contains(column.id()));
    }
}
