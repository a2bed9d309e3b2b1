package gangway.planner.physical;

import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.planner.cost.Cardinality;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spreads {@code DISTINCT} aggregates over the workers by their arguments, so that few or skewed groups scale too. */
final class DistinctAggregatePlanner {
    private DistinctAggregatePlanner() {}

    /** Returns null if {@code aggregation} has no distinct measure, or if each group is best computed in one task. */
    static @Nullable Subplan planIfApplicable(Subplan input, Aggregation aggregation, double groupCount) {
        List<Measure> measures = aggregation.measures();
        List<List<Expression>> argumentLists = findDistinctArguments(aggregation);
        if (argumentLists.isEmpty()) {
            return null;
        }
        if (argumentLists.size() == 1
                && measures.stream()
                        .allMatch(measure -> measure.isDistinct()
                                && !measure.hasFilter()
                                && measure.orderBy().isEmpty())) {
            return removeDuplicatesFirst(input, aggregation);
        }
        if (input.locality().keepsGroupsTogether(aggregation.keys())
                || measures.stream()
                        .anyMatch(measure -> measure.getStateMeasures().isEmpty())) {
            return null;
        }
        return argumentLists.size() == 1
                ? mergeDisjointStates(input, aggregation, groupCount)
                : expandByArguments(input, aggregation, argumentLists, groupCount);
    }

    static List<List<Expression>> findDistinctArguments(Aggregation aggregation) {
        return aggregation.measures().stream()
                .filter(Measure::isDistinct)
                .map(Measure::arguments)
                .distinct()
                .toList();
    }

    private static Subplan removeDuplicatesFirst(Subplan input, Aggregation aggregation) {
        Subplan distinctRows =
                AggregatePlanner.aggregateRows(input, new Aggregation(aggregation.getInputs(), List.of()));
        List<Measure> measures =
                aggregation.measures().stream().map(Measure::withoutDistinct).toList();
        return AggregatePlanner.aggregateRows(distinctRows, new Aggregation(aggregation.keys(), measures));
    }

    /** Puts each distinct value of a group into one task. The tasks' states then merge like those of a partial step. */
    private static Subplan mergeDisjointStates(Subplan input, Aggregation aggregation, double groupCount) {
        List<Expression> partitionKeys = Stream.concat(
                        aggregation.keys().stream(),
                        findDistinctArguments(aggregation).stream().flatMap(List::stream))
                .distinct()
                .toList();
        Subplan partitioned = input.colocateGroups(partitionKeys);

        double stateCount = Cardinality.estimatePartialGroups(
                groupCount, input.rowCount(), partitioned.locality().taskCount());
        Subplan states = new Aggregation(aggregation.keys(), aggregation.getStateMeasures())
                .addStep(partitioned, Aggregate.Step.SINGLE, stateCount);
        return AggregatePlanner.mergeStates(states, aggregation, groupCount);
    }

    /**
     * Copies each row once for each list of distinct arguments, with the other lists set to NULL. A filter restricts each
     * measure to its copy, and the plain measures use the first copy.
     */
    private static Subplan expandByArguments(
            Subplan input, Aggregation aggregation, List<List<Expression>> argumentLists, double groupCount) {
        int copyCount = argumentLists.size();
        Set<List<Expression>> valuesByColumn = new LinkedHashSet<>();
        aggregation.keys().forEach(key -> valuesByColumn.add(Collections.nCopies(copyCount, key)));
        List<List<List<Expression>>> inputsByMeasure = new ArrayList<>();
        for (Measure measure : aggregation.measures()) {
            int copyIndex = measure.isDistinct() ? argumentLists.indexOf(measure.arguments()) : 0;
            inputsByMeasure.add(Stream.concat(Stream.of(measure.filter()), measure.arguments().stream())
                    .map(value -> placeInCopy(value, copyIndex, copyCount))
                    .toList());
            valuesByColumn.addAll(inputsByMeasure.getLast());
        }
        List<List<Expression>> layout = List.copyOf(valuesByColumn);
        Subplan expanded = input.addExpansion(layout);

        List<Measure> measures = new ArrayList<>();
        for (Measure measure : aggregation.measures()) {
            List<ColumnReference> columns = inputsByMeasure.get(measures.size()).stream()
                    .map(values -> expanded.columns().get(layout.indexOf(values)))
                    .toList();
            measures.add(measure.withInputs(columns.subList(1, columns.size()), columns.getFirst()));
        }
        return mergeDisjointStates(expanded, new Aggregation(aggregation.keys(), measures), groupCount);
    }

    private static List<Expression> placeInCopy(Expression value, int copyIndex, int copyCount) {
        List<Expression> values = new ArrayList<>(Collections.nCopies(copyCount, new Constant(null, value.type())));
        values.set(copyIndex, value);
        return values;
    }
}
