package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.TypeCoercion;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.plan.node.PlanNode.TableWrite.Operation;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.analysis.AnalyzedStatement.Write;
import gangway.sql.bound.BoundExpression.Column;
import gangway.sql.bound.BoundItem;
import gangway.sql.bound.BoundTrees;
import gangway.sql.bound.QueryTree;
import gangway.sql.syntax.DataStatement;
import gangway.sql.syntax.DataStatement.Assignment;
import gangway.sql.syntax.DataStatement.Delete;
import gangway.sql.syntax.DataStatement.Insert;
import gangway.sql.syntax.DataStatement.Update;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.Query;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlParser;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds {@code INSERT}, {@code UPDATE} and {@code DELETE} as the query that gives the rows to write. */
final class WriteAnalyzer {
    /** The values of {@code rows} are the outputs of an {@link AnalyzedStatement}. */
    record Result(QueryTree.Input rows, Write write, List<String> returnedNames) {
        /** Returns a write of the {@code values} that the block of {@code scope} computes for the rows of {@code from} that satisfy {@code where}. */
        static Result of(
                Scope scope,
                BoundItem from,
                Expression where,
                List<Expression> values,
                Write write,
                List<String> returnedNames) {
            List<Expression> outputs = IntStream.range(0, values.size())
                    .mapToObj(index -> AnalyzedQuery.referToResult(index, values.get(index)))
                    .toList();
            return new Result(
                    new QueryTree.Input(QueryTree.Select.of(scope.block().level, from, where, values), outputs),
                    write,
                    returnedNames);
        }
    }

    /** The rows that a statement may update or delete. {@code fields} has all columns, and {@code source} the readable ones. */
    record TargetScan(TableDefinition table, List<Field> fields, Source source, List<Expression> rowId) {
        boolean hasColumn(Column column) {
            Column first = (Column) rowId.getFirst();
            return column.level() == first.level() && column.item() == first.item();
        }

        List<Expression> replaceValues(Map<String, Expression> newValuesByName) {
            return fields.stream()
                    .map(field -> newValuesByName.getOrDefault(field.name(), field.value()))
                    .toList();
        }
    }

    private final AnalysisContext context;
    private final Scope scope;
    private final TableDefinition table;
    private DataStatement.Overriding overriding = DataStatement.Overriding.NONE;

    /** {@code scope} belongs to the block of the write. */
    WriteAnalyzer(AnalysisContext context, Scope scope, ObjectName tableName) {
        this.context = context;
        this.scope = scope;
        if (!(new TableAnalyzer(context, scope).resolveRelation(tableName) instanceof TableDefinition definition)) {
            throw SqlText.createUnsupported(
                    "writing to the view or system table \"" + tableName + "\"", tableName.position());
        }
        this.table = definition;
    }

    Result analyzeInsert(Insert insert) {
        overriding = insert.overriding();
        RowLogicAnalyzer logic = new RowLogicAnalyzer(
                context, scope, this, scanTarget(new FromItem.TableReference(insert.table(), insert.alias())));
        QueryTree.Input rows = analyzeInsertedRows(insert, logic);
        DataStatement.OnConflict onConflict = insert.onConflict();
        if (onConflict != null) {
            logic.analyzeConflictAction(onConflict);
        }
        logic.analyzeReturning(insert.returning(), /* hasOtherItems= */ false);
        Set<Operation> actions = onConflict == null || onConflict.assignments().isEmpty()
                ? Set.of(Operation.INSERT)
                : Set.of(Operation.INSERT, Operation.UPDATE);
        return new Result(
                rows,
                new Write(table, Operation.INSERT, actions, false, null, logic.getLogic()),
                logic.getReturnedNames());
    }

