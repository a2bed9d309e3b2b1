package gangway.engine.sort;

import com.google.common.primitives.Longs;
import gangway.engine.vector.Selections;
import java.util.Arrays;

/** The least few key images of each partition, each set as a heap with its greatest first. Not thread-safe. */
final class RankThresholds {
    private final int limit;
    private final boolean isDense;
    private long[] heaps = {};

    /** Keeps {@code limit} images for each partition, which are all different if {@code isDense}. */
    RankThresholds(int limit, boolean isDense) {
        this.limit = limit;
        this.isDense = isDense;
    }

    void growPartitions(int partitionCount) {
        int length = heaps.length;
        heaps = Longs.ensureCapacity(heaps, partitionCount * limit, length);
        Arrays.fill(heaps, length, heaps.length, Long.MAX_VALUE);
    }

    /** Adds the images of a batch, writes the rows that are still among the least to {@code selection}, and returns their count. */
    int addImages(long[] partitions, long[] images, int rowCount, int[] selection) {
        int count = selectRows(partitions, images, Selections.getIdentity(), rowCount, selection);
        // Descending input would replace an image for every row.
        boolean isReversed = count > 0 && images[selection[0]] > images[selection[count - 1]];
        for (int index = 0; index < count; index++) {
            int rowIndex = selection[isReversed ? count - 1 - index : index];
            int heapStart = (int) partitions[rowIndex] * limit;
            if (images[rowIndex] < heaps[heapStart] && !(isDense && containsImage(heapStart, images[rowIndex]))) {
                replaceGreatest(heapStart, images[rowIndex]);
            }
        }
        return selectRows(partitions, images, selection, count, selection);
    }

    /** Writes those of {@code rows} whose image is among the least of its partition to {@code selection}, and returns their count. */
    int selectRows(long[] partitions, long[] images, int[] rows, int rowCount, int[] selection) {
        int count = 0;
        for (int index = 0; index < rowCount; index++) {
            int rowIndex = rows[index];
            selection[count] = rowIndex;
            count += images[rowIndex] <= heaps[(int) partitions[rowIndex] * limit] ? 1 : 0;
        }
        return count;
    }

    private boolean containsImage(int heapStart, long image) {
        for (int index = heapStart; index < heapStart + limit; index++) {
            if (heaps[index] == image) {
                return true;
            }
        }
        return false;
    }

    private void replaceGreatest(int heapStart, long image) {
        int parent = 0;
        for (int child = 1; child < limit; child = 2 * parent + 1) {
            child += child + 1 < limit && heaps[heapStart + child + 1] > heaps[heapStart + child] ? 1 : 0;
            if (heaps[heapStart + child] <= image) {
                break;
            }
            heaps[heapStart + parent] = heaps[heapStart + child];
            parent = child;
        }
        heaps[heapStart + parent] = image;
    }
}
