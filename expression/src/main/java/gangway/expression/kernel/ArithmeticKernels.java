package gangway.expression.kernel;

import gangway.columnar.Decimal;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.expression.Expression.Call;
import gangway.expression.value.Integers;
import gangway.expression.value.Numerics;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Kernels for {@code + - * /}. */
public final class ArithmeticKernels {
    private ArithmeticKernels() {}

    /** Creates a kernel for integers of {@code kind}, or for the unscaled values of numerics. */
    public static Kernel createLongKernel(ArithmeticOperator operator, TypeKind kind, Kernel fallback) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            if (arguments[0] instanceof LongVector left && arguments[1] instanceof LongVector right) {
                long[] results = buffers.getLongs(rowCount);
                boolean isExact = switch (operator) {
                    case ADD -> LongLoops.add(left.values(), right.values(), results, rowCount);
                    case SUBTRACT -> LongLoops.subtract(left.values(), right.values(), results, rowCount);
                    case MULTIPLY -> LongLoops.multiply(left.values(), right.values(), results, rowCount);
                    case DIVIDE -> LongLoops.divide(left.values(), right.values(), nulls, results, rowCount);
                };
                if ((isExact
                                || (kind != TypeKind.NUMERIC
                                        && applyChecked(
                                                operator, left.values(), right.values(), nulls, results, rowCount)))
                        && LongLoops.areInRange(
                                results, nulls, rowCount, Integers.getMinValue(kind), Integers.getMaxValue(kind))) {
                    return new LongVector(results, nulls);
                }
            }
            return fallback.apply(arguments, rowCount, nulls);
        };
    }

    /** Creates a kernel that computes each batch with the first of 64 bits, 128 bits and {@code boxed} that suffices. */
    public static Kernel createNumericKernel(ArithmeticOperator operator, Call call, Kernel boxed) {
        Kernel wide = switch (operator) {
            case ADD -> new DecimalKernel(call, Decimal::add, boxed).setBatchFunction(DecimalLoops.createSum(operator));
            case SUBTRACT ->
                new DecimalKernel(call, Decimal::subtract, boxed).setBatchFunction(DecimalLoops.createSum(operator));
            case MULTIPLY ->
                new DecimalKernel(call, Decimal::multiply, boxed).setBatchFunction(DecimalLoops::multiplyRows);
            case DIVIDE -> new DecimalKernel(call, Numerics::divide, boxed).setBatchFunction(new DecimalDivider());
        };
        return call.type().hasFixedScale() ? createLongKernel(operator, TypeKind.NUMERIC, wide) : wide;
    }

    /** Creates a kernel for {@code %} of integers, or of numerics with the same fixed scale. */
    public static Kernel createRemainderKernel(Kernel fallback) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] results = buffers.getLongs(rowCount);
            if (!(arguments[0] instanceof LongVector(long[] dividends, boolean[] _))
                    || !(arguments[1] instanceof LongVector(long[] divisors, boolean[] _))
                    || !(LongLoops.divide(dividends, divisors, nulls, results, rowCount)
                            || applyChecked(
                                    ArithmeticOperator.DIVIDE, dividends, divisors, nulls, results, rowCount))) {
                return fallback.apply(arguments, rowCount, nulls);
            }
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = dividends[rowIndex] - results[rowIndex] * divisors[rowIndex];
            }
            return new LongVector(results, nulls);
        };
    }

    /** Creates a kernel for {@code trunc}, {@code floor} or {@code ceil} that removes {@code digitCount} digits of unscaled values. */
    public static Kernel createTruncationKernel(int digitCount, RoundingMode mode, Kernel fallback) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] results = buffers.getLongs(rowCount);
            return arguments[0] instanceof LongVector longs
                            && LongLoops.divideDirected(
                                    longs.values(), Numerics.getPowerOfTen(digitCount), mode, results, rowCount)
                    ? new LongVector(results, nulls)
                    : fallback.apply(arguments, rowCount, nulls);
        };
    }

    public static Kernel createSignumKernel(Kernel fallback) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            if (!(arguments[0] instanceof LongVector longs)) {
                return fallback.apply(arguments, rowCount, nulls);
            }
            long[] results = buffers.getLongs(rowCount);
            LongLoops.computeSigns(longs.values(), results, rowCount);
            return new LongVector(results, nulls);
        };
    }

    public static Kernel createFloatKernel(ArithmeticOperator operator, TypeKind kind) {
        KernelBuffers buffers = new KernelBuffers();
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

    /** Creates a kernel for {@code abs}, or else negation. */
    public static Kernel createSignKernel(boolean isAbsolute, Call call, Kernel boxed) {
        TypeKind kind = call.type().kind();
        if (kind.getRepresentation() == TypeKind.Representation.DOUBLE) {
            return createFloatSignKernel(isAbsolute);
        }
        DecimalKernel.DecimalFunction function = (value, _) -> {
            if (!isAbsolute || value.getSign() < 0) {
                value.negate();
            }
            return true;
        };
        return createLongSignKernel(
                isAbsolute,
                kind,
                kind == TypeKind.NUMERIC
                        ? new DecimalKernel(call, function, boxed)
                                .setBatchFunction((values, _, rowCount, results) ->
                                        DecimalLoops.changeSigns(values, isAbsolute, rowCount, results))
                        : boxed);
    }

    private static Kernel createFloatSignKernel(boolean isAbsolute) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            double[] values = ((DoubleVector) arguments[0]).values();
            double[] results = buffers.getDoubles(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = isAbsolute ? Math.abs(values[rowIndex]) : -values[rowIndex];
            }
            return new DoubleVector(results, nulls);
        };
    }

    private static Kernel createLongSignKernel(boolean isAbsolute, TypeKind kind, Kernel fallback) {
        long max = Integers.getMaxValue(kind);
        KernelBuffers buffers = new KernelBuffers();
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
