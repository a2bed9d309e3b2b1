package gangway.expression.kernel;

import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Constant;
import gangway.expression.value.Numerics;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Computes {@code width_bucket} of a numeric with a fixed scale, between ascending constant bounds. */
public final class BucketKernel implements Kernel {
    private final long low;
    private final long high;
    private final long bucketCount;
    private final Kernel fallback;
    private final KernelBuffers buffers = new KernelBuffers();

    private BucketKernel(long low, long high, long bucketCount, Kernel fallback) {
        this.low = low;
        this.high = high;
        this.bucketCount = bucketCount;
        this.fallback = fallback;
    }

    /** Returns {@code boxed} if {@code call} has another form, or if its arithmetic could exceed 64 bits. */
    public static Kernel createKernel(Call call, Kernel boxed) {
        DataType type = call.arguments().getFirst().type();
        Long low = findUnscaledBound(call.arguments().get(1), type.scale());
        Long high = findUnscaledBound(call.arguments().get(2), type.scale());
        if (type.hasFixedScale()
                && low != null
                && high != null
                && call.arguments().get(3) instanceof Constant(Long count, DataType _)
                && low < high
                && count > 0
                && count < Math.min(Integer.MAX_VALUE, Long.MAX_VALUE / (high - low))) {
            return new BucketKernel(low, high, count, boxed);
        }
        return boxed;
    }

    private static @Nullable Long findUnscaledBound(Expression bound, int scale) {
        return bound instanceof Constant(BigDecimal value, DataType _)
                        && value.scale() <= scale
                        && value.setScale(scale).precision() <= Numerics.MAX_LONG_EXPONENT
                ? value.setScale(scale).unscaledValue().longValue()
                : null;
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        if (!(arguments[0] instanceof LongVector(long[] values, boolean[] _))) {
            return fallback.apply(arguments, rowCount, nulls);
        }
        long[] buckets = buffers.getLongs(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long value = values[rowIndex];
            buckets[rowIndex] = value < low ? 0 : (Math.min(value, high) - low) * bucketCount / (high - low) + 1;
        }
        return new LongVector(buckets, nulls);
    }
}
