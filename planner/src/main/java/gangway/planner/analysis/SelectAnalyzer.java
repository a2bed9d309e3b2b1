package gangway.planner.analysis;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionKind;
import gangway.planner.algebra.Definition;
import gangway.planner.algebra.OrderKey;
import gangway.planner.algebra.QueryNode.Generate;
import gangway.planner.algebra.QueryNode.Window;
import gangway.planner.algebra.RankFilters;
import gangway.planner.algebra.WindowComputation;
import gangway.planner.syntax.QueryBody;
import gangway.planner.syntax.SortItem;
import gangway.planner.syntax.SqlExpression;
import gangway.planner.syntax.SqlExpression.ColumnName;
import gangway.planner.syntax.SqlExpression.Star;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Analyzes one {@code SELECT}, and builds its operators in the order in which SQL evaluates its clauses. */
final class SelectAnalyzer {
    private final AnalysisContext context;
    private final QueryBody.Select select;
    private final FromAnalyzer.Source source;
    private final Scope scope;
    private final ExpressionAnalyzer expressions;
    private final NodeBuilder builder;
    private final IdentityHashMap<SqlExpression, Expression> itemValues = new IdentityHashMap<>();

    private SelectAnalyzer(
            AnalysisContext context, QueryBody.Select select, FromAnalyzer.Source source, Scope outerScope) {
        this.context = context;
        this.select = select;
        this.source = source;
        this.scope = outerScope.createChild(source.namespace(), Clause.SELECT, select.windows());
        this.expressions = new ExpressionAnalyzer(context, scope);
        this.builder = new NodeBuilder(context, source.node());
    }

    /** Returns the unsorted rows, and the ordering that the caller must apply. */
    static QueryResult analyzeSelect(
            AnalysisContext context, QueryBody.Select select, List<SortItem> orderBy, Scope outerScope) {
        FromAnalyzer.Source source = new FromAnalyzer(context, outerScope).analyzeFromList(select.from());
        return new SelectAnalyzer(context, select, source, outerScope).analyzeClauses(orderBy);
    }

    private QueryResult analyzeClauses(List<SortItem> orderBy) {
        SelectList selectList = analyzeSelectList();
        builder.addFilter(createAnalyzer(Clause.WHERE).analyzeCondition("WHERE", select.where()));
        Expression having = createAnalyzer(Clause.HAVING).analyzeCondition("HAVING", select.having());
        List<OrderKey> ordering = selectList.resolveOrderBy(orderBy, expressions);
        List<Expression> distinctOn = select.distinctOn().stream()
                .map(item -> Literals.resolveUnknown(selectList.resolveItem("DISTINCT ON", item, expressions)))
                .toList();
        checkDistinctOrder(selectList, distinctOn, ordering);

        if (!select.groupBy().isEmpty()
                || select.having() != null
                || !scope.calls().aggregates.isEmpty()
                || !scope.calls().groupings.isEmpty()) {
            List<Set<Expression>> sets = new GroupingSets(key -> resolveGroupKey(key, selectList))
                    .expandClause(select.groupBy(), select.isGroupByDistinct());
            addSetReturningCalls(findSetReturningCalls(Iterables.concat(sets)));
            new AggregationBuilder(context, scope, builder, sets).addAggregation(source.ordering());
            if (select.having() != null) {
                builder.addFilter(having);
            }
        } else if (ordering.isEmpty()
                && !select.isDistinct()
                && scope.calls().windows.isEmpty()) {
            // PostgreSQL keeps the order of a sorted subquery or view, and queries rely on it.
            ordering = source.ordering();
        }
        scope.calls().windows.forEach(this::addWindow);
        addSetReturningCalls(Definition.fromMap(scope.calls().setReturningCalls));
        return addProjection(selectList.fields(), distinctOn, ordering);
    }

    private ExpressionAnalyzer createAnalyzer(Clause clause) {
        return new ExpressionAnalyzer(context, scope.withClause(clause));
    }

    private SelectList analyzeSelectList() {
        boolean isStatementResult = select.equals(context.resultBody);
        List<Field> fields = new ArrayList<>();
        for (QueryBody.SelectItem item : select.items()) {
            if (item.expression() instanceof Star star) {
                fields.addAll(AnalysisContext.locateErrors(star.position(), () -> expandStar(star)));
            } else {
                Expression value = isStatementResult
                        ? new CastAnalyzer(expressions).analyzeForOutput(item.expression())
                        : expressions.analyzeExpression(item.expression());
                // Equal expressions are computed once, but each random() of a select list has its own value.
                boolean isRepeated =
                        fields.stream().anyMatch(field -> field.value().equals(value));
                itemValues.put(item.expression(), value);
                fields.add(new Field(
                        context.columnNames.deriveName(item), isRepeated ? context.shareIfVolatile(value) : value));
            }
            SelectList.checkColumnCount(fields.size());
        }
        return new SelectList(fields);
    }

