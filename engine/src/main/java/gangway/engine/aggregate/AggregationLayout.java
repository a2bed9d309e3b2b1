package gangway.engine.aggregate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.engine.vector.Columns;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The columns of an aggregation, derived once from its plan node. Immutable. */
public final class AggregationLayout {
    final List<AggregateCall> calls;
    final List<DataType> inputTypes;
    final boolean hasStateInput;
    final boolean isMergeable;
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
        isMergeable = Iterables.all(calls, AggregateCall::isDecomposable);
        inputKeyColumns = Ints.toArray(node.groupColumns());
        stateKeyColumns = Columns.createRange(0, inputKeyColumns.length);
        keyTypes = Columns.selectTypes(inputTypes, inputKeyColumns);
        stateRowTypes = new ArrayList<>(keyTypes);
        stateColumns = new int[calls.size()][];
        for (int callIndex = 0; callIndex < stateColumns.length; callIndex++) {
            List<DataType> stateTypes = calls.get(callIndex).getStateTypes();
            stateColumns[callIndex] = Columns.createRange(stateRowTypes.size(), stateTypes.size());
            stateRowTypes.addAll(stateTypes);
        }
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

    /** Returns whether the memory of a table follows from its group count. */
    boolean hasFixedSizeStates() {
        return isMergeable && Columns.haveFixedSize(stateRowTypes);
    }
}
