package gangway.planner.physical;

import com.google.common.collect.Iterables;
import gangway.expression.Expression;
import gangway.planner.relational.ExpandRel;
import gangway.planner.relational.RexBridge;
import gangway.planner.rewrite.Predicates;
import gangway.planner.rewrite.Rels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalProject;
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
    static @Nullable Subplan planIfApplicable(RelPlanner planner, RelNode input, Aggregation aggregation) {
        if (input instanceof LogicalProject project
                && project.getInput() instanceof ExpandRel
                && Rels.isDeterministic(project)) {
            return planIfApplicable(
                    planner,
                    project.getInput(),
                    aggregation.substituteColumns(field ->
                            RexBridge.toExpression(project.getProjects().get(field))));
        }
        if (!(input instanceof ExpandRel expand) || !aggregation.isDecomposable()) {
            return null;
        }
        List<Aggregation> copies = expand.getProjections().stream()
                .map(projection -> aggregation.substituteColumns(projection::get))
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
                expand.getInput(), new Aggregation(allKeys, copies.getFirst().getStateMeasures()));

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
