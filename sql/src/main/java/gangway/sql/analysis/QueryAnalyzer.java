package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.TypeCoercion;
import gangway.sql.bound.BoundTrees;
import gangway.sql.bound.QueryTree;
import gangway.sql.syntax.Query;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.SortItem;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlText;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a query: its {@code WITH} items, its body, its order and its row limits. */
final class QueryAnalyzer {
    private final AnalysisContext context;

    QueryAnalyzer(AnalysisContext context) {
        this.context = context;
    }

    /** Like {@link #analyzeQuery}, but an untyped literal of the result becomes text. */
    AnalyzedQuery analyzeTypedQuery(Query query, Scope outerScope) {
        return analyzeQuery(query, outerScope).resolveUnknownFields();
    }

    AnalyzedQuery analyzeQuery(Query query, Scope outerScope) {
        WithClause with = new WithClause(context, query.commonTables(), outerScope);
        AnalyzedQuery body = analyzeBody(query.body(), query.orderBy(), with.getScope());
        return new AnalyzedQuery(with.wrapQuery(addLimit(body.query(), query, with.getScope())), body.fields());
    }

    AnalyzedQuery analyzeBody(QueryBody body, List<SortItem> orderBy, Scope scope) {
        return context.limits.countQuery(() -> switch (body) {
            case QueryBody.Select select -> SelectAnalyzer.analyzeSelect(context, select, orderBy, scope);
            case Query query -> addOrder(analyzeQuery(query, scope), orderBy, scope);
            case QueryBody.ValuesList values -> addOrder(analyzeValues(values, scope), orderBy, scope);
            case QueryBody.SetOperation operation ->
                addOrder(new SetOperationAnalyzer(context).analyzeOperation(operation, scope), orderBy, scope);
        });
    }

    /** Binds an {@code ORDER BY} that can refer only to result columns, as a block that selects all of them. */
    private AnalyzedQuery addOrder(AnalyzedQuery body, List<SortItem> orderBy, Scope outerScope) {
        if (orderBy.isEmpty()) {
            return body;
        }
        Scope scope = outerScope.createBlock(Clause.ORDER_BY);
        Source source = new FromAnalyzer(context, scope).readQuery(body.resolveUnknownFields(), null);
        List<Field> fields = source.namespace().fields();
        TargetList targets = new TargetList(context, scope.createChild(source.namespace(), Clause.ORDER_BY), fields);
        List<QueryTree.SortKey> keys = targets.resolveOrderBy(orderBy, TargetList.SortMode.ANY_VALUE);
        return AnalyzedQuery.of(
                new QueryTree.Select(
                        scope.block().level,
                        source.item(),
                        Constant.TRUE,
                        null,
                        Constant.TRUE,
                        Constant.TRUE,
                        List.of(),
                        targets.getValues(),
                        fields.size(),
                        keys,
                        false,
                        List.of()),
                fields);
    }

    private QueryTree addLimit(QueryTree body, Query query, Scope scope) {
        if (query.offset() == null && query.limit() == null) {
            return body;
        }
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(context, scope.createBlock(Clause.LIMIT));
        Expression offset = query.offset() == null ? null : expressions.analyzeExpression(query.offset());
        Expression limit = switch (query.limit()) {
            case null -> null;
            // A literal limit stays a constant, because it decides between plans.
            case SqlExpression.Literal literal -> Literals.convertLiteral(literal);
            case SqlExpression other -> expressions.analyzeExpression(other);
        };
        if (query.hasTies()
                && Stream.of(offset, limit).anyMatch(count -> count != null && BoundTrees.readsRows(count))) {
            throw SqlException.createUnsupported("a column or subquery in the row counts of WITH TIES");
        }
        return new QueryTree.Limit(
                body, coerceRowCount("OFFSET", offset), coerceRowCount("LIMIT", limit), query.hasTies());
    }

    private @Nullable Expression coerceRowCount(String clause, @Nullable Expression rowCount) {
        if (rowCount == null) {
            return null;
        }
        if (BoundTrees.readsRows(rowCount)) {
            return FunctionRegistry.resolveFunction(
                    "assert_row_count",
                    List.of(
                            TypeCoercion.coerce(rowCount, DataType.BIGINT, CoercionContext.ASSIGNMENT),
                            new Constant(clause, DataType.TEXT)));
        }
        if (rowCount instanceof Constant(Long value, DataType type) && type.equals(DataType.INTEGER)) {
            return new Constant(value, DataType.BIGINT);
        }
        return context.recordCoercions(ExpressionAnalyzer.coerceConstantArgument(clause, rowCount, DataType.BIGINT));
    }

    private AnalyzedQuery analyzeValues(QueryBody.ValuesList values, Scope scope) {
        checkRowLengths(values);
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(context, scope.createBlock(Clause.VALUES));
        return createRows(SetOperationAnalyzer.coerceToCommonTypes(
                "VALUES",
                values.rows().stream().map(expressions::analyzeExpressions).toList()));
    }

    static void checkRowLengths(QueryBody.ValuesList values) {
        for (List<SqlExpression> row : values.rows()) {
            TargetList.checkColumnCount(row.size());
            if (row.size() != values.rows().getFirst().size()) {
                throw SqlText.createError(
                        SqlState.SYNTAX_ERROR,
                        "VALUES lists must all be the same length",
                        row.getFirst().position());
            }
        }
    }

    /** Returns a query with the given rows, whose columns have equal types. */
    AnalyzedQuery createRows(List<List<Expression>> rows) {
        rows.forEach(row -> row.forEach(context::recordCoercions));
        List<Expression> firstRow = rows.getFirst();
        return AnalyzedQuery.of(
                new QueryTree.ValuesList(rows),
                IntStream.range(0, firstRow.size())
                        .mapToObj(index -> new Field("column" + (index + 1), firstRow.get(index)))
                        .toList());
    }
}
