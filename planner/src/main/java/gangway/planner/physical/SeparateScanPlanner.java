package gangway.planner.physical;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.algebra.QueryNode;
import gangway.planner.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans the {@code DISTINCT} aggregates of one table with one scan for each argument, and merges the scans' groups. A
 * columnar scan is cheap, and each can then remove its duplicates before the exchange.
 */
final class SeparateScanPlanner {
    private static final int MAX_SCAN_COUNT = 6;

    private SeparateScanPlanner() {}

    /** Plans an aggregation over the fields of {@code input}, or returns null unless it has several distinct arguments. */
    static @Nullable Subplan planIfApplicable(RelPlanner planner, QueryNode input, Aggregation aggregation) {
        if (DistinctAggregatePlanner.findDistinctArguments(aggregation).size() < 2
                || !isTableRead(input)
                || aggregation.measures().stream()
                        .anyMatch(measure -> measure.getStateMeasures().isEmpty())) {
            return null;
        }
        List<Measure> states = aggregation.getStateMeasures();
        Collection<List<Measure>> statesByScan = states.stream()
                .collect(groupingBy(
                        state -> state.isDistinct() ? state.arguments() : List.of(), LinkedHashMap::new, toList()))
                .values();
        if (statesByScan.size() > MAX_SCAN_COUNT) {
            return null;
        }
        int keyCount = aggregation.keys().size();
        List<Subplan> branches = new ArrayList<>();
        for (List<Measure> scanStates : statesByScan) {
            Subplan groups = planner.planAggregation(input, new Aggregation(aggregation.keys(), scanStates));
            List<Expression> columns = new ArrayList<>(groups.columns().subList(0, keyCount));
            for (Measure state : states) {
                int index = scanStates.indexOf(state);
                columns.add(
                        index < 0 ? createEmptyState(state) : groups.columns().get(keyCount + index));
            }
            branches.add(groups.addProjection(columns));
        }
        return AggregatePlanner.mergeRepeatedStates(UnionPlanner.planUnion(branches), aggregation);
    }

    private static Expression createEmptyState(Measure state) {
        return new Constant(state.function() == AggregateFunction.COUNT ? 0L : null, state.type());
    }

    /** Returns whether {@code node} filters and projects one stored table, with the same result each time. */
    private static boolean isTableRead(QueryNode node) {
        return switch (node) {
            case QueryNode.Scan scan -> scan.table() instanceof TableDefinition;
            case QueryNode.Filter _, QueryNode.Extend _ ->
                QueryNodes.isDeterministic(node)
                        && isTableRead(QueryNodes.getInputs(node).getFirst());
            default -> false;
        };
    }
}
