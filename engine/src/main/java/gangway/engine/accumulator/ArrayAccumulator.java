package gangway.engine.accumulator;

import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes {@code array_agg} in input order. */
final class ArrayAccumulator extends ObjectStateAccumulator<List<@Nullable Object>> {
    private static final int ESTIMATED_BYTES_PER_ELEMENT = 48;

    private long elementBytes;

    ArrayAccumulator(DataType resultType) {
        super(resultType);
    }

    @Override
    List<@Nullable Object> addRow(@Nullable List<@Nullable Object> previous, Vector[] arguments, int rowIndex) {
        List<@Nullable Object> state = previous == null ? new ArrayList<@Nullable Object>() : previous;
        Object element = Values.getValue(resultType.requireElementType(), arguments[0], rowIndex);
        state.add(element);
        elementBytes += ESTIMATED_BYTES_PER_ELEMENT + (element instanceof String text ? text.length() : 0);
        return state;
    }

    @Override
    void appendResult(List<@Nullable Object> state, VectorBuilder results) {
        results.appendValue(new ArrayList<@Nullable Object>(state));
    }

    @Override
    public void clear() {
        super.clear();
        elementBytes = 0;
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + elementBytes;
    }
}
