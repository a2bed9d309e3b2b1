package gangway.engine.key;

import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import gangway.columnar.simd.FlagLoops;

/** The bounds of the codes seen in one key column. */
public final class CodeRange {
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;
    private boolean isNullable;

    private long[] nonNullValues = {};

    public void clear() {
        minimum = Long.MAX_VALUE;
        maximum = Long.MIN_VALUE;
        isNullable = false;
    }

    public void includeRange(CodeRange other) {
        minimum = Math.min(minimum, other.minimum);
        maximum = Math.max(maximum, other.maximum);
        isNullable |= other.isNullable;
    }

    public void includeCodes(LongVector codes, int rowCount) {
        boolean[] nulls = codes.nulls();
        if (nulls == null) {
            includeValues(codes.values(), rowCount);
            return;
        }
        isNullable = true;
        int firstValueRow = 0;
        while (firstValueRow < rowCount && nulls[firstValueRow]) {
            firstValueRow++;
        }
        if (firstValueRow < rowCount) {
            nonNullValues = Buffers.ensureCapacity(nonNullValues, rowCount);
            FlagLoops.replaceFlagged(codes.values(), nulls, rowCount, codes.values()[firstValueRow], nonNullValues);
            includeValues(nonNullValues, rowCount);
        }
    }

    private void includeValues(long[] values, int rowCount) {
        long lower = minimum;
        long upper = maximum;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            lower = Math.min(lower, values[rowIndex]);
            upper = Math.max(upper, values[rowIndex]);
        }
        minimum = lower;
        maximum = upper;
    }

    public boolean isEmpty() {
        return minimum > maximum;
    }

    public long getMinimum() {
        return isEmpty() ? 0 : minimum;
    }

    public long getMaximum() {
        return isEmpty() ? 0 : maximum;
    }

    /** Returns {@code maximum - minimum} as an unsigned number. */
    public long getSpan() {
        return getMaximum() - getMinimum();
    }

    /** Returns the bits that {@link #getSpan} needs. */
    public int getBitCount() {
        return Long.SIZE - Long.numberOfLeadingZeros(getSpan());
    }

    public boolean isNullable() {
        return isNullable;
    }
}
