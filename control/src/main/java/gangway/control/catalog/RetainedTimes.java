package gangway.control.catalog;

import java.util.Arrays;

/**
 * The times at which a table must stay readable: all from {@code horizonMicros}, and those of its snapshots.
 *
 * @param snapshotTimes in ascending order
 */
public record RetainedTimes(long horizonMicros, long[] snapshotTimes) {
    /** Returns whether one of the times is at least {@code startMicros} and less than {@code endMicros}. */
    public boolean overlapsRange(long startMicros, long endMicros) {
        return (endMicros > horizonMicros && endMicros > startMicros) || countSnapshots(startMicros, endMicros) > 0;
    }

    public int countSnapshots(long startMicros, long endMicros) {
        return Math.max(0, countEarlierSnapshots(endMicros) - countEarlierSnapshots(startMicros));
    }

    /** Returns the earliest of the times. A read cannot distinguish it from an earlier timestamp. */
    public long getEarliestMicros() {
        return snapshotTimes.length == 0 ? horizonMicros : Math.min(horizonMicros, snapshotTimes[0]);
    }

    /** Returns the times from {@code startMicros}. */
    RetainedTimes startAt(long startMicros) {
        return new RetainedTimes(
                Math.max(horizonMicros, startMicros),
                Arrays.copyOfRange(snapshotTimes, countEarlierSnapshots(startMicros), snapshotTimes.length));
    }

    private int countEarlierSnapshots(long timeMicros) {
        int index = Arrays.binarySearch(snapshotTimes, timeMicros);
        return index < 0 ? -index - 1 : index;
    }
}
