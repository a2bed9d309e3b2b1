package gangway.engine.accumulator;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.SessionValues;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.TypeCoercion;
import gangway.plan.node.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a result from several accumulators with one state column each, such as avg from a sum and a count. */
abstract class CompositeAccumulator implements MergeableAccumulator {
    final MergeableAccumulator[] parts;
    final List<DataType> stateTypes;
    private final AggregateCall call;

    CompositeAccumulator(AggregateCall call, MergeableAccumulator... parts) {
        this.call = call;
        stateTypes = call.getStateTypes();
        this.parts = parts;
    }

    /** Compiles a numeric operator on two columns of integers or numerics. */
    static Evaluator compileOperator(DataType leftType, String symbol, DataType rightType, DataType resultType) {
        Expression left = new ColumnReference(
                0, leftType.kind() == TypeKind.NUMERIC ? leftType : DataType.ofNumeric(DataType.UNSPECIFIED, 0));
        Expression result = FunctionRegistry.resolveOperator(symbol, left, new ColumnReference(1, rightType));
        return Evaluator.compile(
                TypeCoercion.coerce(result, resultType, CoercionContext.EXPLICIT), () -> SessionValues.DEFAULT);
    }

    /** Returns the result for the boxed {@code states} of a group that has at least one value. */
    abstract @Nullable Object computeResult(List<Object> states);

    @Override
    public final void growGroups(int groupCount) {
        for (Accumulator part : parts) {
            part.growGroups(groupCount);
        }
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        for (Accumulator part : parts) {
            part.addValues(groups, arguments, rowCount);
        }
    }

    @Override
    public final void addStates(int[] groups, Vector[] states, int rowCount) {
        for (int index = 0; index < parts.length; index++) {
            parts[index].addStates(groups, new Vector[] {states[index]}, rowCount);
        }
    }

    @Override
    public final Vector[] getStates(int startGroup, int count) {
        Vector[] states = new Vector[parts.length];
        Arrays.setAll(states, index -> parts[index].getResults(startGroup, count));
        return states;
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        Vector[] states = getStates(startGroup, count);
        VectorBuilder results = new VectorBuilder(call.resultType());
        for (int rowIndex = 0; rowIndex < count; rowIndex++) {
            appendResult(states, rowIndex, results);
        }
        return results.build();
    }

    /** Appends the result for one row of {@code states}. */
    void appendResult(Vector[] states, int rowIndex, VectorBuilder results) {
        List<Object> groupStates = new ArrayList<>();
        for (int index = 0; index < states.length; index++) {
            Object state = Values.getValue(stateTypes.get(index), states[index], rowIndex);
            if (state != null) {
                groupStates.add(state);
            }
        }
        results.appendValue(groupStates.size() == states.length ? computeResult(groupStates) : null);
    }

    @Override
    public final void clear() {
        for (Accumulator part : parts) {
            part.clear();
        }
    }

    @Override
    public final long getRetainedBytes() {
        long retainedBytes = 0;
        for (Accumulator part : parts) {
            retainedBytes += part.getRetainedBytes();
        }
        return retainedBytes;
    }
}
