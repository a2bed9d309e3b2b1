package gangway.planner.physical;

import com.google.common.collect.Iterables;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.node.PlanNode;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes grouping sets from one aggregation by all of their keys, so that the groups are copied for each set, and not
 * the input rows.
 */
final class GroupingSetPlanner {
    /** With this many values for each group and task, exchanging the states again costs less than copying the values. */
    private static final double MIN_VALUES_PER_GROUP = 4;

    private GroupingSetPlanner() {}

    /**
     * Plans an aggregation over the fields of {@code input}. Returns null unless {@code input} is an expansion, and each
     * measure has a partial step and the same inputs in all copies.
     */
    static @Nullable Subplan planIfApplicable(RelPlanner planner, QueryNode input, Aggregation aggregation) {
        if (!(input instanceof QueryNode.Expand expand)
                || !aggregation.hasPartialStep()
                || QueryNodes.isVolatile(expand)) {
            return null;
        }
        List<Aggregation> copies = expand.rows().stream()
                .map(row -> aggregation.substituteColumns(QueryNodes.mapColumns(expand.columns(), row)))
                .toList();
        List<Expression> allKeys = copies.stream()
                .flatMap(copy -> copy.keys().stream())
                .filter(key -> !Predicates.isInvariant(key))
                .distinct()
                .toList();
        List<Measure> measures = copies.getFirst().measures();
        if (allKeys.isEmpty()
                || copies.stream().anyMatch(copy -> !copy.measures().equals(measures))) {
            return null;
        }
        Aggregation finest = new Aggregation(allKeys, measures);
        if (measures.stream()
                .allMatch(measure ->
                        measure.isDecomposable() && !measure.getStateMeasures().isEmpty())) {
            // As an ordinary aggregation, the first one can move below joins.
            Subplan groups =
                    planner.planAggregation(expand.input(), new Aggregation(allKeys, finest.getStateMeasures()));
            double stateCount = 0;
            for (Aggregation copy : copies) {
                List<ColumnReference> keys = copy.keys().stream()
                        .filter(allKeys::contains)
                        .map(key -> groups.columns().get(allKeys.indexOf(key)))
                        .toList();
                stateCount += groups.locality()
                        .estimatePartialGroups(
                                keys, groups.context().estimateGroups(keys, groups.rowCount()), groups.rowCount());
            }

            return AggregatePlanner.mergeRepeatedStates(expandStates(groups, allKeys, copies), aggregation, stateCount);
        }
        Subplan rows = planner.planExpressions(expand.input(), finest.getInputs());
        return mergePartialStep(
                rows,
                finest.withInputs(rows.columns()),
                states -> expandStates(states, allKeys, copies),
                aggregation.keys().size());
    }

    /** Plans a partial step by all keys, whose rows {@code expander} copies for each set. Values are exchanged only once, if possible. */
    private static Subplan mergePartialStep(
            Subplan rows, Aggregation finest, UnaryOperator<Subplan> expander, int keyCount) {
        Subplan states = finest.addStep(rows, PlanNode.Aggregate.Step.PARTIAL, finest.estimatePartialRows(rows));
        boolean isDisjoint = false;
        if (rows.locality().isPartitioned() && DistinctAggregatePlanner.canDivideValues(finest)) {
            isDisjoint = DistinctAggregatePlanner.areValuesDisjoint(rows, List.of(), finest);
            double finestGroupCount = rows.context().estimateGroups(finest.keys(), rows.rowCount());
            if (!isDisjoint
                    && (DistinctAggregatePlanner.hasFewGroups(finestGroupCount)
                            || finestGroupCount * rows.locality().taskCount() * MIN_VALUES_PER_GROUP
                                    < states.rowCount())
                    && !AggregatePlanner.fitsOneTask(states, finest, finestGroupCount)) {
                states = states.repartitionRows(finest.getValueColumns(states));
                isDisjoint = true;
            }
        }
        Subplan expanded = expander.apply(states);
        Aggregation merge = new Aggregation(List.copyOf(expanded.columns().subList(0, keyCount)), finest.measures());
        return isDisjoint
                ? DistinctAggregatePlanner.mergeDisjointValues(
                        expanded, merge, rows.context().estimateGroups(merge.keys(), expanded.rowCount()))
                : AggregatePlanner.mergeRepeatedStates(expanded, merge);
    }

    /** Copies {@code groups}, whose leading columns are {@code allKeys}, with the keys of each of {@code copies}. */
    private static Subplan expandStates(Subplan groups, List<Expression> allKeys, List<Aggregation> copies) {

        List<List<Expression>> valuesByColumn = new ArrayList<>();
        for (int keyIndex = 0; keyIndex < copies.getFirst().keys().size(); keyIndex++) {
            List<Expression> values = new ArrayList<>();
            for (Aggregation copy : copies) {
                Expression key = copy.keys().get(keyIndex);
                values.add(allKeys.contains(key) ? groups.columns().get(allKeys.indexOf(key)) : key);
            }
            valuesByColumn.add(values);
        }
        for (Expression state : Iterables.skip(groups.columns(), allKeys.size())) {
            valuesByColumn.add(Collections.nCopies(copies.size(), state));
        }
        return groups.addExpansion(valuesByColumn);
    }
}
