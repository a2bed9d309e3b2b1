package gangway.columnar;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Accumulates copies of the values of one column. Unlike a {@link VectorBuilder}, it keeps dictionary encoding. */
public final class ColumnBuffer {
    private static final int MAX_BYTES_PER_ENTRY = 32;
    private static final int MAX_UNUSED_ENTRY_COUNT = 128;

    /** The first dictionary is referred to, and not copied, if it has up to this size. */
    private static final int MAX_SHARED_BYTES = 1 << 20;

    private final int maxEntryCount;
    /** One element per row, or the dictionary entries once {@link #lastDictionary} is set. */
    private VectorBuilder values;

    private @Nullable Dictionary lastDictionary;
    /** Whether {@link #lastDictionary} is the only source so far, in which case {@link #values} is empty. */
    private boolean isDictionaryShared;

    private int lastDictionaryStart;
    private int[] codes = {};
    private boolean @Nullable [] nulls;
    private int rowCount;

    /** Source dictionaries are copied whole while they total {@code maxEntryCount} entries, and then row by row. */
    ColumnBuffer(DataType type, int maxEntryCount, int expectedRowCount) {
        this.maxEntryCount = maxEntryCount;
        values = new VectorBuilder(type);
        if (type.getRepresentation() != TypeKind.Representation.TEXT) {
            values.reserveRows(expectedRowCount);
        }
    }

    /** Returns a buffer with one column of {@code batches}, which have {@code rowCount} rows in total. */
    public static ColumnBuffer concatenateColumn(DataType type, List<Batch> batches, int columnIndex, int rowCount) {
        ColumnBuffer column = new ColumnBuffer(type, Integer.MAX_VALUE, rowCount);
        long textBytes = 0;
        for (Batch batch : batches) {
            textBytes += batch.getColumn(columnIndex) instanceof TextVector text
                    ? text.offsets()[batch.rowCount()] - text.offsets()[0]
                    : 0;
        }
        if (textBytes > 0) {
            column.values.reserveRows(rowCount);
            column.values.reserveBytes(Math.toIntExact(textBytes));
        }
        for (Batch batch : batches) {
            column.appendRows(batch.getColumn(columnIndex), null, 0, batch.rowCount());
        }
        return column;
    }

    /** Appends {@code count} rows from {@code offset}, which indexes {@code selection} or, if it is null, the rows. */
    void appendRows(Vector source, int @Nullable [] selection, int offset, int count) {
        if (count == 0) {
            return;
        }
        // Text stays encoded if it can, because grouping sets alternate between NULL and a dictionary.
        if (lastDictionary == null
                && (rowCount > 0 || !(source instanceof DictionaryVector))
                && ConstantVectors.isConstantNull(source)) {
            values.appendNulls(count);
            rowCount += count;
            return;
        }
        Dictionary dictionary = source instanceof DictionaryVector encoded ? encoded.dictionary() : null;
        if (isDictionaryShared
                && !requireNonNull(lastDictionary).equals(dictionary)
                && !canCopy(lastDictionary, 0, rowCount)) {
            values.appendRange(build(), 0, rowCount);
            dropDictionary();
        }
        if (source instanceof DictionaryVector encoded && adoptDictionary(encoded.dictionary(), count)) {
            reserveCodes(count);
            if (selection == null) {
                System.arraycopy(encoded.codes(), offset, codes, rowCount, count);
            } else {
                Gatherer.gatherInts(encoded.codes(), selection, offset, count, codes, rowCount);
            }
            if (lastDictionaryStart != 0) {
                addToCodes(codes, rowCount, rowCount + count, lastDictionaryStart);
            }
            appendNullFlags(source.nulls(), selection, offset, count);
        } else {
            if (lastDictionary != null) {
                copySharedDictionary();
                reserveCodes(count);
                for (int index = 0; index < count; index++) {
                    codes[rowCount + index] = values.getRowCount() + index;
                }
                appendNullFlags(source.nulls(), selection, offset, count);
            }
            if (selection == null) {
                values.appendRange(source, offset, count);
            } else {
                values.appendSelected(source, selection, offset, count);
            }
        }
        rowCount += count;
    }

