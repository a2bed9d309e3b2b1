package gangway.planner.analysis;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode.TableWrite.Operation;
import gangway.planner.algebra.QueryNode;
import gangway.planner.algebra.QueryNodes;
import gangway.planner.analysis.AnalyzedStatement.Write;
import gangway.planner.analysis.FromAnalyzer.Source;
import gangway.planner.syntax.DataStatement.Assignment;
import gangway.planner.syntax.DataStatement.Delete;
import gangway.planner.syntax.DataStatement.Insert;
import gangway.planner.syntax.DataStatement.Update;
import gangway.planner.syntax.FromItem;
import gangway.planner.syntax.QualifiedName;
import gangway.planner.syntax.Query;
import gangway.planner.syntax.QueryBody;
import gangway.planner.syntax.SqlExpression;
import gangway.planner.syntax.SqlParser;
import gangway.planner.syntax.SqlText;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Analyzes {@code INSERT}, {@code UPDATE} and {@code DELETE} into the query that gives the rows to write. */
final class WriteAnalyzer {
    /** {@code outputs} is as in {@link AnalyzedStatement}. */
    record Result(QueryNode node, List<Expression> outputs, Write write) {}

    private final AnalysisContext context;
    private final Scope scope;
    private final TableDefinition table;

    WriteAnalyzer(AnalysisContext context, Scope scope, QualifiedName tableName) {
        this.context = context;
        this.scope = scope;
        if (!(new TableAnalyzer(context, scope).resolveRelation(tableName) instanceof TableDefinition definition)) {
            throw SqlText.createUnsupported(
                    "writing to the view or system table \"" + tableName + "\"", tableName.position());
        }
        this.table = definition;
    }

    Result analyzeInsert(Insert insert) {
        List<ColumnDefinition> targets = insert.columnNames().isEmpty()
                ? table.columns()
                : insert.columnNames().stream().map(this::resolveColumn).toList();
        Set<ColumnDefinition> distinctTargets = new HashSet<>();
        for (ColumnDefinition target : targets) {
            if (!distinctTargets.add(target)) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN, "column \"" + target.name() + "\" specified more than once");
            }
        }
        Write write = new Write(table, Operation.INSERT, false);
        int minimumCount = insert.columnNames().size();
        Query source = insert.source();
        QueryBody.ValuesList values =
                source == null ? new QueryBody.ValuesList(List.of(List.of())) : findPlainValues(source);
        if (values != null) {
            QueryAnalyzer.checkRowLengths(values);
            ExpressionAnalyzer expressions =
                    new ExpressionAnalyzer(context, scope.createChild(Namespace.EMPTY, Clause.VALUES));
            List<Integer> valueIndexes =
                    mapValueIndexes(targets, values.rows().getFirst().size(), minimumCount);
            QueryResult rows = new QueryAnalyzer(context)
                    .createRows(values.rows().stream()
                            .map(row -> completeRow(
                                    valueIndexes,
                                    index -> analyzeValue(row.get(index), targets.get(index), expressions)))
                            .toList());
            return new Result(rows.node(), Field.getValues(rows.fields()), write);
        }
        QueryResult query = new QueryAnalyzer(context).analyzeQuery(requireNonNull(source), scope);
        List<Integer> valueIndexes = mapValueIndexes(targets, query.fields().size(), minimumCount);
        return new Result(
                query.node(),
                completeRow(
                        valueIndexes,
                        index -> assignValue(query.fields().get(index).value(), targets.get(index))),
                write);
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
    private List<Integer> mapValueIndexes(List<ColumnDefinition> targets, int valueCount, int minimumCount) {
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

    private List<Expression> completeRow(List<Integer> valueIndexes, IntFunction<Expression> values) {
        List<Expression> row = new ArrayList<>(valueIndexes.size());
        for (int valueIndex : valueIndexes) {
            row.add(
                    valueIndex < 0
                            ? analyzeDefault(context, table.columns().get(row.size()))
                            : values.apply(valueIndex));
        }
        return row;
    }

    Result analyzeUpdate(Update update) {
        Map<String, SqlExpression> assignments = new HashMap<>();
        for (Assignment assignment : update.assignments()) {
            ColumnDefinition column =
                    AnalysisContext.locateErrors(assignment.position(), () -> resolveColumn(assignment.columnName()));
            if (assignments.put(column.name(), assignment.value()) != null) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "multiple assignments to same column \"" + column.name() + "\"");
            }
        }
        return analyzeModification(Operation.UPDATE, update.table(), update.from(), update.where(), assignments);
    }

    Result analyzeDelete(Delete delete) {
        return analyzeModification(Operation.DELETE, delete.table(), delete.using(), delete.where(), Map.of());
    }

    private Result analyzeModification(
            Operation operation,
            FromItem.TableReference reference,
            List<FromItem> from,
            @Nullable SqlExpression where,
            Map<String, SqlExpression> assignments) {
        int columnCount = table.columns().size();
        QueryResult scan = new TableAnalyzer(context, scope)
                .createScan(table, QueryNodes.concatenate(table.columns(), ColumnDefinition.ROW_ID));
        List<Field> oldValues = scan.fields().subList(0, columnCount);
        Source target = new Source(
                scan.node(),
                Namespace.ofTable(
                        table.name().schema(), table.name().name(), oldValues, Constant.TRUE, reference.alias()),
                List.of());
        Source source = new FromAnalyzer(context, scope).joinItems(target, from);
        NodeBuilder builder = new NodeBuilder(context, source.node());
        builder.addFilter(new ExpressionAnalyzer(context, scope.createChild(source.namespace(), Clause.WHERE))
                .analyzeCondition("WHERE", where));

        List<Expression> outputs = new ArrayList<>(
                Field.getValues(scan.fields().subList(columnCount, scan.fields().size())));
        BitSet readIds = new BitSet();
        ExpressionAnalyzer expressions =
                new ExpressionAnalyzer(context, scope.createChild(source.namespace(), Clause.UPDATE));
        for (int index = 0; operation == Operation.UPDATE && index < columnCount; index++) {
            SqlExpression assigned = assignments.get(oldValues.get(index).name());
            if (assigned == null) {
                outputs.add(oldValues.get(index).value());
            } else {
                outputs.add(builder.prepareExpression(
                        analyzeValue(assigned, table.columns().get(index), expressions)));
                readIds.or(Expressions.getColumnIndexes(outputs.getLast()));
            }
        }
        QueryNodes.listNodes(builder.getNode()).forEach(node -> readIds.or(QueryNodes.getUsedIds(node)));
        if (readIds.intersects(QueryNodes.getOutputIds(scan.node()))) {
            context.readRelations.add(table);
        }
        return new Result(builder.getNode(), outputs, new Write(table, operation, !from.isEmpty()));
    }

    private ColumnDefinition resolveColumn(String name) {
        int index = table.findColumnIndex(name);
        if (index < 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist"
                            .formatted(name, table.name().name()));
        }
        return table.columns().get(index);
    }

    private Expression analyzeValue(SqlExpression value, ColumnDefinition column, ExpressionAnalyzer expressions) {
        if (value instanceof SqlExpression.DefaultValue) {
            return analyzeDefault(context, column);
        }
        return AnalysisContext.locateErrors(
                value.position(), () -> assignValue(expressions.analyzeExpression(value), column));
    }

    static Expression analyzeDefault(AnalysisContext context, ColumnDefinition column) {
        if (column.defaultSql() == null) {
            return new Constant(null, column.type());
        }
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(context, Scope.createRoot(List.of(), true));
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
