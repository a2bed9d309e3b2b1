package gangway.planner.physical;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.planner.algebra.QueryNodes;
import gangway.planner.cost.Cardinality;
import gangway.planner.cost.Costs;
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

    private Aggregation mapInputs(UnaryOperator<Expression> mapper) {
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
                measures.stream().map(measure -> measure.toCall(layout)).toList(),
                rowCount);
    }

    /** Adds a final step to each task of {@code states}, which has the output layout of a partial step. */
    Subplan addFinalStep(Subplan states, double rowCount) {
        return addNode(
                states,
                Aggregate.Step.FINAL,
                IntStream.range(0, keys.size()).boxed().toList(),
                measures.stream().map(Measure::toFinalCall).toList(),
                rowCount);
    }

    /** Estimates the cost of aggregating {@code rowCount} rows, including the exchange that {@code locality} needs. */
    double estimateCost(PlanContext context, Locality locality, double rowCount) {
        int taskCount = locality.taskCount();
        double groupCount = context.estimateGroups(keys, rowCount);
        if (locality.keepsGroupsTogether(keys)) {
            return Costs.weighWork(estimateWork(rowCount, groupCount / taskCount), 1.0 / taskCount);
        }
        double stateCount = Cardinality.estimatePartialGroups(groupCount, rowCount, taskCount);
        double transferWork =
                Costs.estimateTransfer(stateCount, context.estimateRowBytes(keys) + Long.BYTES * measures.size());
        return Costs.weighWork(
                estimateWork(rowCount + stateCount, stateCount / taskCount) + 2 * transferWork, 1.0 / taskCount);
    }

    double estimateWork(double rowCount, double groupsPerTask) {
        long textKeyCount = keys.stream()
                .filter(key -> key.type().getRepresentation() == TypeKind.Representation.TEXT)
                .count();
        return Costs.estimateAggregation(rowCount, groupsPerTask, keys.size() + measures.size())
                + Costs.estimateTextKeys(rowCount, groupsPerTask, textKeyCount);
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
        for (AggregateCall call : calls) {
            for (DataType type : step == Aggregate.Step.PARTIAL ? call.getStateTypes() : List.of(call.resultType())) {
                columns.add(input.context()
                        .createColumn(type, call.function() == AggregateFunction.COUNT ? countValueCount : rowCount));
            }
        }
        return input.addNode(
                node,
                columns,
                rowCount,
                estimateWork(input.rowCount(), rowCount / input.locality().taskCount()));
    }
}
