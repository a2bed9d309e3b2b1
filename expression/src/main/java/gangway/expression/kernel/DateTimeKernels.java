package gangway.expression.kernel;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;

import gangway.columnar.DoubleVector;
import gangway.columnar.IntervalVector;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.value.DateTimes;
import java.time.ZoneOffset;
import java.util.Arrays;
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

    /** Creates a kernel that adds or subtracts intervals with equal months, in a zone whose days all have 24 hours. */
    public static Kernel createIntervalAddition(ArithmeticOperator operator, ZoneOffset zone, Kernel fallback) {
        KernelBuffers buffers = new KernelBuffers();
        MonthAdder monthAdder = new MonthAdder();
        return (arguments, rowCount, nulls) -> {
            long[] timestamps = ((LongVector) arguments[0]).values();
            IntervalVector intervals = (IntervalVector) arguments[1];
            if (hasMonths(intervals, rowCount)) {
                int sign = operator == ArithmeticOperator.ADD ? 1 : -1;
                timestamps = zone.equals(ZoneOffset.UTC)
                        ? monthAdder.addMonths(timestamps, intervals.months(), sign, rowCount)
                        : null;
            }
            long[] results = buffers.getLongs(rowCount);
            boolean isExact = timestamps != null
                    && convertDaysAndTime(intervals, rowCount, results)
                    && addOrSubtract(operator, timestamps, results, results, rowCount)
                    && LongLoops.areInRange(
                            results,
                            nulls,
                            rowCount,
                            DateTimes.MIN_DATE * MICROS_PER_DAY,
                            DateTimes.TIMESTAMP_END_DATE * MICROS_PER_DAY - 1);
            return isExact ? new LongVector(results, nulls) : fallback.apply(arguments, rowCount, nulls);
        };
    }

    /** Creates a kernel that applies {@code addition} to the midnights of dates. */
    public static Kernel createDateAddition(Kernel addition) {
        Kernel conversion =
                createDateToTimestamp(LongKernels.createUnary(0, date -> DateTimes.createTimestamp(date, 0)));
        return (arguments, rowCount, nulls) -> addition.apply(
                new Vector[] {conversion.apply(arguments, rowCount, nulls), arguments[1]}, rowCount, nulls);
    }

    /** Creates a kernel that adds or subtracts two intervals. */
    public static Kernel createIntervalSum(ArithmeticOperator operator, Kernel fallback) {
        KernelBuffers monthBuffers = new KernelBuffers();
        KernelBuffers buffers = new KernelBuffers();
        int sign = operator == ArithmeticOperator.ADD ? 1 : -1;
        return (arguments, rowCount, nulls) -> {
            IntervalVector left = (IntervalVector) arguments[0];
            IntervalVector right = (IntervalVector) arguments[1];
            IntervalVector sums = new IntervalVector(
                    monthBuffers.getInts(rowCount), buffers.getInts(rowCount), buffers.getLongs(rowCount), nulls);
            boolean isExact = addFields(left.months(), sign, right.months(), rowCount, sums.months())
                    && addFields(left.days(), sign, right.days(), rowCount, sums.days())
                    && addOrSubtract(operator, left.micros(), right.micros(), sums.micros(), rowCount);
            return isExact ? sums : fallback.apply(arguments, rowCount, nulls);
        };
    }

    /** Returns false if a field has a magnitude from 2^30, at which a sum might overflow. */
    private static boolean addFields(int[] left, int sign, int[] right, int rowCount, int[] sums) {
        int signBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            sums[rowIndex] = left[rowIndex] + sign * right[rowIndex];
            signBits |= (left[rowIndex] + (1 << 30)) | (right[rowIndex] + (1 << 30));
        }
        return signBits >= 0;
    }

    /** Creates a kernel that multiplies intervals by whole numbers, for which no field carries into the next. */
    public static Kernel createIntervalProduct(Kernel fallback) {
        return new Kernel() {
            private IntervalVector results = IntervalVector.EMPTY;

            @Override
            public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
                results = results.ensureCapacity(rowCount);
                return multiplyFields(
                                (IntervalVector) arguments[0],
                                ((DoubleVector) arguments[1]).values(),
                                rowCount,
                                results)
                        ? results.withNulls(nulls)
                        : fallback.apply(arguments, rowCount, nulls);
            }
        };
    }

    private static boolean multiplyFields(
            IntervalVector intervals, double[] factors, int rowCount, IntervalVector results) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long factor = (int) factors[rowIndex];
            long months = intervals.months()[rowIndex] * factor;
            long days = intervals.days()[rowIndex] * factor;
            double micros = (double) intervals.micros()[rowIndex] * factors[rowIndex];
            if ((double) factor != factors[rowIndex]
                    || (Math.abs(months) | Math.abs(days)) >= Integer.MAX_VALUE
                    || Math.abs(micros) >= LongLoops.MAX_EXACT_DOUBLE) {
                return false;
            }
            results.months()[rowIndex] = (int) months;
            results.days()[rowIndex] = (int) days;
            results.micros()[rowIndex] = (long) micros;
        }
        return true;
    }

    /** Creates a kernel for the hour of the timestamp without a time zone in its second argument. */
    public static Kernel createHourExtraction() {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] timestamps = ((LongVector) arguments[1]).values();
            long[] hours = buffers.getLongs(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                hours[rowIndex] = DateTimes.getTimeOfDay(timestamps[rowIndex]) / DateTimes.MICROS_PER_HOUR;
            }
            return new LongVector(hours, nulls);
        };
    }

    /** Creates a kernel for a sum or difference of dates and day counts. {@code fallback} gets the results outside the usual range. */
    public static Kernel createDayArithmetic(ArithmeticOperator operator, Kernel fallback) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] results = buffers.getLongs(rowCount);
            return addOrSubtract(
                                    operator,
                                    ((LongVector) arguments[0]).values(),
                                    ((LongVector) arguments[1]).values(),
                                    results,
                                    rowCount)
                            && LongLoops.areInRange(
                                    results, nulls, rowCount, DateTimes.MIN_DATE, DateTimes.TIMESTAMP_END_DATE)
                    ? new LongVector(results, nulls)
                    : fallback.apply(arguments, rowCount, nulls);
        };
    }

    private static boolean addOrSubtract(
            ArithmeticOperator operator, long[] left, long[] right, long[] results, int rowCount) {
        return operator == ArithmeticOperator.ADD
                ? LongLoops.add(left, right, results, rowCount)
                : LongLoops.subtract(left, right, results, rowCount);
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
    static boolean convertToMicros(IntervalVector intervals, int rowCount, long[] results) {
        return !hasMonths(intervals, rowCount) && convertDaysAndTime(intervals, rowCount, results);
    }

    private static boolean hasMonths(IntervalVector intervals, int rowCount) {
        int[] months = intervals.months();
        return rowCount > 0 && (months[0] != 0 || !Arrays.equals(months, 0, rowCount - 1, months, 1, rowCount));
    }

    private static boolean convertDaysAndTime(IntervalVector intervals, int rowCount, long[] results) {
        int[] days = intervals.days();
        int excessBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            excessBits |= (days[rowIndex] ^ (days[rowIndex] >> 31)) >> 25;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = days[rowIndex] * MICROS_PER_DAY;
        }
        return excessBits == 0 && LongLoops.add(results, intervals.micros(), results, rowCount);
    }
}
