package gangway.planner.algebra;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.AggregateFunction;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.planner.algebra.QueryNode.Aggregate;
import gangway.planner.algebra.QueryNode.Extend;
import gangway.planner.algebra.QueryNode.Filter;
import gangway.planner.algebra.QueryNode.Join;
import gangway.planner.algebra.QueryNode.Mark;
import gangway.planner.algebra.QueryNode.Sort;
import gangway.planner.algebra.Subquery.AnyRow;
import gangway.planner.algebra.Subquery.SingleRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the join that evaluates each kind of subquery. */
public final class SubqueryJoins {
    private static final Constant UNKNOWN = new Constant(null, DataType.BOOLEAN);

    private final ColumnAllocator allocator;
    private final DependentJoins joins;

    public SubqueryJoins(ColumnAllocator allocator) {
        this.allocator = allocator;
        this.joins = new DependentJoins(allocator);
    }

    /** Adds the result columns of {@code subquery} to each row of {@code outer}. */
    public QueryNode attachSubquery(QueryNode outer, Subquery subquery) {
        return switch (subquery) {
            case SingleRow(QueryNode query) -> joins.joinLateral(outer, query);
            case Subquery.SharedValue shared -> new Extend(outer, List.of(shared.definition()));
            case AnyRow any ->
                attachDisjunction(outer, prepareQuery(any.query(), any.test()), any.test(), any.result());
        };
    }

    /** Keeps the rows of {@code outer} for which the result of {@code subquery} is {@code expectedResult}. */
    public QueryNode filterBySubquery(QueryNode outer, AnyRow subquery, boolean expectedResult) {
        Expression test = subquery.test();
        // NOT IN needs the null-aware mark, and an inequality is cheaper against the extreme values.
        if (test instanceof Comparison comparison
                && (!expectedResult || comparison.operator() != ComparisonOperator.EQUAL)) {
            return new Filter(
                    attachSubquery(outer, subquery), expectedResult ? subquery.result() : new Not(subquery.result()));
        }
        QueryNode query = prepareQuery(subquery.query(), test);
        if (expectedResult) {
            return joins.createJoin(Join.Kind.SEMI, outer, query, test);
        }
        Expression isNotFalse =
                test.equals(Constant.TRUE) ? test : new Coalesce(List.of(test, Constant.TRUE), DataType.BOOLEAN);
        return joins.createJoin(Join.Kind.ANTI, outer, query, isNotFalse);
    }

    /** Ends an uncorrelated {@code query} after {@code rowCount} rows, because it may be unbounded. */
    public static QueryNode limitIfUncorrelated(QueryNode query, long rowCount) {
        return QueryNodes.getFreeIds(query).isEmpty() && !DependentJoins.hasOneRow(query)
                ? new Sort(query, List.of(), null, new Constant(rowCount, DataType.BIGINT))
                : query;
    }

    private static QueryNode prepareQuery(QueryNode query, Expression test) {
        QueryNode simplified = simplifyQuery(query, test);
        return test.equals(Constant.TRUE) ? limitIfUncorrelated(simplified, 1) : simplified;
    }

    /** Removes the top operators that cannot change whether a row satisfies {@code test}. */
    private static QueryNode simplifyQuery(QueryNode query, Expression test) {
        BitSet usedIds = Expressions.getColumnIndexes(test);
        return switch (query) {
            case Extend extend
            when extend.definitions().stream()
                    .noneMatch(definition -> usedIds.get(definition.column().index())) ->
                simplifyQuery(extend.input(), test);
            case Sort sort
            when !sort.isLimited() || (test.equals(Constant.TRUE) && keepsFirstRow(sort)) ->
                simplifyQuery(sort.input(), test);
            default -> query;
        };
    }

    private static boolean keepsFirstRow(Sort sort) {
        return sort.offset() == null && sort.limit() instanceof Constant(Long rowCount, DataType _) && rowCount > 0;
    }

