package gangway.sql.algebra;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.expression.WindowFunction;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.node.WindowFrame;
import gangway.sql.algebra.QueryNode.Filter;
import gangway.sql.algebra.QueryNode.Sort;
import gangway.sql.algebra.QueryNode.Window;
import java.util.List;

/** Expresses row limits that a plain limit cannot as filters on a ranking function. */
public final class RankFilters {
    private static final Constant ZERO = new Constant(0L, DataType.BIGINT);

    private RankFilters() {}

    /** Keeps the first row of each partition: {@code DISTINCT ON}. */
    public static QueryNode keepFirstRows(
            ColumnAllocator allocator, QueryNode input, List<Expression> partitionBy, List<OrderKey> orderBy) {
        ColumnReference rank = allocator.createColumn(DataType.BIGINT);
        return new Filter(numberRows(input, partitionBy, orderBy, rank), createFirstRowTest(rank));
    }

    public static QueryNode numberRows(
            QueryNode input, List<Expression> partitionBy, List<OrderKey> orderBy, ColumnReference rowNumber) {
        return new Window(input, partitionBy, orderBy, defineRank(rowNumber, WindowFunction.ROW_NUMBER));
    }

    static Expression createFirstRowTest(ColumnReference rowNumber) {
        return new Comparison(ComparisonOperator.EQUAL, rowNumber, new Constant(1L, DataType.BIGINT));
    }

    /** Applies {@code sort}, and also keeps the rows that tie with its last: {@code FETCH ... WITH TIES}. */
    public static QueryNode applyLimitWithTies(ColumnAllocator allocator, Sort sort) {
        ColumnReference rank = allocator.createColumn(DataType.BIGINT);
        Expression hasRows = new Comparison(ComparisonOperator.GREATER, requireNonNull(sort.limit()), ZERO);
        QueryNode ranked = new Window(sort.input(), List.of(), sort.keys(), defineRank(rank, WindowFunction.RANK));
        return new Sort(
                QueryNodes.addFilter(ranked, List.of(hasRows, createLimitTest(rank, sort))),
                sort.keys(),
                sort.offset(),
                null);
    }

    /** Returns the rows of {@code sort} in a form that can be partitioned. */
    public static Filter convertLimit(ColumnAllocator allocator, Sort sort) {
        ColumnReference rank = allocator.createColumn(DataType.BIGINT);
        return new Filter(
                numberRows(sort.input(), List.of(), sort.keys(), rank),
                Expressions.combineConjuncts(List.of(
                        createLimitTest(rank, sort),
                        new Comparison(ComparisonOperator.GREATER, subtractOffset(rank, sort), ZERO))));
    }

    private static Expression createLimitTest(ColumnReference rank, Sort sort) {
        if (sort.limit() == null) {
            return Constant.TRUE;
        }
        return new Or(List.of(
                new IsNull(sort.limit()),
                new Comparison(ComparisonOperator.LESS_OR_EQUAL, subtractOffset(rank, sort), sort.limit())));
    }

    private static Expression subtractOffset(ColumnReference rank, Sort sort) {
        return sort.offset() == null
                ? rank
                : FunctionRegistry.resolveOperator(
                        "-", rank, new Coalesce(List.of(sort.offset(), ZERO), DataType.BIGINT));
    }

    private static List<Definition<WindowComputation>> defineRank(ColumnReference rank, WindowFunction function) {
        return List.of(new Definition<>(
                rank, new WindowComputation(function, List.of(), Constant.TRUE, WindowFrame.DEFAULT, DataType.BIGINT)));
    }
}
