package gangway.engine.key;

import com.google.common.primitives.Longs;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.vector.Selections;
import gangway.engine.vector.TextVectors;

/** The value that one column of a {@link DependentKeyTable} has in each key. Not thread-safe. */
final class DependentColumn {
    private final VectorBuilder values;
    private final VectorBuilder slice;

    /** For text, each key's {@link #sourceTag} plus an entry of that source that is known to equal the key's value. */
    private long[] equalEntries = {};

    /** Changes in its upper half whenever entry indexes start to refer to other strings. */
    private long sourceTag;

    private long dictionaryId = Dictionary.NO_ID;

    DependentColumn(DataType type) {
        values = new VectorBuilder(type);
        slice = new VectorBuilder(type);
    }

    /** Starts a batch, and stores the values of its new keys, which are at the first {@code count} of {@code newRows}. */
    void appendValues(Vector column, int[] newRows, int count) {
        int firstId = values.getRowCount();
        values.appendSelected(column, newRows, 0, count);
        if (values.getType().getRepresentation() != TypeKind.Representation.TEXT) {
            return;
        }
        long nextDictionaryId = column instanceof DictionaryVector encoded
                ? encoded.dictionary().getId()
                : Dictionary.NO_ID;
        if (nextDictionaryId == Dictionary.NO_ID || nextDictionaryId != dictionaryId) {
            dictionaryId = nextDictionaryId;
            sourceTag += 1L << Integer.SIZE;
        }
        equalEntries = Longs.ensureCapacity(equalEntries, firstId + count, firstId);
        for (int index = 0; index < count; index++) {
            equalEntries[firstId + index] = sourceTag + TextVectors.getEntryIndex(column, newRows[index]);
        }
    }

    /** Returns whether each row of the current batch has the value of its key. */
    boolean matchesRows(Vector column, int[] ids, int rowCount) {
        Vector stored = values.build();
        for (int rowIndex = 0; rowIndex < rowCount && (column.nulls() != null || stored.nulls() != null); rowIndex++) {
            if (column.isNull(rowIndex) != stored.isNull(ids[rowIndex])) {
                return false;
            }
        }
        if (stored instanceof TextVector strings) {
            return matchesStrings(strings, column, ids, rowCount);
        }
        // Other values can be equal in different forms, which only a KeyTable handles.
        return stored instanceof LongVector expected
                && column instanceof LongVector actual
                && matchesIntegers(expected.values(), actual, ids, rowCount);
    }

    /** Returns the values of {@code count} keys, valid until the next call. */
    Vector getValues(int startId, int count) {
        slice.clear();
        slice.appendRange(values.build(), startId, count);
        return slice.build();
    }

    Vector gatherValues(int[] ids, int count) {
        slice.clear();
        slice.appendSelected(values.build(), ids, 0, count);
        return slice.build();
    }

    void clear() {
        values.clear();
    }

    long getRetainedBytes() {
        return values.getRetainedBytes() + (long) Long.BYTES * equalEntries.length;
    }

    long getGrowthBytes() {
        return values.getGrowthBytes();
    }

    private boolean matchesStrings(TextVector strings, Vector column, int[] ids, int rowCount) {
        TextVector entries = TextVectors.getEntries(column);
        int[] entryIndexes = column instanceof DictionaryVector encoded ? encoded.codes() : Selections.getIdentity();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long entry = sourceTag + entryIndexes[rowIndex];
            if (equalEntries[ids[rowIndex]] != entry && !column.isNull(rowIndex)) {
                if (!strings.isRowEqual(ids[rowIndex], entries, entryIndexes[rowIndex])) {
                    return false;
                }
                equalEntries[ids[rowIndex]] = entry;
            }
        }
        return true;
    }

    private static boolean matchesIntegers(long[] expected, LongVector actual, int[] ids, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (expected[ids[rowIndex]] != actual.values()[rowIndex] && !actual.isNull(rowIndex)) {
                return false;
            }
        }
        return true;
    }
}
