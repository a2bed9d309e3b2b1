package gangway.engine.join;

import com.google.common.math.IntMath;
import gangway.columnar.Batch;
import gangway.engine.sort.RadixSorter;
import gangway.engine.vector.Columns;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the build rows of one key that can satisfy two inequalities of the residual, such as the periods that contain a
 * timestamp. The rows are sorted for the first inequality, and a binary tree of maxima skips those that fail the second,
 * so each candidate costs logarithmic time. If that order also sorts them for the second, as for a band around one column, the
 * candidates are consecutive and need no tree. The residual still decides each pair. Immutable.
 */
final class RangeIndex {
    static final int BYTES_PER_ROW = Integer.BYTES + 3 * Long.BYTES;

    /** With fewer rows per key, testing all of them costs less than the index. */
    private static final int MIN_ROWS_PER_KEY = 32;

    private final Inequality first;
    private final Inequality second;

    /** The table's positions, sorted within each key by {@link #firstImages}. An entry is an index of both arrays. */
    private final int[] positions;

    private final long[] firstImages;

    /** Level 0 has the second image of each entry, and each higher level the maximum of two nodes of the level below. */
    private final long[][] secondMaxima;

    /** Whether the second images descend within each key. {@link #secondMaxima} then has only level 0. */
    private final boolean isBand;

    RangeIndex(TableLayout layout, BuildPayload payload, int[] keyOffsets, Runnable checkpoint) {
        int rowCount = keyOffsets[keyOffsets.length - 1];
        List<Inequality> inequalities = new BandChooser(payload, keyOffsets).choosePair(Inequality.fromLayout(layout));
        first = inequalities.getFirst();
        second = inequalities.getLast();
        positions = Columns.createRange(0, rowCount);
        firstImages = readImages(first, payload, checkpoint);
        RadixSorter sorter = new RadixSorter(firstImages, positions, checkpoint);
        for (int keyId = 0; keyId + 1 < keyOffsets.length; keyId++) {
            sorter.sortRange(keyOffsets[keyId], keyOffsets[keyId + 1]);
        }
        long[] secondImages = readImages(second, payload, checkpoint);
        isBand = tryMakeDescending(secondImages, keyOffsets);
        secondMaxima = new long[isBand ? 1 : IntMath.log2(rowCount, RoundingMode.CEILING) + 1][];
        secondMaxima[0] = secondImages;
        for (int level = 1; level < secondMaxima.length; level++) {
            long[] children = secondMaxima[level - 1];
            secondMaxima[level] = new long[Math.ceilDiv(children.length, 2)];
            Arrays.setAll(
                    secondMaxima[level],
                    node -> Math.max(children[2 * node], children[Math.min(2 * node + 1, children.length - 1)]));
        }
    }

    /**
     * Returns whether {@code secondImages} descend within each key, once those of the entries with the least first image are raised.
     * These are mostly NULL, and a higher image only adds candidates.
     */
    private boolean tryMakeDescending(long[] secondImages, int[] keyOffsets) {
        for (int keyId = 0; keyId + 1 < keyOffsets.length; keyId++) {
            for (int entry = keyOffsets[keyId]; entry < keyOffsets[keyId + 1]; entry++) {
                if (firstImages[entry] == Long.MIN_VALUE) {
                    secondImages[entry] = Long.MAX_VALUE;
                } else if (entry > keyOffsets[keyId] && secondImages[entry] > secondImages[entry - 1]) {
                    return false;
                }
            }
        }
        return true;
    }

    long getRetainedBytes() {
        return (long) (isBand ? BYTES_PER_ROW - Long.BYTES : BYTES_PER_ROW) * positions.length;
    }

    /** Returns whether a row shares its key with enough others, on average over the rows. */
    static boolean isSuitable(int[] keyOffsets) {
        return estimateRowsPerKey(keyOffsets) >= MIN_ROWS_PER_KEY;
    }

    /** Returns the number of rows that have a row's key, on average over the rows. */
    static long estimateRowsPerKey(int[] keyOffsets) {
        long pairCount = 0;
        for (int keyId = 0; keyId + 1 < keyOffsets.length; keyId++) {
            long count = (long) keyOffsets[keyId + 1] - keyOffsets[keyId];
            pairCount += count * count;
        }
        return pairCount / keyOffsets[keyOffsets.length - 1];
    }

    /** Searches for the rows of one probe batch at a time. Confined to one driver. */
    final class Finder implements CandidateFinder {
        private final long[] firstBounds = new long[Batch.MAX_ROW_COUNT];
        private final long[] secondBounds = new long[Batch.MAX_ROW_COUNT];

        @Override
        public void loadBatch(Batch probe) {
            first.computeProbeImages(probe.getColumn(first.probeColumn()), probe.rowCount(), firstBounds);
            second.computeProbeImages(probe.getColumn(second.probeColumn()), probe.rowCount(), secondBounds);
        }

        @Override
        public int findFirstEntry(int probeRow, int start, int end) {
            long bound = firstBounds[probeRow];
            int low = start;
            for (int length = end - start; length > 1; length -= length / 2) {
                low += firstImages[low + length / 2 - 1] < bound ? length / 2 : 0;
            }
            return firstImages[low] < bound ? end : findEntry(probeRow, low, end);
        }

        @Override
        public int findEntry(int probeRow, int start, int end) {
            long bound = secondBounds[probeRow];
            if (start < end && secondMaxima[0][start] >= bound) {
                return start;
            }
            for (int entry = start, level = 0; entry < end && !isBand; ) {
                if (secondMaxima[level][entry >> level] < bound) {
                    entry += 1 << level;
                    level = Integer.numberOfTrailingZeros(entry);
                } else if (level-- == 0) {
                    return entry;
                }
            }
            return end;
        }

        @Override
        public int copyRun(int probeRow, int start, int end, int[] target, int targetIndex) {
            long bound = secondBounds[probeRow];
            long[] images = secondMaxima[0];
            int last = start;
            while (last + 1 < end && images[last + 1] >= bound) {
                last++;
            }
            System.arraycopy(positions, start, target, targetIndex, last - start);
            return last - start;
        }

        @Override
        public int getPosition(int entry) {
            return positions[entry];
        }
    }

    private long[] readImages(Inequality inequality, BuildPayload payload, Runnable checkpoint) {
        BuildPayload.Reader reader = payload.createReader();
        long[] images = new long[positions.length];
        long[] batchImages = new long[Batch.MAX_ROW_COUNT];
        for (int start = 0; start < positions.length; start += Batch.MAX_ROW_COUNT) {
            int count = Math.min(Batch.MAX_ROW_COUNT, positions.length - start);
            reader.loadRows(Arrays.copyOfRange(positions, start, start + count), count);
            inequality.computeBuildImages(reader.getColumn(inequality.buildColumn()), count, batchImages);
            System.arraycopy(batchImages, 0, images, start, count);
            checkpoint.run();
        }
        return images;
    }
}
