package gangway.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Intervals, with one array for each field. */
public record IntervalVector(int[] months, int[] days, long[] micros, boolean @Nullable [] nulls) implements Vector {
    public static final IntervalVector EMPTY = allocate(0);

    /** Returns this vector if it has room for {@code rowCount} rows, and otherwise a new one without its values. */
    public IntervalVector ensureCapacity(int rowCount) {
        return micros.length >= rowCount ? this : allocate(Buffers.roundCapacity(rowCount));
    }

    private static IntervalVector allocate(int capacity) {
        return new IntervalVector(new int[capacity], new int[capacity], new long[capacity], null);
    }

    @Override
    public IntervalVector withNulls(boolean @Nullable [] nulls) {
        return new IntervalVector(months, days, micros, nulls);
    }

    public Interval getInterval(int rowIndex) {
        return new Interval(months[rowIndex], days[rowIndex], micros[rowIndex]);
    }

    public void setInterval(int rowIndex, Interval interval) {
        months[rowIndex] = interval.months();
        days[rowIndex] = interval.days();
        micros[rowIndex] = interval.micros();
    }

    /** Compares two rows as {@link Interval#compareTo} does. */
    public int compareRows(int rowIndex, IntervalVector other, int otherIndex) {
        int order = Long.compare(
                Interval.normalizeDays(months[rowIndex], days[rowIndex], micros[rowIndex]),
                Interval.normalizeDays(other.months[otherIndex], other.days[otherIndex], other.micros[otherIndex]));
        return order != 0
                ? order
                : Long.compare(
                        Math.floorMod(micros[rowIndex], Interval.MICROS_PER_DAY),
                        Math.floorMod(other.micros[otherIndex], Interval.MICROS_PER_DAY));
    }

    /** Copies the values, but not the null flags, as {@link Arrays#copyOfRange} does. */
    public IntervalVector copyOfRange(int startIndex, int endIndex) {
        return new IntervalVector(
                Arrays.copyOfRange(months, startIndex, endIndex),
                Arrays.copyOfRange(days, startIndex, endIndex),
                Arrays.copyOfRange(micros, startIndex, endIndex),
                null);
    }

    void copyRange(int startIndex, int count, IntervalVector target, int targetIndex) {
        System.arraycopy(months, startIndex, target.months, targetIndex, count);
        System.arraycopy(days, startIndex, target.days, targetIndex, count);
        System.arraycopy(micros, startIndex, target.micros, targetIndex, count);
    }

    void gatherRows(int[] selection, int offset, int count, IntervalVector target, int targetIndex) {
        Gatherer.gatherInts(months, selection, offset, count, target.months, targetIndex);
        Gatherer.gatherInts(days, selection, offset, count, target.days, targetIndex);
        Gatherer.gatherLongs(micros, selection, offset, count, target.micros, targetIndex);
    }
}
