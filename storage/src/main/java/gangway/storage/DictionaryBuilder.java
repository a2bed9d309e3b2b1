package gangway.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.KeyHash;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the text column of a row group as codes, for as long as its distinct values fit a stored dictionary. Not
 * thread-safe.
 */
final class DictionaryBuilder {
    /** Up to this many entries are worthwhile even if no value repeats, as in a small dimension table. */
    private static final int SMALL_ENTRY_COUNT = 1024;

    private static final int MIN_ROWS_PER_ENTRY = 4;
    private static final int MAX_ENTRY_COUNT = RowGroup.MAX_BLOCK_COUNT * RowGroup.BLOCK_ROW_COUNT / MIN_ROWS_PER_ENTRY;

    /** Dictionaries are cached on the heap, unlike payloads. */
    private static final int MAX_DICTIONARY_BYTES = 512 * 1024;

    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private final VectorBuilder entries = new VectorBuilder(DataType.TEXT);
    private TextVector entryView = (TextVector) entries.build();

    /** Open addressing. A key is the string itself if that is short, and otherwise a negative hash. 0 marks a free slot. */
    private long[] keysBySlot = new long[16];

    private int[] codesBySlot = new int[keysBySlot.length];
    private int[] codes = {};
    private boolean @Nullable [] nulls;
    private int rowCount;
    private long flatBytes;

    /** Returns whether a chunk of {@code rowCount} rows should be stored with {@code dictionary}. */
    static boolean isWorthwhile(Dictionary dictionary, int rowCount) {
        return dictionary.getSize() <= Math.max(SMALL_ENTRY_COUNT, rowCount / MIN_ROWS_PER_ENTRY);
    }

    /** Like {@link VectorBuilder#appendSelected}, or returns false and appends no row if there are too many distinct values. */
    boolean tryAppendSelected(Vector source, int[] selection, int offset, int count) {
        if (codes.length < rowCount + count) {
            codes = Arrays.copyOf(codes, IntMath.ceilingPowerOfTwo(rowCount + count));
        }
        boolean[] sourceNulls = source.nulls();
        if (nulls == null ? sourceNulls != null : nulls.length < codes.length) {
            nulls = nulls == null ? new boolean[codes.length] : Arrays.copyOf(nulls, codes.length);
        }
        int[] sourceCodes = source instanceof DictionaryVector encoded ? encoded.codes() : null;
        TextVector text = source instanceof DictionaryVector encoded
                ? encoded.dictionary().getEntries()
                : (TextVector) source;
        byte[] bytes = text.bytes();
        int[] offsets = text.offsets();
        for (int index = 0; index < count; index++) {
            int rowIndex = selection[offset + index];
            int code = 0;
            if (sourceNulls == null || !sourceNulls[rowIndex]) {
                int textIndex = sourceCodes == null ? rowIndex : sourceCodes[rowIndex];
                int length = offsets[textIndex + 1] - offsets[textIndex];
                code = findOrAddEntry(bytes, offsets[textIndex], length);
                flatBytes += length;
            }
            if (code < 0) {
                return false;
            }
            codes[rowCount + index] = code;
        }
        if (sourceNulls != null) {
            Gatherer.gatherFlags(sourceNulls, selection, offset, count, requireNonNull(nulls), rowCount);
        }
        rowCount += count;
        return true;
    }

    /** Returns a view that is valid until {@link #clear}. Its dictionary, if any row has a value, has distinct entries. */
    Vector build() {
        return entries.getRowCount() == 0
                ? new TextVector(new byte[0], new int[rowCount + 1], nulls)
                : new DictionaryVector(codes, new Dictionary(entryView, entries.getRowCount()), nulls);
    }

    /** Removes all rows and keeps the buffers. */
    void clear() {
        entries.clear();
        Arrays.fill(keysBySlot, 0);
        nulls = null;
        rowCount = 0;
        flatBytes = 0;
    }

    /** Includes the bytes that the rows would take without the dictionary, which one more value can require. */
    long getRetainedBytes() {
        return flatBytes
                + entries.getRetainedBytes()
                + (long) (Long.BYTES + Integer.BYTES) * keysBySlot.length
                + (Integer.BYTES + 1L) * codes.length;
    }

    /** Returns the string's code, or -1 if the dictionary is full. */
    private int findOrAddEntry(byte[] bytes, int start, int length) {
        long key = length < Long.BYTES
                ? ByteWords.readPartialWord(bytes, start, length) | (1L << (length * Byte.SIZE))
                : KeyHash.hashBytes(bytes, start, length) | Long.MIN_VALUE;
        int slot = getFirstSlot(key);
        while (keysBySlot[slot] != 0) {
            if (keysBySlot[slot] == key && (key > 0 || isEntryEqual(codesBySlot[slot], bytes, start, length))) {
                return codesBySlot[slot];
            }
            slot = (slot + 1) & (keysBySlot.length - 1);
        }
        return addEntry(key, bytes, start, length);
    }

    private boolean isEntryEqual(int code, byte[] bytes, int start, int length) {
        return entryView.getLength(code) == length
                && ByteWords.areRangesEqual(entryView.bytes(), entryView.offsets()[code], bytes, start, length);
    }

    private int addEntry(long key, byte[] bytes, int start, int length) {
        int code = entries.getRowCount();
        if (code == MAX_ENTRY_COUNT || length > MAX_DICTIONARY_BYTES - entryView.offsets()[code]) {
            return -1;
        }
        entries.appendText(bytes, start, length);
        entryView = (TextVector) entries.build();
        // A sparse table saves the mispredicted branches of collisions while it fits the cache.
        if (code * (code < SMALL_ENTRY_COUNT / 4 ? 8 : 2) >= keysBySlot.length) {
            growTable();
        }
        insertKey(key, code);
        return code;
    }

    private void growTable() {
        long[] oldKeys = keysBySlot;
        int[] oldCodes = codesBySlot;
        keysBySlot = new long[2 * oldKeys.length];
        codesBySlot = new int[keysBySlot.length];
        for (int slot = 0; slot < oldKeys.length; slot++) {
            if (oldKeys[slot] != 0) {
                insertKey(oldKeys[slot], oldCodes[slot]);
            }
        }
    }

    private void insertKey(long key, int code) {
        int slot = getFirstSlot(key);
        while (keysBySlot[slot] != 0) {
            slot = (slot + 1) & (keysBySlot.length - 1);
        }
        keysBySlot[slot] = key;
        codesBySlot[slot] = code;
    }

    private int getFirstSlot(long key) {
        return (int) ((key * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(keysBySlot.length - 1L));
    }
}
