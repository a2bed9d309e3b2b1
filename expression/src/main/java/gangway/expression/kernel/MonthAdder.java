package gangway.expression.kernel;

import gangway.expression.value.DateTimes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Adds months to timestamps without a time zone, and keeps the distance by which that moved each of the latest dates. Not thread-safe. */
final class MonthAdder {
    private static final int SLOT_COUNT = 1024;

    /** With these magnitudes, from 1970, every result is within the range of a timestamp. */
    private static final long MAX_TIMESTAMP = 1L << 56;

    private static final int MAX_MONTH_COUNT = 12 * 4000;

    private final KernelBuffers buffers = new KernelBuffers();

    /** A date in the upper half, and its distance in days in the lower. No distance is zero. */
    private long[] slots = {};

    private int monthCount;

    /** Returns null unless the rows are many and usual, and all intervals have the same months. */
    long @Nullable [] addMonths(long[] timestamps, int[] months, int sign, int rowCount) {
        if (rowCount < SLOT_COUNT / 16
                || !Arrays.equals(months, 0, rowCount - 1, months, 1, rowCount)
                || Math.abs((long) months[0]) > MAX_MONTH_COUNT
                || !LongLoops.areInRange(timestamps, null, rowCount, -MAX_TIMESTAMP, MAX_TIMESTAMP)) {
            return null;
        }
        if (sign * months[0] != monthCount || slots.length == 0) {
            monthCount = sign * months[0];
            slots = new long[SLOT_COUNT];
        }
        long[] results = buffers.getLongs(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = timestamps[rowIndex]
                    + findDistance(DateTimes.getDate(timestamps[rowIndex])) * DateTimes.MICROS_PER_DAY;
        }
        return results;
    }

    private int findDistance(long date) {
        int index = (int) date & (SLOT_COUNT - 1);
        if (slots[index] >> Integer.SIZE != date || slots[index] == 0) {
            slots[index] = (date << Integer.SIZE) | ((DateTimes.addMonths(date, monthCount) - date) & 0xFFFF_FFFFL);
        }
        return (int) slots[index];
    }
}
