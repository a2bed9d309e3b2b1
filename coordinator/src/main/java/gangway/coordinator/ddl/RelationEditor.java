package gangway.coordinator.ddl;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Privilege;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.pgcatalog.SequenceRows;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.security.DefaultPrivileges;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Transaction;
import gangway.expression.Expression;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.analysis.Analyzer;
import gangway.sql.syntax.AlterAction;
import gangway.sql.syntax.Option;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SchemaStatement.ClusterItem;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Applies the actions of {@code ALTER TABLE} and {@code ALTER VIEW}. Only a type change that alters values rewrites rows. */
final class RelationEditor {

    private final SessionState session;
    private final Transaction transaction;
    private final QueryRunner queries;
    private final ConstraintEditor constraints;

    private enum Phase {
        DROP_CONSTRAINT,
        DROP,
        CHANGE_TYPE,
        ADD_COLUMN,
        OTHER,
        VALIDATE
    }

    RelationEditor(SessionState session, QueryRunner queries) {
        this.session = session;
        this.queries = queries;
        constraints = new ConstraintEditor(session, queries);
        transaction = session.getTransaction();
    }

    /** Orders the actions of one statement as PostgreSQL does. Drops and type changes form one step, and any other action its own. */
    static List<List<AlterAction>> planSteps(List<AlterAction> actions) {
        List<List<AlterAction>> steps = new ArrayList<>();
        for (AlterAction action : ImmutableList.sortedCopyOf(Comparator.comparing(RelationEditor::getPhase), actions)) {
            if (steps.isEmpty()
                    || !redefinesColumn(action)
                    || !redefinesColumn(steps.getLast().getFirst())) {
                steps.add(new ArrayList<>());
            }
            steps.getLast().add(action);
        }
        return steps;
    }

    private static boolean redefinesColumn(AlterAction action) {
        return getPhase(action) == Phase.DROP || getPhase(action) == Phase.CHANGE_TYPE;
    }

    private static Phase getPhase(AlterAction action) {
        return switch (action) {
            case AlterAction.DropConstraint _, AlterAction.DropIdentity _ -> Phase.DROP_CONSTRAINT;
            case AlterAction.DropColumn _ -> Phase.DROP;
            case AlterAction.SetDefault set -> set.defaultText() == null ? Phase.DROP : Phase.OTHER;
            case AlterAction.SetNotNull set -> set.isNotNull() ? Phase.VALIDATE : Phase.DROP;
            case AlterAction.SetColumnType _ -> Phase.CHANGE_TYPE;
            case AlterAction.AddColumn _ -> Phase.ADD_COLUMN;
            default -> Phase.OTHER;
        };
    }

