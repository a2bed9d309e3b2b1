package gangway.columnar;

import org.jspecify.annotations.Nullable;

/** Floating-point values. */
public record DoubleVector(double[] values, boolean @Nullable [] nulls) implements Vector {
    @Override
    public DoubleVector withNulls(boolean @Nullable [] nulls) {
        return new DoubleVector(values, nulls);
    }
}