    void reserveCapacity(int capacity, int maxTextBytes) {
        if (lastDictionary == null) {
            values.reserveRows(capacity - rowCount);
            values.reserveBytes((int) Math.min(maxTextBytes, (long) getTextBytes() * capacity / rowCount));
        } else {
            reserveCodes(capacity - rowCount);
        }
    }

    /** Appends a boxed value to a buffer that keeps no dictionary. */
    void appendValue(@Nullable Object value) {
        checkState(lastDictionary == null, "cannot append a boxed value after dictionary codes");

        values.appendValue(value);
        rowCount++;
    }

    public Vector build() {

        if (lastDictionary == null) {
            return values.build();
        }
        Dictionary dictionary =
                isDictionaryShared ? lastDictionary : new Dictionary((TextVector) values.build(), values.getRowCount());
        return new DictionaryVector(codes, dictionary, nulls);
    }

    void clear() {
        if (lastDictionary == null || isDictionaryShared) {
            values.clear();
        } else {
            // A consumer may have retained the dictionary, so its arrays are not reused.
            values = new VectorBuilder(values.getType());
        }
        dropDictionary();
        rowCount = 0;
    }

    public long getRetainedBytes() {
        return values.getRetainedBytes() + getSharedBytes() + (Integer.BYTES + 1L) * codes.length;
    }

    long getSharedBytes() {
        return isDictionaryShared ? requireNonNull(lastDictionary).getByteCount() : 0;
    }

    int getTextBytes() {
        return values.getType().getRepresentation() == TypeKind.Representation.TEXT
                ? ((TextVector) values.build()).offsets()[values.getRowCount()]
                : 0;
    }

    private boolean adoptDictionary(Dictionary dictionary, int addedRowCount) {
        if (dictionary.equals(lastDictionary)) {
            return true;
        }
        int size = dictionary.getSize();
        int entryCount = isDictionaryShared ? requireNonNull(lastDictionary).getSize() : values.getRowCount();
        boolean canShare = rowCount == 0 && maxEntryCount > 0 && dictionary.getByteCount() <= MAX_SHARED_BYTES;
        if (!canShare && !canCopy(dictionary, entryCount, addedRowCount)) {
            return false;
        }
        if (lastDictionary == null && rowCount > 0) {
            codes = IntStream.range(0, rowCount).toArray();
            boolean[] flatNulls = values.build().nulls();
            nulls = flatNulls == null ? null : Arrays.copyOf(flatNulls, rowCount);
        }
        copySharedDictionary();
        lastDictionary = dictionary;
        lastDictionaryStart = values.getRowCount();
        isDictionaryShared = lastDictionaryStart == 0;
        if (!isDictionaryShared) {
            values.appendRange(dictionary.getEntries(), 0, size);
        }
        return true;
    }

    private boolean canCopy(Dictionary dictionary, int entryCount, int referringRowCount) {
        return (maxEntryCount == Integer.MAX_VALUE
                        || dictionary.getSize() <= MAX_UNUSED_ENTRY_COUNT + referringRowCount)
                && dictionary.getSize() <= maxEntryCount - entryCount
                && dictionary.getByteCount() <= (long) maxEntryCount * MAX_BYTES_PER_ENTRY;
    }

    private void dropDictionary() {
        lastDictionary = null;
        isDictionaryShared = false;
        nulls = null;
    }

    private void copySharedDictionary() {
        if (isDictionaryShared) {
            values.appendRange(requireNonNull(lastDictionary).getEntries(), 0, lastDictionary.getSize());
            isDictionaryShared = false;
        }
    }

    private void reserveCodes(int count) {
        if (rowCount + count > codes.length) {
            codes = Arrays.copyOf(codes, Math.max(rowCount + count, codes.length * 2));
            nulls = nulls == null ? null : Arrays.copyOf(nulls, codes.length);
        }
    }

    private void appendNullFlags(boolean @Nullable [] source, int @Nullable [] selection, int offset, int count) {
        if (source == null) {
            return;
        }
        if (nulls == null) {
            nulls = new boolean[codes.length];
        }
        if (selection == null) {
            System.arraycopy(source, offset, nulls, rowCount, count);
        } else {
            Gatherer.gatherFlags(source, selection, offset, count, nulls, rowCount);
        }
    }

    private static void addToCodes(int[] codes, int startIndex, int endIndex, int addend) {
        for (int index = startIndex; index < endIndex; index++) {
            codes[index] += addend;
        }
    }
}
