package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.LayoutRules;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.pgcatalog.Oids;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.AlterAction;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes the constraints and sequences of an existing table. A query checks its rows against a new constraint, and the guard of
 * {@code ALTER TABLE} fails the commit if another write follows that query.
 */
record ConstraintEditor(SessionState session, QueryRunner queries) {
    void addConstraint(TableDefinition table, SchemaStatement.Constraint constraint) {
        TableDefinition newTable = createDefinitions().addConstraint(table, constraint);
        LayoutRules.checkKeys(newTable, newTable.distribution());
        for (ColumnDefinition column : table.columns()) {
            if (column.isNullable() && !newTable.getColumn(column.id()).isNullable()) {
                new RelationEditor(session, queries)
                        .requireNoNulls(table, column.name(), SqlText.quoteIdentifier(column.name()));
            }
        }
        newTable.constraints()
                .subList(table.constraints().size(), newTable.constraints().size())
                .forEach(added -> checkRows(table, added));
        replaceTable(newTable);
    }

    /** Checks the constraints of {@code newTable} on the columns that have another type or other values than in {@code table}. */
    void checkConvertedColumns(TableDefinition table, TableDefinition newTable) {
        Map<Integer, DataType> oldTypes = table.getTypesByColumnId();
        for (TableConstraint constraint : newTable.constraints()) {
            if (!Iterables.all(
                    constraint.columnIds(), id -> newTable.getColumn(id).type().equals(oldTypes.get(id)))) {
                if (constraint instanceof TableConstraint.Check check) {
                    var _ = createDefinitions().bindCheck(newTable, check.sql(), check.isEnforced());
                }
                checkRows(newTable, constraint);
            }
        }
    }

    void dropConstraint(TableDefinition table, AlterAction.DropConstraint action) {
        if (action.ifExists() && ConstraintDefinitions.findConstraint(table, action.name()) == null) {
            session.sendNotice("constraint \"%s\" of relation \"%s\" does not exist, skipping"
                    .formatted(action.name(), table.name().name()));
            return;
        }
        List<TableConstraint> constraints = new ArrayList<>(table.constraints());
        constraints.remove(requireConstraint(table, action.name()));
        replaceTable(table.withConstraints(constraints, table.sequences()));
    }

    void renameConstraint(TableDefinition table, AlterAction.RenameConstraint action) {
        TableConstraint old = requireConstraint(table, action.name());
        ConstraintDefinitions.requireFreeName(table, action.newName());
        replaceTable(table.withConstraints(
                Lists.transform(
                        table.constraints(),
                        constraint ->
                                constraint.equals(old) ? old.copyWith(action.newName(), old.columnIds()) : constraint),
                table.sequences()));
    }

    void createIndex(TableDefinition table, SchemaStatement.CreateIndex index) {
        if (index.ifNotExists()
                && index.name() != null
                && ConstraintDefinitions.findConstraint(table, index.name()) != null) {
            session.sendNotice("relation \"%s\" already exists, skipping".formatted(index.name()));
        } else if (!index.isUnique()) {
            if (!Oids.INDEX_METHODS.containsKey(index.method())) {
                throw new SqlException(
                        SqlState.UNDEFINED_OBJECT, "access method \"%s\" does not exist".formatted(index.method()));
            }
            List<Integer> columnIds = index.columnNames().stream()
                    .map(name -> table.columns()
                            .get(CatalogView.requireColumnIndex(table, name))
                            .id())
                    .toList();
            replaceTable(ConstraintDefinitions.addConstraint(
                    table, new TableConstraint.Index("", columnIds, index.method()), index.name()));
        } else {
            addConstraint(
                    table,
                    new SchemaStatement.Constraint(
                            SchemaStatement.ConstraintKind.UNIQUE_INDEX,
                            index.name(),
                            index.columnNames(),
                            null,
                            null,
                            /* isEnforced= */ true,
                            0));
        }
    }

    /** Drops the index {@code name}, and returns false if there is none. */
    boolean tryDropIndex(ObjectName name) {
        return tryAlterIndex(
                name,
                table -> dropConstraint(table, new AlterAction.DropConstraint(name.getName(), /* ifExists= */ false)));
    }

    boolean tryRenameIndex(ObjectName name, String newName) {
        return tryAlterIndex(
                name, table -> renameConstraint(table, new AlterAction.RenameConstraint(name.getName(), newName)));
    }

    private boolean tryAlterIndex(ObjectName name, Consumer<TableDefinition> action) {
        CatalogView view = session.getCatalogView();
        TableDefinition table = view.searchTable(
                name,
                candidate -> TableConstraint.isDeclaredAsIndex(
                        ConstraintDefinitions.findConstraint(candidate, name.getName())));
        if (table != null) {
            view.getAccess().requireOwner(table);
            action.accept(table);
        }
        return table != null;
    }

