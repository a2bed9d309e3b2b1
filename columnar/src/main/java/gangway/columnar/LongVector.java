package gangway.columnar;

import org.jspecify.annotations.Nullable;

/** Booleans, integers, dates, times, timestamps, or the unscaled values of a fixed-scale numeric. */
public record LongVector(long[] values, boolean @Nullable [] nulls) implements Vector {
    @Override
    public LongVector withNulls(boolean @Nullable [] nulls) {
        return new LongVector(values, nulls);
    }
}
