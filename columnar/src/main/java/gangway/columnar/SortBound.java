package gangway.columnar;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The value of its first sort key, an integer, after which a top-N needs no rows. The top-N tightens it while it runs,
 * and the scan below skips blocks and rows by it. Thread-safe.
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

    /** Returns whether a key of {@code type} can have a bound, which is then a value of a {@link LongVector}. */
    public static boolean isSuitable(DataType type) {
        return type.getRepresentation() == TypeKind.Representation.LONG || type.hasFixedScale();
    }

    public boolean isNullsFirst() {
        return isNullsFirst;
    }

    public boolean isDescending() {
        return isDescending;
    }

    /** Records that enough rows sort no later than {@code value}. */
    public void tightenTo(long value) {
        maximum.accumulateAndGet(isDescending ? ~value : value, Math::min);
    }

    /** Returns whether the bound excludes a value from {@code least} to {@code greatest}. */
    public boolean excludesAny(long least, long greatest) {
        return (isDescending ? ~least : greatest) > maximum.get();
    }

    /** Removes from {@code selection} rows that are not needed. {@code keys} has one element for each row of the batch. */
    public void retainRows(LongVector keys, RowSelection selection) {
        long limit = maximum.get();
        if (limit != UNBOUNDED) {
            selection.markBetween(
                    keys.values(), isDescending ? ~limit : Long.MIN_VALUE, isDescending ? Long.MAX_VALUE : limit);
            boolean[] nulls = keys.nulls();
            if (nulls != null && isNullsFirst) {
                selection.markFlags(nulls, true);
            }
            selection.retainMarked();
            if (nulls != null && !isNullsFirst) {
                selection.retainFlags(nulls, false);
            }
        }
    }

    /** Returns false if no row is needed of a block whose non-null values are from {@code least} to {@code greatest}. */
    public boolean needsBlock(long least, long greatest, boolean hasNulls) {
        // An all-NULL block is needed without a bound, because no image exceeds UNBOUNDED.
        return (hasNulls && isNullsFirst) || (isDescending ? ~greatest : least) <= maximum.get();
    }
}
