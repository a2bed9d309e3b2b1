package gangway.engine.key;

import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import java.util.Arrays;

/** Unpacks fields into one reused buffer per column. Not thread-safe. */
final class FieldReader {
    private final long[][] values;
    private final boolean[][] nulls;

    FieldReader(int columnCount) {
        values = new long[columnCount][];
        nulls = new boolean[columnCount][];
        Arrays.fill(values, new long[0]);
        Arrays.fill(nulls, new boolean[0]);
    }

    /** Returns one column of the {@code count} packed keys from {@code startIndex}. */
    LongVector unpackCodes(KeyLayout layout, int columnIndex, long[][] words, int startIndex, int count) {
        values[columnIndex] = Buffers.ensureCapacity(values[columnIndex], count);
        nulls[columnIndex] = Buffers.ensureCapacity(nulls[columnIndex], count);
        return layout.getField(columnIndex)
                .unpackCodes(words, startIndex, count, values[columnIndex], nulls[columnIndex]);
    }
}
