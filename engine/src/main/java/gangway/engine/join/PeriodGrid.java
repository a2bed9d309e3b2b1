package gangway.engine.join;

import com.google.common.math.LongMath;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The position of the period that contains each value, for each key. A few hundred keys and some years of dates fit. Immutable. */
final class PeriodGrid {
    /** 1 MiB, of which a batch of nearby dates reads a small part. */
    private static final int MAX_CELL_COUNT = 1 << 18;

    /** One below the least bound. No period starts or ends outside the range, so any other value equals one of its ends. */
    private final long minimum;

    private final long maximum;
    private final int keyCount;

    /** By value and then by key id; -1 where no period applies. */
    private final int[] positions;

    private PeriodGrid(long minimum, long maximum, int keyCount) {
        this.minimum = minimum;
        this.maximum = maximum;
        this.keyCount = keyCount;
        positions = new int[(int) (maximum - minimum + 1) * keyCount];
        Arrays.fill(positions, -1);
    }

    /** Returns null if the grid would be too large. The arguments are the arrays of a {@link PeriodIndex}. */
    static @Nullable PeriodGrid tryCreate(int[] entryOffsets, int[] entryPositions, long[] starts, long[] ends) {
        int keyCount = entryOffsets.length - 1;
        long lower = Long.MAX_VALUE;
        long upper = Long.MIN_VALUE;
        for (int entry = 0; entry < entryOffsets[keyCount]; entry++) {
            for (long bound : new long[] {starts[entry], ends[entry]}) {
                if (bound != Long.MIN_VALUE && bound != Long.MAX_VALUE) {
                    lower = Math.min(lower, bound);
                    upper = Math.max(upper, bound);
                }
            }
            if (starts[entry] == Long.MAX_VALUE || ends[entry] == Long.MIN_VALUE) {
                return null;
            }
        }
        if (lower > upper || LongMath.saturatedSubtract(upper, lower) >= MAX_CELL_COUNT / keyCount - 2) {
            return null;
        }
        PeriodGrid grid = new PeriodGrid(lower - 1, upper + 1, keyCount);
        for (int keyId = 0; keyId < keyCount; keyId++) {
            for (int entry = entryOffsets[keyId]; entry < entryOffsets[keyId + 1]; entry++) {
                for (int cell = grid.getCell(starts[entry], keyId), last = grid.getCell(ends[entry], keyId);
                        cell <= last;
                        cell += keyCount) {
                    grid.positions[cell] = entryPositions[entry];
                }
            }
        }
        return grid;
    }

    /** Replaces each key id by the position of that key's period that contains the corresponding value, or by -1. */
    void findPositions(long[] values, int count, int[] keyIds) {
        for (int index = 0; index < count; index++) {
            keyIds[index] = positions[getCell(values[index], keyIds[index])];
        }
    }

    long getRetainedBytes() {
        return (long) Integer.BYTES * positions.length;
    }

    private int getCell(long value, int keyId) {
        return (int) (Math.min(Math.max(value, minimum), maximum) - minimum) * keyCount + keyId;
    }
}
