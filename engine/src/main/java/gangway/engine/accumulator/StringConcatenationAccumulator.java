package gangway.engine.accumulator;

import gangway.columnar.DataType;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.vector.TextVectors;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/** Computes {@code string_agg(value, delimiter)} in input order. */
final class StringConcatenationAccumulator extends ObjectStateAccumulator<ByteArrayOutputStream> {
    private long textBytes;

    StringConcatenationAccumulator(DataType resultType) {
        super(resultType);
    }

    @Override
    @Nullable
    ByteArrayOutputStream addRow(@Nullable ByteArrayOutputStream previous, Vector[] arguments, int rowIndex) {
        if (arguments[0].isNull(rowIndex)) {
            return previous;
        }
        ByteArrayOutputStream state = previous == null ? new ByteArrayOutputStream() : previous;
        if (previous != null && !arguments[1].isNull(rowIndex)) {
            appendText(state, arguments[1], rowIndex);
        }
        appendText(state, arguments[0], rowIndex);
        return state;
    }

    @Override
    void appendResult(ByteArrayOutputStream state, VectorBuilder results) {
        results.appendText(state.toByteArray(), 0, state.size());
    }

    @Override
    public void clear() {
        super.clear();
        textBytes = 0;
    }

    /** Counts the text four times: twice for the buffers' spare capacity, and twice for the copies of the result. */
    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + 4 * textBytes;
    }

    private void appendText(ByteArrayOutputStream state, Vector text, int rowIndex) {
        TextVector entries = TextVectors.getEntries(text);
        int entryIndex = TextVectors.getEntryIndex(text, rowIndex);
        state.write(entries.bytes(), entries.offsets()[entryIndex], entries.getLength(entryIndex));
        textBytes += entries.getLength(entryIndex);
    }
}
