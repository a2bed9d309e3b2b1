package gangway.engine.key;

import gangway.columnar.LongVector;

/** The bounds of the codes seen in one key column. */
public final class CodeRange {
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;
    private boolean isNullable;

    public void includeCodes(LongVector codes, int rowCount) {
        long[] values = codes.values();
        boolean[] nulls = codes.nulls();
        long lower = minimum;
        long upper = maximum;
        if (nulls == null) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                lower = Math.min(lower, values[rowIndex]);
                upper = Math.max(upper, values[rowIndex]);
            }
        } else {
            isNullable = true;
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (!nulls[rowIndex]) {
                    lower = Math.min(lower, values[rowIndex]);
                    upper = Math.max(upper, values[rowIndex]);
                }
            }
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
