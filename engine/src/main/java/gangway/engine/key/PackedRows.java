package gangway.engine.key;

import static com.google.common.base.Preconditions.checkArgument;

import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import gangway.engine.vector.Prefetcher;

/**
 * A fixed number of rows of 64-bit codes, each packed into adjacent words like a key. Reading a random row costs one
 * cache miss instead of one per column. One thread stores; afterwards each {@link Reader} may run on its own.
 */
public final class PackedRows {
    private final KeyLayout layout;
    private final int columnCount;
    private final int wordCount;
    private final long[] words;
    private final PackedKeyIndex.Workspace workspace = new PackedKeyIndex.Workspace();

    /** {@code ranges} must cover, for each column, every code that will be stored. */
    public PackedRows(CodeRange[] ranges, int rowCount) {
        layout = KeyLayout.createNarrow(ranges, null);
        columnCount = ranges.length;
        wordCount = columnCount == 0 ? 0 : layout.getWordCount();
        words = new long[Math.multiplyExact(rowCount, wordCount)];
    }

    /** Stores {@code count} rows at the elements of {@code positions} from {@code offset}. */
    public void storeRows(LongVector[] codes, int count, int[] positions, int offset) {
        checkArgument(layout.packKeys(codes, count, workspace), "codes are outside the ranges of the layout");
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            long[] source = workspace.words[wordIndex];
            for (int index = 0; index < count; index++) {
                words[positions[offset + index] * wordCount + wordIndex] = source[index];
            }
        }
    }

    public long getRetainedBytes() {
        return (long) Long.BYTES * words.length;
    }

    public Reader createReader() {
        return new Reader();
    }

    /** Reads rows by position. Confined to one thread. */
    public final class Reader {
        private final long[][] loadedWords = new long[wordCount][0];
        private final FieldReader fields = new FieldReader(columnCount);
        private int loadedCount;
        private final Prefetcher prefetcher = new Prefetcher();

        private Reader() {}

        public void loadRows(int[] positions, int count) {
            loadedCount = count;
            prefetcher.prefetchLongs(words, wordCount, positions, count);
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                loadedWords[wordIndex] = Buffers.ensureCapacity(loadedWords[wordIndex], count);
                gatherWords(words, wordCount, wordIndex, positions, count, loadedWords[wordIndex]);
            }
        }

        /** Returns a column of the loaded rows, valid until the next load. */
        public LongVector getCodes(int columnIndex) {
            return fields.unpackCodes(layout, columnIndex, loadedWords, 0, loadedCount);
        }
    }

    private static void gatherWords(
            long[] words, int stride, int wordIndex, int[] positions, int count, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = words[positions[index] * stride + wordIndex];
        }
    }
}
