package gangway.expression.kernel;

import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.expression.value.Integers;
import org.jspecify.annotations.Nullable;

/** Kernels for {@code + - * /}. */
public final class ArithmeticKernels {
    private ArithmeticKernels() {}

    /** Creates a kernel for integers of {@code kind}, or for the unscaled values of numerics. */
    public static Kernel createLongKernel(ArithmeticOperator operator, TypeKind kind, Kernel fallback) {
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            if (arguments[0] instanceof LongVector left && arguments[1] instanceof LongVector right) {
                long[] results = buffers.getLongs(rowCount);
                boolean isExact = switch (operator) {
                    case ADD -> LongLoops.add(left.values(), right.values(), results, rowCount);
                    case SUBTRACT -> LongLoops.subtract(left.values(), right.values(), results, rowCount);
                    case MULTIPLY -> LongLoops.multiply(left.values(), right.values(), results, rowCount);
                    case DIVIDE -> false;
                };
                if ((isExact || applyChecked(operator, left.values(), right.values(), nulls, results, rowCount))
                        && LongLoops.areInRange(
                                results, nulls, rowCount, Integers.getMinValue(kind), Integers.getMaxValue(kind))) {
                    return new LongVector(results, nulls);
                }
            }
            return fallback.apply(arguments, rowCount, nulls);
        };
    }

    public static Kernel createFloatKernel(ArithmeticOperator operator, TypeKind kind) {
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            double[] left = ((DoubleVector) arguments[0]).values();
            double[] right = ((DoubleVector) arguments[1]).values();
            double[] results = buffers.getDoubles(rowCount);
            applyUnchecked(operator, left, right, results, rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                double magnitude = Math.abs(results[rowIndex]);
                boolean isFinal = kind == TypeKind.DOUBLE && magnitude > 0 && magnitude <= Double.MAX_VALUE;
                if (!isFinal && (nulls == null || !nulls[rowIndex])) {
                    results[rowIndex] = operator.applyToFloats(left[rowIndex], right[rowIndex], kind);
                }
            }
            return new DoubleVector(results, nulls);
        };
    }

    /** Creates a kernel for {@code abs}, or else negation, of integers or the unscaled values of numerics. */
    public static Kernel createSignKernel(boolean isAbsolute, TypeKind kind, Kernel fallback) {
        long max = Integers.getMaxValue(kind);
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            if (!(arguments[0] instanceof LongVector(long[] values, boolean[] _))
                    || !LongLoops.areInRange(values, nulls, rowCount, -max, max)) {
                return fallback.apply(arguments, rowCount, nulls);
            }
            long[] results = buffers.getLongs(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = isAbsolute ? Math.abs(values[rowIndex]) : -values[rowIndex];
            }
            return new LongVector(results, nulls);
        };
    }

    /** Computes the non-null rows one by one, and returns whether every result fits in 64 bits. */
    private static boolean applyChecked(
            ArithmeticOperator operator,
            long[] left,
            long[] right,
            boolean @Nullable [] nulls,
            long[] results,
            int rowCount) {
        try {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] =
                        nulls != null && nulls[rowIndex] ? 0 : operator.applyToLongs(left[rowIndex], right[rowIndex]);
            }
            return true;
        } catch (ArithmeticException _) {
            return false;
        }
    }

    private static void applyUnchecked(
            ArithmeticOperator operator, double[] left, double[] right, double[] results, int rowCount) {
        switch (operator) {
            case ADD -> {
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    results[rowIndex] = left[rowIndex] + right[rowIndex];
                }
            }
            case SUBTRACT -> {
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    results[rowIndex] = left[rowIndex] - right[rowIndex];
                }
            }
            case MULTIPLY -> {
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    results[rowIndex] = left[rowIndex] * right[rowIndex];
                }
            }
            case DIVIDE -> {
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    results[rowIndex] = left[rowIndex] / right[rowIndex];
                }
            }
        }
    }
}
