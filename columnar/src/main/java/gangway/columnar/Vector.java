package gangway.columnar;

import org.jspecify.annotations.Nullable;

/**
 * The values of one column. The row count and type are held elsewhere, and the arrays may be longer than the row count.
 *
 * <p>The value of a NULL row is unspecified but safe to read: its text offsets and dictionary code are in range.
 */
public sealed interface Vector
        permits LongVector, DoubleVector, TextVector, DictionaryVector, DecimalVector, IntervalVector, ObjectVector {
    /** Returns one flag per row, set for NULL; null if no row is NULL. */
    boolean @Nullable [] nulls();

    /** Returns a vector that shares this vector's values and has {@code nulls} as its flags. */
    Vector withNulls(boolean @Nullable [] nulls);

    default boolean isNull(int rowIndex) {
        boolean[] nulls = nulls();
        return nulls != null && nulls[rowIndex];
    }
}