    private List<Field> expandStar(Star star) {
        if (!star.qualifier().isEmpty()) {
            return scope.resolveTable(star.qualifier()).fields();
        }
        if (select.from().isEmpty()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
        }
        return source.namespace().fields();
    }

    /** Unlike in {@code ORDER BY}, an input column takes precedence over a result column of the same name. */
    private Expression resolveGroupKey(SqlExpression item, SelectList selectList) {
        ExpressionAnalyzer analyzer = createAnalyzer(Clause.GROUP_BY);
        boolean isInputColumn = item instanceof ColumnName column
                && !Field.selectByName(
                                source.namespace().fields(), column.parts().getLast())
                        .isEmpty();
        Expression key = itemValues.get(item);
        if (key == null) {
            key = isInputColumn ? analyzer.analyzeExpression(item) : selectList.resolveItem("GROUP BY", item, analyzer);
        }
        scope.calls().rejectCalls(key, "GROUP BY", FunctionKind.AGGREGATE, FunctionKind.WINDOW);
        return Literals.resolveUnknown(key);
    }

    private void checkDistinctOrder(SelectList selectList, List<Expression> distinctOn, List<OrderKey> ordering) {
        List<Expression> sortValues =
                ordering.stream().map(OrderKey::expression).distinct().toList();
        if (select.isDistinct()
                && !Field.getValues(Field.mapValues(selectList.fields(), Literals::resolveUnknown))
                        .containsAll(sortValues)) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
        }
        if (!sortValues.stream().limit(Set.copyOf(distinctOn).size()).allMatch(distinctOn::contains)) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
    }

    private void addWindow(DeferredCalls.WindowOrder order, Map<WindowComputation, ColumnReference> calls) {
        List<Expression> partitionBy = builder.prepareExpressions(order.partitionBy());
        List<OrderKey> orderBy = OrderKey.mapExpressions(order.orderBy(), builder::prepareExpression);
        List<Definition<WindowComputation>> functions = new ArrayList<>();
        calls.forEach((call, column) -> functions.add(new Definition<>(
                column,
                new WindowComputation(
                        call.function(),
                        builder.prepareExpressions(call.arguments()),
                        builder.prepareExpression(call.filter()),
                        call.frame(),
                        call.type()))));
        builder.addOperator(input -> new Window(input, partitionBy, orderBy, functions));
    }

    /** Returns the set-returning calls on which {@code keys} depend. */
    private List<Definition<Expression>> findSetReturningCalls(Iterable<Expression> keys) {
        BitSet usedIds = new BitSet();
        keys.forEach(key -> usedIds.or(Expressions.getColumnIndexes(key)));
        List<Definition<Expression>> usedCalls = new ArrayList<>();
        // A call is registered after the calls in its arguments.
        for (Definition<Expression> call :
                Definition.fromMap(scope.calls().setReturningCalls).reversed()) {
            if (usedIds.get(call.column().index())) {
                usedCalls.add(call);
                usedIds.or(Expressions.getColumnIndexes(call.value()));
            }
        }
        return usedCalls;
    }

    /** Adds one operator for each nesting level of set-returning calls. */
    private void addSetReturningCalls(List<Definition<Expression>> deferredCalls) {
        deferredCalls.forEach(call -> scope.calls().setReturningCalls.remove(call.value()));
        List<Definition<Expression>> pending = new ArrayList<>(deferredCalls);
        while (!pending.isEmpty()) {
            Set<Expression> pendingColumns = Set.copyOf(Definition.getColumns(pending));
            List<Definition<Expression>> level = pending.stream()
                    .filter(call -> !Expressions.containsNode(call.value(), pendingColumns::contains))
                    .toList();
            pending.removeAll(level);
            List<Definition<Expression>> calls = Definition.mapValues(level, builder::prepareExpression);
            builder.addOperator(input -> new Generate(input, calls));
        }
    }

    private QueryResult addProjection(List<Field> selected, List<Expression> distinctOn, List<OrderKey> orderBy) {
        List<Field> typed = select.isDistinct() ? Field.mapValues(selected, Literals::resolveUnknown) : selected;
        UnaryOperator<Expression> columns = builder.computeColumns(ImmutableList.copyOf(
                Iterables.concat(Field.getValues(typed), distinctOn, Lists.transform(orderBy, OrderKey::expression))));
        List<OrderKey> ordering = OrderKey.mapExpressions(orderBy, columns);
        if (!distinctOn.isEmpty()) {
            builder.addOperator(input -> RankFilters.keepFirstRows(
                    context.allocator, input, distinctOn.stream().map(columns).toList(), ordering));
        }
        QueryResult result = new QueryResult(builder.getNode(), Field.mapValues(typed, columns), ordering);
        return select.isDistinct() ? result.groupByFields(context.allocator, List.of()) : result;
    }
}
