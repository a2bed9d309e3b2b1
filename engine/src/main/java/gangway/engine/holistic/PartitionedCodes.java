package gangway.engine.holistic;

import com.google.common.math.IntMath;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.key.KeyTable;
import gangway.expression.Checkpoints;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values of each group, if they are too sparse for a bitmap. It appends each pair of a group and a value's
 * code to one of many logs by its hash, and removes the duplicates later, one log at a time, so that no lookup misses
 * the CPU cache.
 */
final class PartitionedCodes implements GroupedValues {
    private static final int LOG_BIT_COUNT = 6;
    private static final int LOG_COUNT = 1 << LOG_BIT_COUNT;
    private static final int MAX_SINGLE_LOG_SIZE = 1 << 16;
    private static final int MIN_COMPACTED_COUNT = 1 << 14;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Null if the values are integers, which are their own codes. */
    private final @Nullable KeyTable numbering;

    /** The pairs of each log start at index 1. */
    private long[][] codesByLog = new long[1][1];

    private int[][] groupsByLog = new int[1][1];
    private int[] sizes = new int[1];

    private int[] slots = {};
    private int[] ids = {};
    private long[] codes = {};
    private long capacity;
    private long pairCount;

    /** The pairs that the last compaction kept. */
    private long distinctCount;

    /** The fraction of the appended pairs that the last compaction kept. */
    private double newFraction;

    PartitionedCodes(List<DataType> types) {
        numbering = areOwnCodes(types) ? null : new KeyTable(types);
    }

    static boolean areOwnCodes(List<DataType> types) {
        return types.size() == 1 && types.getFirst().getRepresentation() == TypeKind.Representation.LONG;
    }

    @Override
    public void addValues(int[] groups, Vector[] columns, int rowCount) {
        if (numbering == null) {
            appendPairs(groups, ((LongVector) columns[0]).values(), rowCount);
        } else {
            growBuffers(rowCount);
            numbering.insertKeys(columns, rowCount, ids);
            Codes.widenCodes(ids, 0, rowCount, codes);
            appendPairs(groups, codes, rowCount);
        }
        pairCount += rowCount;
        if (pairCount >= Math.max(MIN_COMPACTED_COUNT, (newFraction > 0.5 ? 8 : 4) * distinctCount)) {
            removeDuplicates();
        }
    }

    @Override
    public int getNumberedValueCount() {
        return numbering == null ? 0 : numbering.getKeyCount();
    }

    @Override
    public long getEntryCount() {
        return distinctCount + (long) (newFraction * (double) (pairCount - distinctCount));
    }

    @Override
    public void readEntries(boolean needsValues, GroupedRowConsumer consumer) {
        removeDuplicates();
        readPairs(needsValues, consumer);
    }

    @Override
    public void readRows(GroupedRowConsumer consumer) {
        if (newFraction < DuplicateSampler.MAX_NEW_FRACTION) {
            removeDuplicates();
        }
        readPairs(true, consumer);
    }

    @Override
    public long getRetainedBytes() {
        return (Long.BYTES + Integer.BYTES) * capacity
                + (long) Integer.BYTES * slots.length
                + (numbering == null ? 0 : numbering.getRetainedBytes());
    }

    private void appendPairs(int[] groups, long[] newCodes, int rowCount) {
        if (sizes.length == 1 && sizes[0] + rowCount <= MAX_SINGLE_LOG_SIZE) {
            growLog(0, sizes[0] + rowCount);
            System.arraycopy(newCodes, 0, codesByLog[0], sizes[0] + 1, rowCount);
            System.arraycopy(groups, 0, groupsByLog[0], sizes[0] + 1, rowCount);
            sizes[0] += rowCount;
            return;
        }
        if (sizes.length == 1) {
            divideLog(groupsByLog[0], codesByLog[0], sizes[0]);
        }
        scatterPairs(groups, newCodes, 0, rowCount);
    }

    private void divideLog(int[] groups, long[] logCodes, int size) {
        int length = 2 * MAX_SINGLE_LOG_SIZE / LOG_COUNT;
        codesByLog = new long[LOG_COUNT][length];
        groupsByLog = new int[LOG_COUNT][length];
        sizes = new int[LOG_COUNT];
        capacity = (long) LOG_COUNT * length;
        scatterPairs(groups, logCodes, 1, size + 1);
    }

