package gangway.sql.bound;

import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.sql.syntax.QueryBody.SetOperator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query of the bound tree. A result column that is an untyped literal is {@code text}, unless the consumer of the query has the
 * literal itself in place of a {@link BoundExpression.ResultColumn}.
 */
public sealed interface QueryTree {
    /**
     * A query block. A write is a block whose results are the rows to write.
     *
     * @param having is TRUE if the block has none
     * @param qualify filters the rows after the windows, and is TRUE if the block has none
     * @param windowKeys the volatile keys of the windows, which are computed once, after the grouping
     * @param targets the {@code resultCount} result columns, followed by the other values that {@code orderBy} and {@code distinctOn} need
     * @param distinctOn indexes of {@code targets}
     */
    record Select(
            int level,
            BoundItem from,
            Expression where,
            @Nullable Grouping grouping,
            Expression having,
            Expression qualify,
            List<Expression> windowKeys,
            List<Expression> targets,
            int resultCount,
            List<SortKey> orderBy,
            boolean isDistinct,
            List<Integer> distinctOn)
            implements QueryTree {
        /** Returns a block that only filters and projects. */
        public static Select of(int level, BoundItem from, Expression where, List<Expression> results) {
            return new Select(
                    level,
                    from,
                    where,
                    null,
                    Constant.TRUE,
                    Constant.TRUE,
                    List.of(),
                    results,
                    results.size(),
                    List.of(),
                    false,
                    List.of());
        }

        public Select withWhere(Expression newWhere) {
            return new Select(
                    level,
                    from,
                    newWhere,
                    grouping,
                    having,
                    qualify,
                    windowKeys,
                    targets,
                    resultCount,
                    orderBy,
                    isDistinct,
                    distinctOn);
        }
    }

    /** The grouping of a block, whose later clauses read no input column outside an aggregate. {@code sets} has indexes of {@code keys}. */
    record Grouping(List<Expression> keys, List<Set<Integer>> sets) {}

    /** Sorts by the element of {@link Select#targets} at {@code targetIndex}. */
    record SortKey(int targetIndex, boolean isDescending, boolean isNullsFirst) {}

    /** {@code VALUES}. The rows have equal types. Those with subqueries keep their order only if {@code isOrdered}. */
    record ValuesList(List<List<Expression>> rows, boolean isOrdered) implements QueryTree {
        public ValuesList(List<List<Expression>> rows) {
            this(rows, false);
        }
    }

    /** A query, and the values that its consumer computes from its {@link BoundExpression.ResultColumn}s. */
    record Input(QueryTree query, List<Expression> values) {}

    /** A set operation. The values of all {@code inputs} have equal types. */
    record SetOperation(SetOperator operator, boolean isAll, List<Input> inputs) implements QueryTree {}

    /** The union in a {@code WITH} item that {@code step} reads through a {@link BoundItem.WorkTableScan} with this {@code level} and {@code tableIndex}. */
    record Recursion(int level, int tableIndex, Input initial, Input step, boolean isDistinct) implements QueryTree {}

    /** A {@code WITH} clause, which counts as a block. */
    record With(int level, List<CommonTable> tables, QueryTree body) implements QueryTree {}

    record CommonTable(String name, QueryTree query) {}

    /** Skips and limits the rows of {@code query}, in its order. The row counts are of type {@code bigint}. */
    record Limit(
            QueryTree query,
            @Nullable Expression offset,
            @Nullable Expression limit,
            boolean hasTies) implements QueryTree {}
}
