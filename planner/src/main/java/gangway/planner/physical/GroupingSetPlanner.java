package gangway.planner.physical;

import com.google.common.collect.Iterables;
import gangway.expression.Expression;
import gangway.planner.algebra.QueryNode;
import gangway.planner.algebra.QueryNodes;
import gangway.planner.rewrite.Predicates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes grouping sets from one aggregation by all of their keys, so that the groups are copied for each set, and not
 * the input rows.
 */
final class GroupingSetPlanner {
    private GroupingSetPlanner() {}

    /**
     * Plans an aggregation over the fields of {@code input}. Returns null unless {@code input} is an expansion, and each
     * measure has a mergeable state and the same inputs in all copies.
     */
    static @Nullable Subplan planIfApplicable(RelPlanner planner, QueryNode input, Aggregation aggregation) {
        if (!(input instanceof QueryNode.Expand expand) || !aggregation.isDecomposable()) {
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
                || copies.stream().anyMatch(copy -> !copy.measures().equals(measures))
                || measures.stream()
                        .anyMatch(measure -> measure.getStateMeasures().isEmpty())) {
            return null;
        }
        Subplan groups = planner.planAggregation(
                expand.input(), new Aggregation(allKeys, copies.getFirst().getStateMeasures()));

        List<List<Expression>> valuesByColumn = new ArrayList<>();
        for (int keyIndex = 0; keyIndex < aggregation.keys().size(); keyIndex++) {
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
        return AggregatePlanner.mergeRepeatedStates(groups.addExpansion(valuesByColumn), aggregation);
    }
}
