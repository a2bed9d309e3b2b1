package gangway.engine.aggregate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.engine.vector.Columns;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PartialLayout;
import gangway.plan.node.PlanNode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns of an aggregation, derived once from its plan node. Immutable. */
public final class AggregationLayout {
    final List<AggregateCall> calls;
    final List<DataType> inputTypes;
    final boolean hasStateInput;
    /** Whether the output has the states of the functions, and not their results. */
    final boolean isDisjoint;

    final boolean isMergeable;
    final PartialLayout partial;
    final List<DataType> keyTypes;
    final int[] inputKeyColumns;
    final int[] stateKeyColumns;
    final List<DataType> stateRowTypes;
    /** For each call, the indexes of its columns in a state row. */
    final int[][] stateColumns;

    public AggregationLayout(PlanNode.Aggregate node) {
        calls = node.calls();
        inputTypes = node.input().getOutputTypes();
        hasStateInput = node.step().readsStates();
        isMergeable = Iterables.all(calls, AggregateCall::hasPartialStep);
        inputKeyColumns = Ints.toArray(node.groupColumns());
        stateKeyColumns = Columns.createRange(0, inputKeyColumns.length);
        keyTypes = Columns.selectTypes(inputTypes, inputKeyColumns);
        isDisjoint = node.step() == PlanNode.Aggregate.Step.DISJOINT;
        partial = PartialLayout.of(keyTypes, calls);
        stateRowTypes = partial.types();
        stateColumns = new int[calls.size()][];
        Arrays.setAll(
                stateColumns, callIndex -> Ints.toArray(partial.stateColumns().get(callIndex)));
        checkArgument(
                !hasStateInput || Arrays.equals(inputKeyColumns, stateKeyColumns),
                "groupColumns of a final step must be the leading columns, got %s",
                node.groupColumns());
    }

    List<DataType> getRowTypes(boolean isStateRow) {
        return isStateRow ? stateRowTypes : inputTypes;
    }

    int[] getKeyColumns(boolean isStateRow) {
        return isStateRow ? stateKeyColumns : inputKeyColumns;
    }

    /** Returns the columns by whose hash the rows can be aggregated in independent parts. */
    int[] getPartitionColumns() {
        return isDisjoint ? Ints.toArray(partial.getValueColumns()) : getKeyColumns(isMergeable);
    }

    /** Returns the call that computes the state of the call at {@code callIndex}, or null if it only collects values. */
    @Nullable
    AggregateCall getStateCall(int callIndex) {
        AggregateCall call = calls.get(callIndex);
        if (!call.collectsValues()) {
            return call;
        }
        return stateColumns[callIndex].length == 0
                ? null
                : new AggregateCall(
                        AggregateFunction.ANY_VALUE,
                        List.of(call.argumentColumns().getLast()),
                        List.of(DataType.DOUBLE),
                        DataType.DOUBLE);
    }

    /**
     * Returns whether one state row can stand for one input row, with its value in each set. Of several sets, each value may
     * have to reach a different task or partition, unless {@code isMergedByKey}.
     */
    boolean canConvertRows(boolean isMergedByKey) {
        return hasStateInput
                || (partial.tagColumn() == PartialLayout.NO_TAG
                        && (isMergedByKey || partial.valueSets().size() <= 1)
                        && calls.stream()
                                .filter(AggregateCall::collectsValues)
                                .allMatch(call -> call.function().ignoresNulls()
                                        && call.filterColumn() == AggregateCall.NO_FILTER));
    }

    /** Returns whether a state row whose key no other has gives the results of its group by itself. */
    boolean canConvertStates() {
        return isMergeable && !isDisjoint && partial.valueSets().isEmpty() && !keyTypes.isEmpty();
    }

    /** Returns whether the memory of a table follows from its group count. */
    boolean hasFixedSizeStates() {
        return isMergeable && partial.valueSets().isEmpty() && Columns.haveFixedSize(stateRowTypes);
    }
}