    private QueryNode attachDisjunction(QueryNode outer, QueryNode query, Expression test, ColumnReference result) {
        if (test.equals(Constant.TRUE)) {
            return joins.createMark(new Mark(outer, query, test, null, result));
        }
        if (test instanceof Comparison comparison) {
            return comparison.operator() == ComparisonOperator.EQUAL
                    ? joins.createMark(new Mark(outer, query, Constant.TRUE, test, result))
                    : joins.joinLateral(outer, compareWithExtremes(query, comparison, result));
        }
        if (!Repeatability.isRepeatable(query) && DependentJoins.isDependent(outer, query)) {
            return joins.joinLateral(outer, aggregateDisjunction(query, test, result));
        }
        ColumnReference hasTrue = allocator.createColumn(DataType.BOOLEAN);
        ColumnReference hasUnknown = allocator.createColumn(DataType.BOOLEAN);
        QueryNode repeatable = Repeatability.makeRepeatable(allocator, query);
        QueryNode marked = joins.createMark(new Mark(outer, repeatable, test, null, hasTrue));
        marked = joins.createMark(new Mark(marked, repeatable, new IsNull(test), null, hasUnknown));
        return defineDisjunction(marked, result, hasTrue, hasUnknown);
    }

    /** Computes the disjunction of {@code test} in one pass over {@code query}. */
    private QueryNode aggregateDisjunction(QueryNode query, Expression test, ColumnReference result) {
        List<Definition<AggregateComputation>> flags = Stream.of(test, new IsNull(test))
                .map(value -> allocator.defineAggregate(
                        AggregateComputation.of(AggregateFunction.BOOL_OR, DataType.BOOLEAN, value)))
                .toList();
        List<Expression> values =
                Lists.transform(flags, flag -> new Coalesce(List.of(flag.column(), Constant.FALSE), DataType.BOOLEAN));
        return defineDisjunction(new Aggregate(query, List.of(), flags), result, values.getFirst(), values.getLast());
    }

    private static QueryNode defineDisjunction(
            QueryNode input, ColumnReference result, Expression hasTrue, Expression hasUnknown) {
        return new Extend(
                input,
                List.of(new Definition<>(result, new Or(List.of(hasTrue, new And(List.of(hasUnknown, UNKNOWN)))))));
    }

    /** Uses the fact that {@code x < ANY (values)} is true exactly if {@code x < max(values)}, and its analogues. */
    private QueryNode compareWithExtremes(QueryNode query, Comparison test, ColumnReference result) {
        List<AggregateFunction> functions = switch (test.operator()) {
            case LESS, LESS_OR_EQUAL -> List.of(AggregateFunction.MAX);
            case GREATER, GREATER_OR_EQUAL -> List.of(AggregateFunction.MIN);
            default -> List.of(AggregateFunction.MIN, AggregateFunction.MAX);
        };
        Definition<AggregateComputation> rowCount = allocator.defineAggregate(AggregateComputation.ofCount());
        Definition<AggregateComputation> valueCount =
                allocator.defineAggregate(AggregateComputation.ofCount(test.right()));
        List<Definition<AggregateComputation>> aggregates = new ArrayList<>(List.of(rowCount, valueCount));
        List<Expression> disjuncts = new ArrayList<>();
        for (AggregateFunction function : functions) {
            aggregates.add(allocator.defineAggregate(
                    AggregateComputation.of(function, test.right().type(), test.right())));
            disjuncts.add(new Comparison(
                    test.operator(), test.left(), aggregates.getLast().column()));
        }
        disjuncts.add(new And(
                List.of(new Comparison(ComparisonOperator.GREATER, rowCount.column(), valueCount.column()), UNKNOWN)));
        Expression hasRows =
                new Comparison(ComparisonOperator.GREATER, rowCount.column(), new Constant(0L, DataType.BIGINT));
        return new Extend(
                new Aggregate(query, List.of(), aggregates),
                List.of(new Definition<>(result, new And(List.of(hasRows, new Or(disjuncts))))));
    }
}
