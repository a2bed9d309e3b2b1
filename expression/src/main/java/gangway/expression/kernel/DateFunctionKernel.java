package gangway.expression.kernel;

import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.expression.value.DateTimes;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies a function that depends only on the date of its last argument, a date or a timestamp. A column has few
 * distinct dates, so a direct-mapped cache replaces the calendar arithmetic by one lookup per row.
 */
public final class DateFunctionKernel implements Kernel {
    private static final int MAX_SLOT_COUNT = 4096;
    private static final int NO_DATE = Integer.MIN_VALUE;

    private final boolean isTimestamp;
    private final LongUnaryOperator function;
    private final Buffers buffers = new Buffers();
    private int[] cachedDates = {};
    private long[] cachedResults = {};

    public DateFunctionKernel(TypeKind argumentKind, LongUnaryOperator function) {
        isTimestamp = argumentKind != TypeKind.DATE;
        this.function = function;
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        reserveSlots(Math.min(2 * Buffers.getCapacity(rowCount), MAX_SLOT_COUNT));
        long[] values = ((LongVector) arguments[arguments.length - 1]).values();
        long[] results = buffers.getLongs(rowCount);
        int[] slotDates = cachedDates;
        long[] slotResults = cachedResults;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int date = (int) (isTimestamp ? DateTimes.getDate(values[rowIndex]) : values[rowIndex]);
            int slot = date & (slotDates.length - 1);
            if (slotDates[slot] != date && (nulls == null || !nulls[rowIndex])) {
                slotResults[slot] = function.applyAsLong(date);
                slotDates[slot] = date;
            }
            results[rowIndex] = slotResults[slot];
        }
        return new LongVector(results, nulls);
    }

    private void reserveSlots(int slotCount) {
        if (cachedDates.length < slotCount) {
            cachedDates = new int[slotCount];
            cachedResults = new long[slotCount];
            Arrays.fill(cachedDates, NO_DATE);
        }
    }
}
