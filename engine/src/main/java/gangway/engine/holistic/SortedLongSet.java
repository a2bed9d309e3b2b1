package gangway.engine.holistic;

import com.google.common.primitives.Longs;
import gangway.engine.sort.WordSorter;
import java.nio.LongBuffer;

/** A set of non-negative longs. It appends them, and removes duplicates by sorting, which accesses no memory at random. */
final class SortedLongSet {
    private static final int MIN_COMPACTED_COUNT = 1 << 14;

    private final WordSorter sorter = new WordSorter();
    private long[] members = {};
    private int count;
    /** The leading members that are sorted and distinct. */
    private int distinctCount;
    /** The fraction of the appended members that the last compaction kept. */
    private double newFraction;

    void addMembers(long[] newMembers, int newCount) {
        members = Longs.ensureCapacity(members, count + newCount, count);
        System.arraycopy(newMembers, 0, members, count, newCount);
        count += newCount;
        if (count >= Math.max(MIN_COMPACTED_COUNT, (newFraction > 0.5 ? 8L : 4L) * distinctCount)) {
            removeDuplicates();
        }
    }

    long estimateCount() {
        return distinctCount + (long) (newFraction * (count - distinctCount));
    }

    /** Returns a view of the members, with duplicates of those that were added since {@link #removeDuplicates}. */
    LongBuffer listMembers() {
        return LongBuffer.wrap(members, 0, count);
    }

    /** Includes the sorter's copy. */
    long getRetainedBytes() {
        return 2L * Long.BYTES * members.length;
    }

    void removeDuplicates() {
        if (count == distinctCount) {
            return;
        }
        sorter.sortWords(members, 0, count, 0);
        int keptCount = 0;
        long previous = -1;
        for (int index = 0; index < count; index++) {
            long member = members[index];
            members[keptCount] = member;
            keptCount += (int) ((previous - member) >>> 63);
            previous = member;
        }
        newFraction = (double) (keptCount - distinctCount) / (count - distinctCount);
        count = keptCount;
        distinctCount = keptCount;
    }
}
