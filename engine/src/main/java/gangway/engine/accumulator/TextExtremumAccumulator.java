package gangway.engine.accumulator;

import gangway.columnar.DataType;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.vector.TextVectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Computes min or max of strings. The state is the UTF-8 bytes of the result so far. */
final class TextExtremumAccumulator extends ObjectStateAccumulator<byte[]> implements MergeableAccumulator {
    private final int sign;
    private long textBytes;

    TextExtremumAccumulator(DataType type, boolean isMaximum) {
        super(type);
        sign = isMaximum ? 1 : -1;
    }

    @Override
    byte @Nullable [] addRow(byte @Nullable [] state, Vector[] arguments, int rowIndex) {
        if (arguments[0].isNull(rowIndex)) {
            return state;
        }
        TextVector entries = TextVectors.getEntries(arguments[0]);
        int entryIndex = TextVectors.getEntryIndex(arguments[0], rowIndex);
        int start = entries.offsets()[entryIndex];
        int end = entries.offsets()[entryIndex + 1];
        if (state != null && sign * Arrays.compareUnsigned(entries.bytes(), start, end, state, 0, state.length) <= 0) {
            return state;
        }
        textBytes += end - start - (state == null ? 0 : state.length);
        return Arrays.copyOfRange(entries.bytes(), start, end);
    }

    @Override
    void appendResult(byte[] state, VectorBuilder results) {
        results.appendText(state, 0, state.length);
    }

    @Override
    public void clear() {
        super.clear();
        textBytes = 0;
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + textBytes;
    }
}
