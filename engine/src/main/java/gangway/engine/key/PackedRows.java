package gangway.engine.key;

import static com.google.common.base.Preconditions.checkArgument;

import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import gangway.columnar.simd.ReductionLoops;
import gangway.engine.memory.ArrayPool;
import gangway.engine.memory.PooledArrays;
import gangway.engine.vector.Prefetcher;

/**
 * A fixed number of rows of 64-bit codes, each packed like a key into adjacent words, or into one int if it fits. Reading
 * a random row costs one cache miss instead of one per column. Each {@link Writer} may run on its own thread, and after
 * them each {@link Reader}.
 */
public final class PackedRows {
    private final KeyLayout layout;
    private final int columnCount;
    private final int wordCount;
    private final boolean isNarrow;
    private final int[] narrowRows;
    private final long[] words;

    /** {@code ranges} must cover, for each column, every code that will be stored. */
    public PackedRows(CodeRange[] ranges, int rowCount, PooledArrays arrays) {
        layout = KeyLayout.createNarrow(ranges, null);
        columnCount = ranges.length;
        wordCount = columnCount == 0 ? 0 : layout.getWordCount();
        isNarrow = columnCount > 0 && layout.getBitCount() <= Integer.SIZE;
        narrowRows = arrays.takeArray(ArrayPool.INTS, isNarrow ? rowCount : 0);
        words = arrays.takeArray(ArrayPool.LONGS, isNarrow ? 0 : Math.multiplyExact(rowCount, wordCount));
    }

    public long getRetainedBytes() {
        return (long) Integer.BYTES * narrowRows.length + (long) Long.BYTES * words.length;
    }

    public Writer createWriter() {
        return new Writer();
    }

    public Reader createReader() {
        return new Reader();
    }

    /** Stores rows by position. Confined to one thread. */
    public final class Writer {
        private final PackedKeyIndex.Workspace workspace = new PackedKeyIndex.Workspace();

        public void storeRows(LongVector[] codes, int count, int[] positions) {
            checkArgument(layout.packKeys(codes, count, workspace), "codes are outside the ranges of the layout");
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                if (isNarrow) {
                    scatterInts(workspace.words[0], positions, count, narrowRows);
                } else {
                    scatterWords(workspace.words[wordIndex], positions, count, words, wordCount, wordIndex);
                }
            }
        }
    }

    /** Reads rows by position. Confined to one thread. */
    public final class Reader {
        private final long[][] loadedWords = new long[wordCount][0];
        private final FieldReader fields = new FieldReader(columnCount);
        private final Prefetcher prefetcher = new Prefetcher();
        private int loadedCount;

        /** Loads the rows at the first {@code count} elements of {@code positions}, of which there is at least one. */
        public void loadRows(int[] positions, int count) {
            loadedCount = count;
            if (Prefetcher.exceedsCache(getRetainedBytes())) {
                ReductionLoops.Bounds bounds = prefetcher.estimateBounds(positions, count, Integer.MAX_VALUE);
                prefetchRows(bounds.minimum(), bounds.maximum());
            }
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                long[] target = Buffers.ensureCapacity(loadedWords[wordIndex], count);
                loadedWords[wordIndex] = target;
                if (isNarrow) {
                    gatherInts(narrowRows, positions, count, target);
                } else {
                    gatherWords(words, wordCount, wordIndex, positions, count, target);
                }
            }
        }

        /** Returns a column of the loaded rows, valid until the next load. */
        public LongVector getCodes(int columnIndex) {
            return fields.unpackCodes(layout, columnIndex, loadedWords, 0, loadedCount);
        }

        private void prefetchRows(int startRow, int endRow) {
            if (isNarrow) {
                prefetcher.prefetchRange(narrowRows, startRow, endRow, loadedCount);
            } else {
                prefetcher.prefetchRange(words, startRow * wordCount, endRow * wordCount, loadedCount);
            }
        }
    }

    private static void scatterInts(long[] source, int[] positions, int count, int[] rows) {
        for (int index = 0; index < count; index++) {
            rows[positions[index]] = (int) source[index];
        }
    }

    private static void scatterWords(
            long[] source, int[] positions, int count, long[] words, int stride, int wordIndex) {
        for (int index = 0; index < count; index++) {
            words[positions[index] * stride + wordIndex] = source[index];
        }
    }

    private static void gatherInts(int[] rows, int[] positions, int count, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = rows[positions[index]];
        }
    }

    private static void gatherWords(
            long[] words, int stride, int wordIndex, int[] positions, int count, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = words[positions[index] * stride + wordIndex];
        }
    }
}
