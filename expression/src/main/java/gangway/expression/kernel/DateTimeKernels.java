package gangway.expression.kernel;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;

import gangway.columnar.IntervalVector;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.value.DateTimes;
import org.jspecify.annotations.Nullable;

/** Loops for the date and time operations whose arguments have too many values to memoize. All values are finite. */
public final class DateTimeKernels {

    private DateTimeKernels() {}

    /** Creates the kernel of {@link DateTimes#subtractTimestamps}, for magnitudes below 2^62. */
    public static Kernel createTimestampDifference() {
        return new Kernel() {
            private IntervalVector results = IntervalVector.EMPTY;

            @Override
            public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
                results = results.ensureCapacity(rowCount);
                long[] micros = results.micros();
                int[] days = results.days();
                LongLoops.subtract(
                        ((LongVector) arguments[0]).values(), ((LongVector) arguments[1]).values(), micros, rowCount);
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    days[rowIndex] = (int) (micros[rowIndex] / MICROS_PER_DAY);
                    micros[rowIndex] -= days[rowIndex] * MICROS_PER_DAY;
                }
                return results.withNulls(nulls);
            }
        };
    }

    /** Creates a kernel for the microseconds of its second argument. It uses {@code fallback} for months and huge intervals. */
    public static Kernel createIntervalEpoch(Kernel fallback) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] results = buffers.getLongs(rowCount);
            return convertToMicros((IntervalVector) arguments[1], rowCount, results)
                    ? new LongVector(results, nulls)
                    : fallback.apply(arguments, rowCount, nulls);
        };
    }

    /** Creates a kernel that adds or subtracts intervals without months, in a zone whose days all have 24 hours. */
    public static Kernel createIntervalAddition(ArithmeticOperator operator, Kernel fallback) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] timestamps = ((LongVector) arguments[0]).values();
            long[] results = buffers.getLongs(rowCount);
            boolean isExact = convertToMicros((IntervalVector) arguments[1], rowCount, results)
                    && (operator == ArithmeticOperator.ADD
                            ? LongLoops.add(timestamps, results, results, rowCount)
                            : LongLoops.subtract(timestamps, results, results, rowCount))
                    && LongLoops.areInRange(
                            results,
                            nulls,
                            rowCount,
                            DateTimes.MIN_DATE * MICROS_PER_DAY,
                            DateTimes.TIMESTAMP_END_DATE * MICROS_PER_DAY - 1);
            return isExact ? new LongVector(results, nulls) : fallback.apply(arguments, rowCount, nulls);
        };
    }

    static Kernel createDateToTimestamp(Kernel fallback) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] dates = ((LongVector) arguments[0]).values();
            if (!LongLoops.areInRange(dates, nulls, rowCount, DateTimes.MIN_DATE, DateTimes.TIMESTAMP_END_DATE - 1)) {
                return fallback.apply(arguments, rowCount, nulls);
            }
            long[] timestamps = buffers.getLongs(rowCount);
            LongLoops.multiplyByConstant(dates, MICROS_PER_DAY, timestamps, rowCount);
            return new LongVector(timestamps, nulls);
        };
    }

    static Kernel createTimestampToDate() {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] timestamps = ((LongVector) arguments[0]).values();
            long[] dates = buffers.getLongs(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                dates[rowIndex] = DateTimes.getDate(timestamps[rowIndex]);
            }
            return new LongVector(dates, nulls);
        };
    }

    /** Returns false if an interval has months, or is so long that its microseconds might overflow. */
    private static boolean convertToMicros(IntervalVector intervals, int rowCount, long[] results) {
        long excessBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long days = intervals.days()[rowIndex];
            long micros = intervals.micros()[rowIndex];
            excessBits |=
                    intervals.months()[rowIndex] | ((days ^ (days >> 63)) >> 25) | ((micros ^ (micros >> 63)) >> 62);
            results[rowIndex] = days * MICROS_PER_DAY + micros;
        }
        return excessBits == 0;
    }
}