    /** Applies one element of the result of {@link #planSteps}. */
    void applyStep(CatalogView view, Relation relation, List<AlterAction> step) {
        switch (step.getFirst()) {
            case AlterAction.DropColumn _, AlterAction.SetColumnType _ -> redefineColumns(requireTable(relation), step);
            case AlterAction _ when step.size() > 1 -> redefineColumns(requireTable(relation), step);
            case AlterAction.Rename(String newName)
            when newName.equals(relation.name().name()) ->
                throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(newName));
            case AlterAction.Rename(String newName) ->
                renameRelation(view, relation, new QualifiedName(relation.name().schema(), newName));
            case AlterAction.SetSchema(String schema) -> {
                view.requireSchema(schema);
                if (CatalogView.isTemporarySchema(schema)
                        || CatalogView.isTemporarySchema(relation.name().schema())) {
                    throw SqlException.createUnsupported("moving a relation into or out of a temporary schema");
                }
                renameRelation(
                        view,
                        relation,
                        new QualifiedName(schema, relation.name().name()));
            }
            case AlterAction.SetOwner(String owner) -> {
                view.getAccess().requireMembership(owner);
                transaction.addChange(new CatalogChange.AlterRelationAttributes(
                        view.getRelationId(relation),
                        new AttributeChange.SetOwner(owner, DefaultPrivileges.TABLE_PRIVILEGES)));
            }
            case AlterAction.ClusterBy(List<ClusterItem> items) -> {
                TableDefinition table = requireTable(relation);
                transaction.addChange(new CatalogChange.AlterTable(
                        table.applyLayout(table.columns(), ClusterKeys.resolveKeys(table, items))));
            }
            case AlterAction.AddColumn add -> addColumn(requireTable(relation), add);

            case AlterAction.RenameColumn(String columnName, String newName) ->
                renameColumn(relation, columnName, newName);
            case AlterAction.SetDefault set -> setDefault(requireTable(relation), set);
            case AlterAction.SetNotNull(String columnName, boolean isNotNull) -> {
                if (isNotNull) {
                    requireNoNulls(requireTable(relation), columnName, SqlText.quoteIdentifier(columnName));
                } else if (SequenceRows.findIdentityKind(
                                relation, relation.columns().get(CatalogView.requireColumnIndex(relation, columnName)))
                        != null) {
                    throw new SqlException(
                            SqlState.SYNTAX_ERROR,
                            "column \"%s\" of relation \"%s\" is an identity column"
                                    .formatted(columnName, relation.name().name()));
                }
                editColumn(requireTable(relation), columnName, old -> old.withNullable(!isNotNull));
            }

            case AlterAction.SetDistribution _ -> throw SqlException.createUnsupported("a layout change of a view");
            case AlterAction.SetOptions(List<Option> options) -> options.forEach(option -> setOption(relation, option));
            case AlterAction.AddConstraint add -> constraints.addConstraint(requireTable(relation), add.constraint());
            case AlterAction.DropConstraint drop -> constraints.dropConstraint(requireTable(relation), drop);
            case AlterAction.RenameConstraint rename -> constraints.renameConstraint(requireTable(relation), rename);
            case AlterAction.AddIdentity add ->
                constraints.addSequence(requireTable(relation), add.columnName(), add.sequence());
            case AlterAction.DropIdentity drop ->
                constraints.alterSequence(requireTable(relation), drop.columnName(), drop);
            case AlterAction.SetIdentityKind set ->
                constraints.alterSequence(requireTable(relation), set.columnName(), set);
            case AlterAction.RestartSequence restart ->
                constraints.alterSequence(requireTable(relation), restart.columnName(), restart);
        }
    }

    private void setOption(Relation relation, Option option) {
        if (!option.name().equals(HistoryStatements.RETENTION_OPTION)) {
            throw SqlText.createError(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "unrecognized parameter \"%s\"".formatted(option.name()),
                    option.position());
        }
        new HistoryStatements(session).setRetention(requireTable(relation), option);
    }

    private void renameRelation(CatalogView view, Relation relation, QualifiedName newName) {
        view.getAccess().requireSchemaPrivilege(newName.schema(), Privilege.CREATE);
        RegclassDependencies.bindLiterals(session, Set.of(relation.name()));
        if (relation instanceof ViewDefinition old) {
            transaction.addChange(new CatalogChange.AlterView(old.applyRename(old.name(), newName)));
        } else {
            TableDefinition old = requireTable(relation);
            transaction.addChange(new CatalogChange.AlterTable(old.applyRename(newName)));
        }
    }

    private void renameColumn(Relation relation, String columnName, String newName) {
        int columnIndex = CatalogView.requireColumnIndex(relation, columnName);
        List<ColumnDefinition> columns = new ArrayList<>(relation.columns());
        if (relation.findColumnIndex(newName) >= 0) {
            throw new SqlException(
                    SqlState.DUPLICATE_COLUMN,
                    "column \"%s\" of relation \"%s\" already exists"
                            .formatted(newName, relation.name().name()));
        }
        columns.set(columnIndex, columns.get(columnIndex).withName(newName));
        if (relation instanceof ViewDefinition view) {
            transaction.addChange(new CatalogChange.AlterView(view.withColumns(List.copyOf(columns))));
        } else {
            setColumns(requireTable(relation), columns);
        }
    }

    private SessionValues getSessionValues() {
        return queries.createContext(session.getCatalogView()).getSession();
    }

    private void setDefault(TableDefinition table, AlterAction.SetDefault action) {
        CatalogView view = session.getCatalogView();
        ColumnDefinition old = table.columns().get(CatalogView.requireColumnIndex(table, action.columnName()));
        ColumnDefinition column = SequenceDefaults.bindNames(
                TableDefinitions.bindDefault(
                        old.withDefault(action.defaultText()), table.name(), view, getSessionValues()),
                table,
                view);
        // Setting the default that a serial column has must not drop the sequence that it names.
        if (!SequenceRows.isOwnDefault(table, column)) {
            editColumn(ConstraintEditor.removeSerial(table, action.columnName()), action.columnName(), _ -> column);
        }
    }

    private void addColumn(TableDefinition table, AlterAction.AddColumn action) {
        if (action.ifNotExists() && table.findColumnIndex(action.column().name()) >= 0) {
            session.sendNotice("column \"%s\" of relation \"%s\" already exists, skipping"
                    .formatted(action.column().name(), table.name().name()));
            return;
        }
        SchemaStatement.ColumnSpecification specification =
                SequenceDefaults.resolveSerial(action.column(), table.name(), session.getCatalogView());
        ColumnDefinition column = TableDefinitions.createColumn(
                table.nextColumnId(), specification, table.name(), session.getCatalogView(), getSessionValues());
        if (specification.sequence() != null) {
            addGeneratedColumn(table, column, specification.sequence());
            return;
        }
        Expression defaultValue = Analyzer.analyzeDefault(column);
        if (FunctionRegistry.isVolatile(defaultValue)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "adding a column with a volatile default is not supported",
                    "Add the column without a default, then use UPDATE and SET DEFAULT.");
        }
        Object missingValue = Evaluator.evaluateConstant(defaultValue, queries.createContext(session.getCatalogView()));
        if (missingValue == null && !column.isNullable()) {
            requireNoNulls(table, column.name(), "NULL");
        }
        appendColumn(
                table,
                new ColumnDefinition(
                        column.id(),
                        column.name(),
                        column.type(),
                        column.isNullable(),
                        column.defaultSql(),
                        missingValue));
    }

    /** Adds the column without its {@code NOT NULL}, and numbers the existing rows. */
    private void addGeneratedColumn(
            TableDefinition table, ColumnDefinition column, SchemaStatement.SequenceSpecification sequence) {
        appendColumn(table, column.withNullable(true));
        constraints.addSequence(transaction.getCatalog().getTable(table.id()).definition(), column.name(), sequence);
        queries.runWrite(
                queries.analyzeMaintenance("UPDATE %s SET %s = DEFAULT"
                        .formatted(Identifiers.quoteName(table.name()), SqlText.quoteIdentifier(column.name()))),
                List.of());
        editColumn(
                transaction.getCatalog().getTable(table.id()).definition(),
                column.name(),
                old -> old.withNullable(false));
    }

    private void dropColumn(ColumnRedefinition redefinition, TableDefinition table, AlterAction.DropColumn action) {
        if (action.ifExists() && !redefinition.hasColumn(action.columnName())) {
            session.sendNotice("column \"%s\" of relation \"%s\" does not exist, skipping"
                    .formatted(action.columnName(), table.name().name()));
        } else {
            redefinition.dropColumn(action);
        }
    }

    /** Converts all columns in one {@code UPDATE}, before any is dropped, so that every {@code USING} clause reads the old row. */
    private void redefineColumns(TableDefinition table, List<AlterAction> actions) {
        ColumnRedefinition redefinition = new ColumnRedefinition(session, table);
        for (AlterAction action : actions) {
            switch (action) {
                case AlterAction.DropColumn drop -> dropColumn(redefinition, table, drop);
                case AlterAction.SetDefault set -> redefinition.dropDefault(set.columnName());
                case AlterAction.SetNotNull set -> redefinition.dropNotNull(set.columnName());
                default -> redefinition.changeType((AlterAction.SetColumnType) action, getSessionValues());
            }
        }
        TableDefinition interimTable = table;
        String updateSql = redefinition.findUpdateSql();
        if (updateSql != null) {

            interimTable = setColumns(table, redefinition.getInterimColumns());
            queries.runWrite(queries.analyzeMaintenance(updateSql), List.of());
        }
        for (AlterAction.SetDefault drop : Iterables.filter(actions, AlterAction.SetDefault.class)) {
            interimTable = ConstraintEditor.removeSerial(interimTable, drop.columnName());
        }
        constraints.checkConvertedColumns(table, setColumns(interimTable, redefinition.getFinalColumns()));
    }

    private void appendColumn(TableDefinition table, ColumnDefinition column) {
        setColumns(
                table,
                ImmutableList.<ColumnDefinition>builder()
                        .addAll(table.columns())
                        .add(column)
                        .build());
    }

    private void editColumn(TableDefinition table, String columnName, UnaryOperator<ColumnDefinition> edit) {
        int columnIndex = CatalogView.requireColumnIndex(table, columnName);
        List<ColumnDefinition> columns = new ArrayList<>(table.columns());
        columns.set(columnIndex, edit.apply(columns.get(columnIndex)));
        setColumns(table, columns);
    }

    TableDefinition setColumns(TableDefinition table, List<ColumnDefinition> columns) {
        TableDefinitions.checkColumns(columns);
        TableDefinition newTable = ConstraintDefinitions.carryConstraints(
                table, table.applyLayout(columns, ClusterKeys.carryKeys(table, columns)));
        transaction.addChange(new CatalogChange.AlterTable(newTable));
        return newTable;
    }

    /** Throws 23502 if {@code valueSql}, the value of {@code columnName}, is NULL for any row. */
    void requireNoNulls(TableDefinition table, String columnName, String valueSql) {

        if (!queries.queryRows(queries.analyzeMaintenance("SELECT 1 FROM %s WHERE %s IS NULL LIMIT 1"
                        .formatted(Identifiers.quoteName(table.name()), valueSql)))
                .isEmpty()) {
            throw new SqlException(
                    SqlState.NOT_NULL_VIOLATION,
                    "column \"%s\" of relation \"%s\" contains null values"
                            .formatted(columnName, table.name().name()));
        }
    }

    private static TableDefinition requireTable(Relation relation) {
        if (relation instanceof TableDefinition table) {
            return table;
        }
        throw new SqlException(
                SqlState.WRONG_OBJECT_TYPE,
                "\"%s\" is not a table".formatted(relation.name().name()));
    }
}