    /** Gives an existing column a sequence, which begins at its start even if an earlier one had its id. */
    void addSequence(TableDefinition table, String columnName, SchemaStatement.SequenceSpecification specification) {
        ColumnDefinition column = table.columns().get(CatalogView.requireColumnIndex(table, columnName));
        if (table.findSequence(column.id()) != null || column.defaultSql() != null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "column \"%s\" of relation \"%s\" already has a default or a sequence"
                            .formatted(columnName, table.name().name()));
        }
        int sequenceId =
                table.sequences().stream().mapToInt(ColumnSequence::id).max().orElse(-1) + 1;
        TableDefinition newTable = createDefinitions().addSequence(table, column, specification, sequenceId);
        replaceTable(newTable);
        ColumnSequence sequence = newTable.sequences().getLast();
        session.getSequences().restartSequence(table.id(), sequence, sequence.start());
    }

    /** Runs {@code DROP IDENTITY}, {@code SET GENERATED} or {@code RESTART}. */
    void alterSequence(TableDefinition table, String columnName, AlterAction action) {
        ColumnSequence sequence = table.findSequence(table.columns()
                .get(CatalogView.requireColumnIndex(table, columnName))
                .id());
        if (sequence == null) {
            if (action instanceof AlterAction.DropIdentity drop && drop.ifExists()) {
                return;
            }
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "column \"%s\" of relation \"%s\" is not an identity column"
                            .formatted(columnName, table.name().name()));
        }
        List<ColumnSequence> sequences = new ArrayList<>(table.sequences());
        switch (action) {
            case AlterAction.RestartSequence restart -> {
                session.getSequences()
                        .restartSequence(
                                table.id(), sequence, requireNonNullElse(restart.nextValue(), sequence.start()));
                return;
            }
            case AlterAction.SetIdentityKind set ->
                sequences.set(sequences.indexOf(sequence), sequence.withColumn(sequence.columnId(), set.kind()));
            default -> sequences.remove(sequence);
        }
        replaceTable(table.withConstraints(table.constraints(), sequences));
    }

    /** Precedes {@code SET DEFAULT} and {@code DROP DEFAULT}, which replace the sequence of a {@code serial} column. */
    static TableDefinition removeSerial(TableDefinition table, String columnName) {
        return table.withConstraints(
                table.constraints(),
                table.sequences().stream()
                        .filter(sequence -> sequence.kind() != ColumnSequence.Kind.SERIAL
                                || !table.getColumn(sequence.columnId()).name().equals(columnName))
                        .toList());
    }

    private void checkRows(TableDefinition table, TableConstraint constraint) {
        if (!constraint.isEnforced()) {
            return;
        }
        String tableSql = Identifiers.quoteName(table.name());
        if (constraint instanceof TableConstraint.Check check) {
            if (!queryRows("SELECT 1 FROM %s WHERE NOT (%s) LIMIT 1".formatted(tableSql, check.sql()))
                    .isEmpty()) {
                throw new SqlException(
                        SqlState.CHECK_VIOLATION,
                        "check constraint \"%s\" of relation \"%s\" is violated by some row"
                                .formatted(check.name(), table.name().name()));
            }
            return;
        }
        List<String> names = ConstraintDefinitions.getColumnNames(table, constraint.columnIds());
        List<String> columns = Lists.transform(names, SqlText::quoteIdentifier);
        List<List<@Nullable Object>> duplicates = queryRows(
                "SELECT concat_ws(', ', %s) FROM %s WHERE %s IS NOT NULL GROUP BY %1$s HAVING count(*) > 1 LIMIT 1"
                        .formatted(String.join(", ", columns), tableSql, String.join(" IS NOT NULL AND ", columns)));
        if (!duplicates.isEmpty()) {
            throw new SqlException(new SqlError(
                            SqlState.UNIQUE_VIOLATION,
                            "could not create unique index \"%s\"".formatted(constraint.name()))
                    .withDetail("Key (%s)=(%s) is duplicated."
                            .formatted(
                                    String.join(", ", names),
                                    duplicates.getFirst().getFirst())));
        }
    }

    private List<List<@Nullable Object>> queryRows(String sql) {
        return queries.queryRows(queries.analyzeMaintenance(sql));
    }

    /** {@code table} still has the version that it replaces. */
    private void replaceTable(TableDefinition table) {
        session.getTransaction()
                .addChange(new CatalogChange.AlterTable(
                        ConstraintDefinitions.validateTable(table.applyLayout(table.columns(), table.clusterKeys()))));
    }

    private ConstraintDefinitions createDefinitions() {
        return new ConstraintDefinitions(
                session, queries.createContext(session.getCatalogView()).getSession());
    }

    private static TableConstraint requireConstraint(TableDefinition table, String name) {
        TableConstraint constraint = ConstraintDefinitions.findConstraint(table, name);
        if (constraint == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "constraint \"%s\" of relation \"%s\" does not exist"
                            .formatted(name, table.name().name()));
        }
        return constraint;
    }
}