    private void scatterPairs(int[] groups, long[] newCodes, int start, int end) {
        for (int rowIndex = start; rowIndex < end; rowIndex++) {
            int log = (int) (hashPair(newCodes[rowIndex], groups[rowIndex]) >>> (Long.SIZE - LOG_BIT_COUNT));
            int index = ++sizes[log];
            if (index == codesByLog[log].length) {
                growLog(log, index);
            }
            codesByLog[log][index] = newCodes[rowIndex];
            groupsByLog[log][index] = groups[rowIndex];
        }
    }

    private void growLog(int log, int size) {
        if (size < codesByLog[log].length) {
            return;
        }
        int length = 2 * size;
        capacity += length - codesByLog[log].length;
        codesByLog[log] = Arrays.copyOf(codesByLog[log], length);
        groupsByLog[log] = Arrays.copyOf(groupsByLog[log], length);
    }

    private void removeDuplicates() {
        if (pairCount == distinctCount) {
            return;
        }
        long keptCount = 0;
        for (int log = 0; log < sizes.length; log++) {
            int slotBitCount = IntMath.log2(2 + 3 * sizes[log], RoundingMode.CEILING);
            slots = Buffers.ensureCapacity(slots, 1 << slotBitCount);
            Arrays.fill(slots, 0, 1 << slotBitCount, 0);
            sizes[log] = compactLog(codesByLog[log], groupsByLog[log], sizes[log], slots, slotBitCount);
            keptCount += sizes[log];
            Checkpoints.passCheckpoint();
        }
        newFraction = (double) (keptCount - distinctCount) / (double) (pairCount - distinctCount);
        pairCount = keptCount;
        distinctCount = keptCount;
    }

    /** Passes on the pairs in full batches, although a log may be short. */
    private void readPairs(boolean needsValues, GroupedRowConsumer consumer) {
        int[] groups = new int[(int) Math.min(pairCount, Batch.MAX_ROW_COUNT)];
        growBuffers(groups.length);
        int count = 0;
        long remainingCount = pairCount;
        for (int log = 0; log < sizes.length; log++) {
            for (int start = 0, length; start < sizes[log]; start += length) {
                length = Math.min(sizes[log] - start, groups.length - count);
                System.arraycopy(groupsByLog[log], start + 1, groups, count, length);
                System.arraycopy(codesByLog[log], start + 1, codes, count, needsValues ? length : 0);
                count += length;
                remainingCount -= length;
                if (count == groups.length || remainingCount == 0) {
                    consumer.addValues(groups, needsValues ? decodeValues(count) : new Vector[0], count);
                    count = 0;
                }
            }
        }
    }

    private Vector[] decodeValues(int count) {
        if (numbering == null) {
            return new Vector[] {new LongVector(codes, null)};
        }
        Codes.narrowCodes(codes, count, ids);
        return numbering.gatherKeys(ids, count);
    }

    private void growBuffers(int rowCount) {
        ids = Buffers.ensureCapacity(ids, rowCount);
        codes = Buffers.ensureCapacity(codes, rowCount);
    }

    /**
     * Moves the distinct pairs to the front, and returns their count. A slot holds the index of a pair. Index 0 holds
     * the current pair, so an empty slot matches it, and only a collision takes a branch.
     */
    private static int compactLog(long[] codes, int[] groups, int size, int[] slots, int slotBitCount) {
        int keptCount = 0;
        for (int index = 1; index <= size; index++) {
            long code = codes[index];
            int group = groups[index];
            codes[0] = code;
            groups[0] = group;
            int slotIndex = (int) (hashPair(code, group) << LOG_BIT_COUNT >>> (Long.SIZE - slotBitCount));
            while (((codes[slots[slotIndex]] ^ code) | (groups[slots[slotIndex]] ^ group)) != 0) {
                slotIndex = (slotIndex + 1) & ((1 << slotBitCount) - 1);
            }
            int newMask = (slots[slotIndex] - 1) >> 31;
            codes[keptCount + 1] = code;
            groups[keptCount + 1] = group;
            keptCount -= newMask;
            slots[slotIndex] |= keptCount & newMask;
        }
        return keptCount;
    }

    private static long hashPair(long code, int group) {
        long hash = code * MULTIPLIER + group;
        return (hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER;
    }
}
