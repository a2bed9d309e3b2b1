package gangway.columnar;

import org.jspecify.annotations.Nullable;

/** Boxed values as {@link Values} defines them. A row is NULL if its flag is set; only then may its element be null. */
public record ObjectVector(@Nullable Object[] values, boolean @Nullable [] nulls) implements Vector {
    @Override
    public ObjectVector withNulls(boolean @Nullable [] nulls) {
        return new ObjectVector(values, nulls);
    }

    /** Returns the sum of {@link Values#estimateVariableBytes} over the first {@code rowCount} rows. */
    @SuppressWarnings("ReferenceEquality") // A repeated object is measured once.
    public long estimateVariableBytes(int rowCount) {
        long byteCount = 0;
        long valueBytes = 0;
        Object measuredValue = null;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            Object value = isNull(rowIndex) ? null : values[rowIndex];
            if (value != measuredValue) {
                measuredValue = value;
                valueBytes = Values.estimateVariableBytes(value);
            }
            byteCount += valueBytes;
        }
        return byteCount;
    }
}
