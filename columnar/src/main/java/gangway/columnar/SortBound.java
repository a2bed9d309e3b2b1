package gangway.columnar;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The value of its first sort key, an integer, after which a top-N needs no rows. The top-N tightens it while it runs,
 * and the scan below skips blocks by it. Thread-safe.
 */
public final class SortBound {
    private static final long UNBOUNDED = Long.MAX_VALUE;

    private final boolean isDescending;
    private final boolean isNullsFirst;

    /** The value, or its complement if the order is descending. */
    private final AtomicLong maximum = new AtomicLong(UNBOUNDED);

    public SortBound(boolean isDescending, boolean isNullsFirst) {
        this.isDescending = isDescending;
        this.isNullsFirst = isNullsFirst;
    }

    public boolean isDescending() {
        return isDescending;
    }

    /** Records that enough rows sort no later than {@code value}. */
    public void tightenTo(long value) {
        maximum.accumulateAndGet(isDescending ? ~value : value, Math::min);
    }

    /** Returns false if no row is needed of a block whose non-null values are from {@code least} to {@code greatest}. */
    public boolean needsBlock(long least, long greatest, boolean hasNulls) {
        // An all-NULL block is needed without a bound, because no image exceeds UNBOUNDED.
        return (hasNulls && isNullsFirst) || (isDescending ? ~greatest : least) <= maximum.get();
    }
}
