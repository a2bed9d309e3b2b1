package gangway.storage;

import com.google.common.math.IntMath;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import org.jspecify.annotations.Nullable;

/** The values of one column of the row group that is being written. Not thread-safe. */
final class ChunkBuffer {
    /** The builders' own fields. They add up in a wide table with many shards. */
    private static final int OBJECT_BYTES = 128;

    private final VectorBuilder values;

    /** Holds the rows in place of {@link #values} while it is not null. */
    private @Nullable DictionaryBuilder dictionary;

    private int rowCount;

    ChunkBuffer(DataType type) {
        values = new VectorBuilder(type);
        clear();
    }

    void appendSelected(Vector source, int[] selection, int offset, int count) {
        if (dictionary == null || !dictionary.tryAppendSelected(source, selection, offset, count)) {
            // Doubling from any other size would overshoot that of a row group.
            values.reserveRows(IntMath.ceilingPowerOfTwo(rowCount + count) - values.getRowCount());
            if (dictionary != null) {
                values.appendRange(dictionary.build(), 0, rowCount);
                dictionary = null;
            }
            values.appendSelected(source, selection, offset, count);
        }
        rowCount += count;
    }

    /** Returns a view that is valid until {@link #clear}. */
    Vector build() {
        return dictionary == null ? values.build() : dictionary.build();
    }

    /** Removes all rows and keeps the buffers. */
    void clear() {
        values.clear();
        rowCount = 0;
        if (dictionary != null) {
            dictionary.clear();
        } else if (values.getType().getRepresentation() == TypeKind.Representation.TEXT) {
            dictionary = new DictionaryBuilder();
        }
    }

    long getRetainedBytes() {
        return OBJECT_BYTES + values.getRetainedBytes() + (dictionary == null ? 0 : dictionary.getRetainedBytes());
    }
}