    /** Binds the insertion of the rows that the stored query of the materialized view {@code name} returns. */
    Result analyzeRefresh(ObjectName name, RelationResolver relations) {
        ViewDefinition view = relations.findMaterializedQuery(table);
        if (view == null) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a materialized view".formatted(name));
        }
        RowLogicAnalyzer logic =
                new RowLogicAnalyzer(context, scope, this, scanTarget(new FromItem.TableReference(name, null)));
        AnalyzedQuery query = new TableAnalyzer(context, scope).analyzeView(view);
        view.listReadDependencies().stream()
                .map(context.relations)
                .filter(Objects::nonNull)
                .forEach(context.readRelations::add);
        List<Expression> values = Streams.zip(
                        Field.getValues(query.fields()).stream(), table.columns().stream(), WriteAnalyzer::assignValue)
                .toList();
        return new Result(
                new QueryTree.Input(query.query(), values),
                new Write(table, Operation.INSERT, Set.of(Operation.INSERT), false, null, logic.getLogic()),
                List.of());
    }

    private QueryTree.Input analyzeInsertedRows(Insert insert, RowLogicAnalyzer logic) {
        Query source = insert.source();
        QueryBody.ValuesList values =
                source == null ? new QueryBody.ValuesList(List.of(List.of())) : findPlainValues(source);
        if (values != null) {
            QueryAnalyzer.checkRowLengths(values);
            ExpressionAnalyzer expressions = new ExpressionAnalyzer(context, scope.withClause(Clause.VALUES));
            List<Integer> valueIndexes = mapValueIndexes(
                    insert.columnNames(), values.rows().getFirst().size());
            List<List<Expression>> rows = values.rows().stream()
                    .map(row -> analyzeInsertedRow(valueIndexes, row, expressions))
                    .toList();
            logic.analyzeInsertedRows(rows);
            logic.setOrdered(rows.size() > 1 && !insert.returning().isEmpty());
            return createInput(
                    rows,
                    logic.getLogic().isOrdered(),
                    index -> valueIndexes.get(index) < 0
                            || Iterables.all(
                                    values.rows(),
                                    row -> row.get(valueIndexes.get(index)) instanceof SqlExpression.DefaultValue));
        }
        AnalyzedQuery query = new QueryAnalyzer(context).analyzeQuery(requireNonNull(source), scope);
        List<Integer> valueIndexes =
                mapValueIndexes(insert.columnNames(), query.fields().size());
        return new QueryTree.Input(query.query(), completeRow(valueIndexes, (index, column) -> {
            requireAssignable(column, overriding);
            return assignValue(query.fields().get(index).value(), column);
        }));
    }

    /**
     * {@code VALUES} is evaluated row by row, and each call of a sequence would wait for the managers. So a column that {@code
     * isDefault} in all rows takes its values afterwards and together, unless a row may read them with {@code currval}.
     */
    private QueryTree.Input createInput(List<List<Expression>> rows, boolean isOrdered, IntPredicate isDefault) {
        List<Expression> values = new ArrayList<>(
                new QueryAnalyzer(context).createRows(rows).toInput().values());
        List<List<Expression>> remainingRows =
                rows.stream().<List<Expression>>map(ArrayList::new).toList();
        boolean canDefer =
                rows.size() > 1 && !Iterables.any(Iterables.concat(rows), FunctionRegistry::containsSideEffect);
        for (int index = 0; canDefer && index < values.size(); index++) {
            ColumnDefinition column = table.columns().get(index);
            if (table.findSequence(column.id()) != null && isDefault.test(index)) {
                values.set(index, rows.getFirst().get(index));
                for (List<Expression> row : remainingRows) {
                    row.set(index, new Constant(null, column.type()));
                }
            }
        }
        return new QueryTree.Input(new QueryTree.ValuesList(remainingRows, isOrdered), values);
    }

    /** Returns the rows of a bare {@code VALUES}, in which each value is coerced to its column by itself. */
    private static QueryBody.@Nullable ValuesList findPlainValues(Query query) {
        boolean hasClauses = !query.commonTables().isEmpty()
                || !query.orderBy().isEmpty()
                || query.offset() != null
                || query.limit() != null;
        return !hasClauses && query.body() instanceof QueryBody.ValuesList values ? values : null;
    }

    /** Returns, for each column of the table, the index of its value, or -1 if it gets its default. */
    List<Integer> mapValueIndexes(List<String> columnNames, int valueCount) {
        List<ColumnDefinition> targets = columnNames.isEmpty()
                ? table.columns()
                : columnNames.stream().map(this::resolveColumn).toList();
        Set<ColumnDefinition> distinctTargets = new HashSet<>();
        for (ColumnDefinition target : targets) {
            if (!distinctTargets.add(target)) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN, "column \"" + target.name() + "\" specified more than once");
            }
        }
        int minimumCount = columnNames.size();
        if (valueCount > targets.size() || valueCount < minimumCount) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    valueCount < minimumCount
                            ? "INSERT has more target columns than expressions"
                            : "INSERT has more expressions than target columns");
        }
        return table.columns().stream()
                .map(targets.subList(0, valueCount)::indexOf)
                .toList();
    }

    List<Expression> analyzeInsertedRow(
            List<Integer> valueIndexes, List<SqlExpression> row, ExpressionAnalyzer expressions) {
        return completeRow(
                valueIndexes, (index, column) -> analyzeValue(row.get(index), column, overriding, expressions));
    }

    private List<Expression> completeRow(
            List<Integer> valueIndexes, BiFunction<Integer, ColumnDefinition, Expression> values) {
        List<Expression> row = new ArrayList<>(valueIndexes.size());
        for (int valueIndex : valueIndexes) {
            ColumnDefinition column = table.columns().get(row.size());
            ColumnSequence sequence = table.findSequence(column.id());
            boolean isOverridden = overriding == DataStatement.Overriding.USER_VALUE
                    && sequence != null
                    && sequence.kind() != ColumnSequence.Kind.SERIAL;
            row.add(
                    valueIndex < 0 || isOverridden
                            ? analyzeDefault(context, table, column)
                            : values.apply(valueIndex, column));
        }
        return row;
    }

    Result analyzeUpdate(Update update) {
        return analyzeModification(
                Operation.UPDATE,
                update.table(),
                update.from(),
                update.where(),
                update.assignments(),
                update.returning());
    }

    Result analyzeDelete(Delete delete) {
        return analyzeModification(
                Operation.DELETE, delete.table(), delete.using(), delete.where(), List.of(), delete.returning());
    }

    private Result analyzeModification(
            Operation operation,
            FromItem.TableReference reference,
            List<FromItem> from,
            @Nullable SqlExpression where,
            List<Assignment> assignments,
            List<QueryBody.SelectItem> returning) {
        TargetScan target = scanTarget(reference);
        Source source = new FromAnalyzer(context, scope).joinItems(target.source(), from);
        Expression condition = new ExpressionAnalyzer(context, scope.createChild(source.namespace(), Clause.WHERE))
                .analyzeCondition("WHERE", where);
        Map<String, Expression> newValues = analyzeAssignments(
                assignments, new ExpressionAnalyzer(context, scope.createChild(source.namespace(), Clause.UPDATE)));
        BoundTrees.visitQuery(
                QueryTree.Select.of(scope.block().level, source.item(), condition, List.copyOf(newValues.values())),
                node -> {
                    if (node instanceof Column column && target.hasColumn(column)) {
                        context.readRelations.add(table);
                    }
                },
                _ -> {});
        RowLogicAnalyzer logic = new RowLogicAnalyzer(context, scope, this, target);
        if (from.isEmpty()) {
            logic.analyzeModificationByKey(
                    condition, operation == Operation.UPDATE ? target.replaceValues(newValues) : List.of());
        }
        logic.analyzeReturning(returning, !from.isEmpty());
        List<Expression> outputs = operation == Operation.UPDATE || !returning.isEmpty()
                ? QueryNodes.concatenate(target.rowId(), target.replaceValues(newValues))
                : target.rowId();
        return Result.of(
                scope,
                source.item(),
                condition,
                outputs,
                new Write(table, operation, Set.of(operation), !from.isEmpty(), null, logic.getLogic()),
                logic.getReturnedNames());
    }

    TargetScan scanTarget(FromItem.TableReference reference) {
        int columnCount = table.columns().size();
        TableAnalyzer.RelationRows scan = new TableAnalyzer(context, scope)
                .createScan(table, QueryNodes.concatenate(table.columns(), ColumnDefinition.ROW_ID));
        List<Field> fields = scan.fields().subList(0, columnCount);
        List<Field> readableFields = IntStream.range(0, columnCount)
                .filter(index -> !table.columns().get(index).isInterim())
                .mapToObj(fields::get)
                .toList();
        Namespace names = Namespace.ofTable(
                table.name().schema(), table.name().name(), readableFields, Constant.TRUE, reference.alias());
        return new TargetScan(
                table,
                fields,
                new Source(scan.item(), names),
                Field.getValues(scan.fields().subList(columnCount, scan.fields().size())));
    }

    /** Returns the assigned values by column name. */
    Map<String, Expression> analyzeAssignments(List<Assignment> assignments, ExpressionAnalyzer expressions) {
        Map<String, Expression> valuesByName = new HashMap<>();
        for (Assignment assignment : assignments) {
            List<Expression> values = AnalysisContext.locateErrors(
                    assignment.position(), () -> analyzeAssignment(assignment, expressions));
            Streams.forEachPair(assignment.columnNames().stream(), values.stream(), (name, value) -> {
                if (valuesByName.put(name, value) != null) {
                    throw new SqlException(
                            SqlState.SYNTAX_ERROR, "multiple assignments to same column \"" + name + "\"");
                }
            });
        }
        return valuesByName;
    }

    private List<Expression> analyzeAssignment(Assignment assignment, ExpressionAnalyzer expressions) {
        List<ColumnDefinition> columns =
                assignment.columnNames().stream().map(this::resolveColumn).toList();
        if (columns.size() == 1) {
            return List.of(
                    analyzeValue(assignment.value(), columns.getFirst(), DataStatement.Overriding.NONE, expressions));
        }
        columns.forEach(column -> requireAssignable(column, DataStatement.Overriding.NONE));
        List<Expression> values = expressions.analyzeRowOrSubquery(assignment.value(), columns.size());
        return Streams.zip(values.stream(), columns.stream(), WriteAnalyzer::assignValue)
                .toList();
    }

    ColumnDefinition resolveColumn(String name) {
        int index = table.findColumnIndex(name);
        if (index < 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist"
                            .formatted(name, table.name().name()));
        }
        return table.columns().get(index);
    }

    private Expression analyzeValue(
            SqlExpression value,
            ColumnDefinition column,
            DataStatement.Overriding clause,
            ExpressionAnalyzer expressions) {
        if (value instanceof SqlExpression.DefaultValue) {
            return analyzeDefault(context, table, column);
        }
        requireAssignable(column, clause);
        return AnalysisContext.locateErrors(
                value.position(), () -> assignValue(expressions.analyzeExpression(value), column));
    }

    private void requireAssignable(ColumnDefinition column, DataStatement.Overriding clause) {
        ColumnSequence sequence = table.findSequence(column.id());
        if (clause == DataStatement.Overriding.NONE
                && sequence != null
                && sequence.kind() == ColumnSequence.Kind.ALWAYS) {
            throw new SqlException(
                    SqlState.GENERATED_ALWAYS,
                    "column \"%s\" is GENERATED ALWAYS, and accepts only DEFAULT".formatted(column.name()),
                    "Use INSERT with OVERRIDING SYSTEM VALUE.");
        }
    }

    /** Analyzes the value that a column of {@code table} gets by default, which may come from its sequence. */
    static Expression analyzeDefault(AnalysisContext context, TableDefinition table, ColumnDefinition column) {
        ColumnSequence sequence = table.findSequence(column.id());
        if (sequence == null) {
            return analyzeDefault(context, column);
        }
        Expression.Call call = (Expression.Call) FunctionRegistry.resolveFunction(
                "gangway_next_value",
                List.of(new Constant(table.id(), DataType.BIGINT), Literals.createInteger(sequence.id())));
        return assignValue(call.withId(context.createId()), column);
    }

    /** Analyzes the {@code DEFAULT} expression of a column of the catalog. */
    static Expression analyzeDefault(AnalysisContext context, ColumnDefinition column) {
        return analyzeDefault(context, column, List.of());
    }

    /** {@code searchPath} is that of the default's creator, or empty if it is not stored. */
    static Expression analyzeDefault(AnalysisContext context, ColumnDefinition column, List<String> searchPath) {
        Expression value = analyzeDefaultText(context, Scope.createRoot(searchPath, true), column);
        StoredLiterals.requireFixedValues(column, value);
        return value;
    }

    /** Analyzes a default that is not stored yet, so its literals may depend on the session. */
    static Expression analyzeDefaultText(AnalysisContext context, Scope scope, ColumnDefinition column) {
        if (column.defaultSql() == null) {
            return new Constant(null, column.type());
        }
        context.limits.countText(column.defaultSql());
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(context, scope);
        return assignValue(expressions.analyzeExpression(SqlParser.parseExpression(column.defaultSql())), column);
    }

    private static Expression assignValue(Expression value, ColumnDefinition column) {
        if (!TypeCoercion.canCoerce(value.type(), column.type(), CoercionContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "column \"%s\" is of type %s but expression is of type %s"
                            .formatted(column.name(), column.type(), value.type()),
                    "Rewrite or cast the expression.");
        }
        return TypeCoercion.coerce(value, column.type(), CoercionContext.ASSIGNMENT);
    }
}
