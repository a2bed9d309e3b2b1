package gangway.planner.physical;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PartialLayout;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.planner.cost.Costs;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A grouping with its measures. Its output is the keys, followed by the results or states of the measures. */
record Aggregation(List<Expression> keys, List<Measure> measures) {
    boolean isDecomposable() {
        return measures.stream().allMatch(Measure::isDecomposable);
    }

    boolean hasPartialStep() {
        return toCalls().stream().allMatch(AggregateCall::hasPartialStep);
    }

    /** Returns the different argument lists whose values a partial step collects. */
    List<List<Expression>> getCollectedArguments() {
        return measures.stream()
                .filter(measure -> !measure.isDecomposable())
                .map(measure ->
                        measure.function().isOrderedSet() ? measure.arguments().subList(0, 1) : measure.arguments())
                .distinct()
                .toList();
    }

    Aggregation withoutDistinct() {
        return new Aggregation(
                keys, measures.stream().map(Measure::withoutDistinct).toList());
    }

    /** Estimates the output of a partial step in all tasks of {@code input}. */
    double estimatePartialRows(Subplan input) {
        return Stream.concat(Stream.of(List.<Expression>of()), getCollectedArguments().stream())
                .map(arguments -> Lists.newArrayList(Iterables.concat(keys, arguments)))
                .mapToDouble(groupKeys -> input.locality()
                        .estimatePartialGroups(
                                groupKeys,
                                input.context().estimateGroups(groupKeys, input.rowCount()),
                                input.rowCount()))
                .sum();
    }

    /** Returns the columns of {@code states}, which has the layout of a partial step, that hold collected values. */
    List<ColumnReference> getValueColumns(Subplan states) {
        return PartialLayout.of(Lists.transform(keys, Expression::type), toCalls()).getValueColumns().stream()
                .map(states.columns()::get)
                .toList();
    }

    /** Returns measures whose results are the states of all measures, in order. */
    List<Measure> getStateMeasures() {
        return measures.stream()
                .flatMap(measure -> measure.getStateMeasures().stream())
                .toList();
    }

    List<Expression> getCallInputs() {
        return measures.stream().flatMap(Measure::streamInputs).distinct().toList();
    }

    /** Returns the keys and the inputs of the measures, without duplicates. */
    List<Expression> getInputs() {
        return Stream.concat(keys.stream(), getCallInputs().stream()).distinct().toList();
    }

    /** Returns this aggregation over {@code columns}, which hold the values of {@link #getInputs}. */
    Aggregation withInputs(List<? extends Expression> columns) {
        List<Expression> inputs = getInputs();
        return mapInputs(input -> columns.get(inputs.indexOf(input)));
    }

    Aggregation substituteColumns(Map<ColumnReference, Expression> replacements) {
        return mapInputs(input -> QueryNodes.substituteColumns(input, replacements));
    }

    Aggregation mapInputs(UnaryOperator<Expression> mapper) {
        return new Aggregation(
                keys.stream().map(mapper).toList(),
                measures.stream().map(measure -> measure.mapInputs(mapper)).toList());
    }

    /** Adds a single or partial step to each task of {@code input}. */
    Subplan addStep(Subplan input, Aggregate.Step step, double rowCount) {
        List<Expression> layout = getInputs();
        return addNode(
                input.addProjection(layout),
                step,
                keys.stream().map(layout::indexOf).toList(),
                toCalls(),
                rowCount);
    }

    /** Adds a step that reads states to each task of {@code states}, which has the output layout of a partial step. */
    Subplan addMergingStep(Subplan states, Aggregate.Step step, double rowCount) {
        return addNode(states, step, IntStream.range(0, keys.size()).boxed().toList(), toCalls(), rowCount);
    }

    private List<AggregateCall> toCalls() {
        List<Expression> layout = getInputs();
        return measures.stream().map(measure -> measure.toCall(layout)).toList();
    }

    /** Estimates the cost of aggregating {@code rowCount} rows, including the exchange that {@code locality} needs. */
    double estimateCost(PlanContext context, Locality locality, double rowCount) {
        int taskCount = locality.taskCount();
        double groupCount = context.estimateGroups(keys, rowCount);
        if (locality.keepsGroupsTogether(keys)) {
            return Costs.weighWork(estimateWork(rowCount, groupCount / taskCount), 1.0 / taskCount);
        }
        double stateCount = locality.estimatePartialGroups(keys, groupCount, rowCount);
        double transferWork = context.estimateRemoteTransfer(
                stateCount, context.estimateRowBytes(keys) + Long.BYTES * measures.size());
        return Costs.weighWork(
                estimateWork(rowCount + stateCount, stateCount / taskCount) + 2 * transferWork, 1.0 / taskCount);
    }

    double estimateWork(double rowCount, double groupsPerTask) {
        long textKeyCount = keys.stream()
                .filter(key -> key.type().getRepresentation() == TypeKind.Representation.TEXT)
                .count();
        return Costs.estimateAggregation(rowCount, groupsPerTask, keys.size() + measures.size())
                + Costs.estimateTextKeys(rowCount, groupsPerTask, textKeyCount)
                + getCollectedArguments().size() * Costs.estimateAggregation(rowCount, groupsPerTask, 2);
    }

    private Subplan addNode(
            Subplan input,
            Aggregate.Step step,
            List<Integer> groupColumns,
            List<AggregateCall> calls,
            double rowCount) {
        Aggregate node = new Aggregate(input.node(), step, groupColumns, calls);
        List<ColumnReference> columns = new ArrayList<>(Lists.transform(groupColumns, input.columns()::get));
        // The sum of n different counts is at least n * n / 2.
        double countValueCount = Math.min(rowCount, Math.sqrt(2 * input.rowCount()));
        for (DataType type : Iterables.skip(node.getOutputTypes(), groupColumns.size())) {
            AggregateCall call = step.emitsStates() || step == Aggregate.Step.DISJOINT
                    ? null
                    : calls.get(columns.size() - groupColumns.size());
            double valueCount = call == null
                    ? rowCount
                    : switch (call.function()) {
                        case COUNT -> countValueCount;
                        case MIN, MAX, ANY_VALUE ->
                            step.readsStates()
                                    ? rowCount
                                    : input.context()
                                            .estimateGroups(
                                                    Lists.transform(call.argumentColumns(), input.columns()::get),
                                                    rowCount);
                        default -> rowCount;
                    };
            columns.add(input.context().createColumn(type, valueCount));
        }
        if (step.emitsStates() && !isDecomposable()) {
            // A row has a value of only one set, and the columns of the others are not encoded.
            int setCount = getCollectedArguments().size();
            for (int position : PartialLayout.of(Lists.transform(keys, Expression::type), calls)
                    .getValueColumns()) {
                input.context()
                        .updateEstimate(
                                columns.get(position).index(),
                                estimate -> estimate.withByteCount(estimate.byteCount() / setCount));
            }
        }
        return input.addNode(
                node,
                columns,
                rowCount,
                estimateWork(input.rowCount(), rowCount / input.locality().taskCount()));
    }
}
