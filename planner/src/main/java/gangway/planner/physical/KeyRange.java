package gangway.planner.physical;

import gangway.columnar.ValueDomain;
import gangway.expression.AggregateFunction;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.plan.node.ColumnDomain;
import gangway.plan.node.JoinType;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Costs;
import gangway.planner.cost.Selectivity;
import gangway.planner.template.BoundScan;
import gangway.planner.template.ScanTemplate;
import gangway.sql.algebra.AggregateComputation;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The range of an id column in a filtered scan. Ids are usually assigned in order of time, so those of a period lie close together,
 * and their range restricts the other side of a join. Unlike the keys themselves, it is one row to broadcast. See
 * journal/key-transfer.md.
 *
 * @param columnIndex the index of the column in {@code scan}
 * @param values plans a second scan, of that column alone
 */
record KeyRange(BoundScan scan, int columnIndex, Supplier<Subplan> values) {
    /** A value that repeats more often refers to a dimension, and occurs in every period. */
    static final double MAX_ROWS_PER_ID = 8;
    /** Statistics do not tell whether ids follow the time. */
    private static final double CORRELATION_PROBABILITY = 0.5;

    private static final double SCAN_TASK_WORK = 300_000;

    /**
     * Returns {@code input}, without the rows whose {@code key} lies outside the range of {@code otherKey} if that is likely to pay off.
     *
     * @param laterWork what will be spent on all rows of {@code input}
     */
    static Subplan restrictInput(Subplan input, Expression key, Expression otherKey, double laterWork) {
        PlanContext context = input.context();
        KeyRange source = context.findKeyRange(otherKey);
        if (source == null
                || !input.locality().isPartitioned()
                || !(key instanceof ColumnReference)
                || !key.type().equals(otherKey.type())) {
            return input;
        }
        KeyRange own = context.findKeyRange(key);
        double remainingFraction = Math.max(
                source.estimateFraction(context) / (own == null ? 1 : own.estimateFraction(context)),
                Math.min(
                                source.scan.rowCount(),
                                context.estimateValues(otherKey).distinctCount())
                        / context.estimateGroups(List.of(key), input.rowCount()));
        double addedWork = source.scan.work()
                + 2 * Costs.STAGE_WORK
                + SCAN_TASK_WORK * Math.min(source.scan.shards().cardinality(), context.getWorkerCount());
        return CORRELATION_PROBABILITY * (1 - remainingFraction) * (input.work() + laterWork) > addedWork
                ? source.addSemiJoin(input, key)
                : input;
    }

    /** Returns the part of all ids that the range holds, if they follow the time. */
    private double estimateFraction(PlanContext context) {
        ScanTemplate template = scan.template();
        double fraction = 1;
        if (context.estimateStoredColumn(template, columnIndex).distinctCount() * MAX_ROWS_PER_ID
                < context.getRowCount(template.table().id())) {
            return fraction;
        }
        for (ColumnDomain domain : scan.domains()) {
            boolean isPeriod = switch (domain.column().type().kind()) {
                case DATE, TIMESTAMP, TIMESTAMPTZ -> !(domain.domain() instanceof ValueDomain.OnlyNull);
                case INTEGER, BIGINT -> domain.domain() instanceof ValueDomain.Range;
                default -> false;
            };
            if (isPeriod) {
                ColumnEstimate times = context.estimateStoredColumn(
                        template, template.columns().indexOf(domain.column()));
                fraction = Math.min(fraction, Selectivity.estimateDomain(times, domain.domain()));
            }
        }
        return fraction;
    }

    private Subplan addSemiJoin(Subplan input, Expression key) {
        Subplan ids = values.get();
        List<Measure> measures = Stream.of(AggregateFunction.MIN, AggregateFunction.MAX)
                .map(function -> Measure.fromCall(AggregateComputation.of(
                        function, key.type(), ids.columns().getFirst())))
                .toList();
        Subplan bounds = AggregatePlanner.aggregateRows(ids, new Aggregation(List.of(), measures))
                .broadcastRows();
        Expression condition = new Expression.And(List.of(
                new Comparison(
                        ComparisonOperator.GREATER_OR_EQUAL,
                        key,
                        bounds.columns().getFirst()),
                new Comparison(
                        ComparisonOperator.LESS_OR_EQUAL, key, bounds.columns().getLast())));
        return input.addFilteringJoin(JoinType.SEMI, bounds, List.of(), condition, input.rowCount(), 0);
    }
}
