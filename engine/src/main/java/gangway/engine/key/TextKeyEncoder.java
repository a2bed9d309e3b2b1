package gangway.engine.key;

import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.TextHasher;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.FlagLoops;
import gangway.columnar.simd.SelectionLoops;
import gangway.engine.vector.Selections;
import gangway.engine.vector.TextVectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers distinct strings from 0, and hashes each entry of an input dictionary at most once. */
public final class TextKeyEncoder implements KeyEncoder {
    /** In an array by dictionary entry, marks an entry that has not been looked up. */
    public static final int NOT_CACHED = -2;
    /** Clearing this many cache elements costs less than hashing one string. */
    private static final int MAX_ENTRIES_PER_ROW = 64;

    private final StringTable strings;
    private final boolean isReadOnly;
    private final TextHasher hasher = new TextHasher();
    private long[] codes = {};
    private int[] hashes = {};
    private int[] matches = {};
    private int[] newEntries = {};
    private int[] rowCodes = {};
    private long inputDictionaryId = Dictionary.NO_ID;
    private long inputDictionaryRowCount;
    private boolean isCacheValid;
    /** Whether each entry of the input dictionary has its own index as its code. */
    private boolean isIdentity;

    private int[] codeByEntry = {};
    private @Nullable Dictionary outputDictionary;
    private int[] outputCodes = {};

    public TextKeyEncoder() {
        this(new StringTable(), false);
    }

    private TextKeyEncoder(StringTable strings, boolean isReadOnly) {
        this.strings = strings;
        this.isReadOnly = isReadOnly;
    }

    @Override
    public LongVector encodeValues(Vector values, int rowCount) {
        codes = Buffers.ensureCapacity(codes, rowCount);
        if (values instanceof DictionaryVector encoded) {
            TextVector entries = encoded.dictionary().getEntries();
            if (prepareCache(encoded.dictionary(), rowCount)) {
                encodeWithCache(entries, encoded.codes(), rowCount);
            } else {
                encodeStrings(entries, encoded.codes(), rowCount);
            }
        } else {
            encodeStrings((TextVector) values, Selections.getIdentity(), rowCount);
        }
        return new LongVector(codes, values.nulls());
    }

    public int getStringCount() {
        return strings.getSize();
    }

    /** Returns the strings so far, of which there is at least one, by their codes. */
    public Dictionary getDictionary() {
        if (outputDictionary == null || outputDictionary.getSize() != strings.getSize()) {
            outputDictionary = strings.createDictionary();
        }
        return outputDictionary;
    }

    @Override
    public Vector decodeValues(LongVector encoded, int rowCount) {
        outputCodes = Buffers.ensureCapacity(outputCodes, rowCount);
        Codes.narrowCodes(encoded.values(), rowCount, outputCodes);
        boolean[] nulls = encoded.nulls();
        if (nulls != null) {
            FlagLoops.replaceFlagged(outputCodes, nulls, rowCount, 0, outputCodes);
        }
        return new DictionaryVector(outputCodes, getDictionary(), encoded.nulls());
    }

    /** Returns an encoder for similar input: this one if its strings are about those of one dictionary, else an empty one. */
    TextKeyEncoder createSuccessor() {
        return isCacheValid && strings.getSize() <= 2L * codeByEntry.length
                ? this
                : new TextKeyEncoder(strings.createSuccessor(), false);
    }

    @Override
    public KeyEncoder createReadOnlyView() {
        return new TextKeyEncoder(strings, true);
    }

    @Override
    public long getRetainedBytes() {
        return strings.getRetainedBytes() + (long) Integer.BYTES * codeByEntry.length;
    }

    @Override
    public long getGrowthBytes() {
        return strings.getGrowthBytes();
    }

    /** Returns whether enough rows have used {@code dictionary} to pay for a cache of its entries. */
    private boolean prepareCache(Dictionary dictionary, int rowCount) {
        if (dictionary.getId() != inputDictionaryId) {
            inputDictionaryId = dictionary.getId();
            inputDictionaryRowCount = 0;
            isCacheValid = false;
            isIdentity = false;
        }
        inputDictionaryRowCount += rowCount;
        if (!isCacheValid && inputDictionaryRowCount * MAX_ENTRIES_PER_ROW >= dictionary.getSize()) {
            if (codeByEntry.length < dictionary.getSize()) {
                codeByEntry = new int[dictionary.getSize()];
            }
            Arrays.fill(codeByEntry, 0, dictionary.getSize(), NOT_CACHED);
            isCacheValid = true;
            if (dictionary.getSize() <= rowCount) {
                encodeAllEntries(dictionary);
            }
        }
        return isCacheValid;
    }

    private void encodeAllEntries(Dictionary dictionary) {
        encodeStrings(dictionary.getEntries(), Selections.getIdentity(), dictionary.getSize());
        isIdentity = true;
        for (int entryIndex = 0; entryIndex < dictionary.getSize(); entryIndex++) {
            codeByEntry[entryIndex] = (int) codes[entryIndex];
            isIdentity &= codeByEntry[entryIndex] == entryIndex;
        }
    }

    private void encodeWithCache(TextVector entries, int[] entryIndexes, int rowCount) {
        if (isIdentity) {
            Codes.widenCodes(entryIndexes, 0, rowCount, codes);
            return;
        }
        rowCodes = Buffers.ensureCapacity(rowCodes, rowCount);
        newEntries = Buffers.ensureCapacity(newEntries, rowCount);
        Gatherer.gatherInts(codeByEntry, entryIndexes, 0, rowCount, rowCodes, 0);
        int uncachedCount =
                SelectionLoops.selectBetween(rowCodes, entryIndexes, rowCount, NOT_CACHED, NOT_CACHED, newEntries, 0);
        if (uncachedCount > 0) {
            int entryCount = removeRepeatedEntries(codeByEntry, newEntries, uncachedCount);
            encodeStrings(entries, newEntries, entryCount);
            for (int index = 0; index < entryCount; index++) {
                codeByEntry[newEntries[index]] = (int) codes[index];
            }
            Gatherer.gatherInts(codeByEntry, entryIndexes, 0, rowCount, rowCodes, 0);
        }
        Codes.widenCodes(rowCodes, 0, rowCount, codes);
    }

    /** Keeps the first of equal {@code entries}, whose elements of {@code codeByEntry} change from {@link #NOT_CACHED} to -1. Returns their count. */
    public static int removeRepeatedEntries(int[] codeByEntry, int[] entries, int count) {
        int entryCount = 0;
        for (int index = 0; index < count; index++) {
            int entry = entries[index];
            entries[entryCount] = entry;
            entryCount += ~codeByEntry[entry]; // 1 for the first row of an entry, and then 0.
            codeByEntry[entry] = -1;
        }
        return entryCount;
    }

    /** Writes the codes of the first {@code count} {@code rowIndexes} to {@link #codes}. */
    private void encodeStrings(TextVector source, int[] rowIndexes, int count) {
        hashes = Buffers.ensureCapacity(hashes, count);
        matches = Buffers.ensureCapacity(matches, count);
        TextVectors.hashRows(hasher, source, rowIndexes, count, hashes);
        rowCodes = Buffers.ensureCapacity(rowCodes, count);
        strings.findStrings(source, rowIndexes, count, !isReadOnly, hashes, matches, codes, rowCodes);
    }
}
