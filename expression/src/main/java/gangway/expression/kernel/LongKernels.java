package gangway.expression.kernel;

import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.Expression;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Kernels for functions from longs to longs. They avoid boxing, at the cost of one virtual call per row. */
public final class LongKernels {
    private LongKernels() {}

    /** Applies {@code operator} to the argument at {@code argumentIndex}; the other arguments are constants. */
    public static Kernel createUnary(int argumentIndex, LongUnaryOperator operator) {
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            long[] values = ((LongVector) arguments[argumentIndex]).values();
            long[] results = buffers.getLongs(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls == null || !nulls[rowIndex]) {
                    results[rowIndex] = operator.applyAsLong(values[rowIndex]);
                }
            }
            return new LongVector(results, nulls);
        };
    }

    public static Kernel createBinary(LongBinaryOperator operator) {
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            long[] left = ((LongVector) arguments[0]).values();
            long[] right = ((LongVector) arguments[1]).values();
            long[] results = buffers.getLongs(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls == null || !nulls[rowIndex]) {
                    results[rowIndex] = operator.applyAsLong(left[rowIndex], right[rowIndex]);
                }
            }
            return new LongVector(results, nulls);
        };
    }

    /** Creates the kernel of {@code greatest} or {@code least}, which ignore NULL arguments. */
    public static Kernel createExtreme(boolean isGreatest) {
        long inversion = isGreatest ? 0 : -1;
        Buffers buffers = new Buffers();
        return (arguments, rowCount, _) -> {
            long[] results = buffers.getLongs(rowCount);
            boolean[] resultNulls = buffers.getFlags(rowCount);
            Arrays.fill(results, 0, rowCount, Long.MIN_VALUE ^ inversion);
            Arrays.fill(resultNulls, 0, rowCount, true);
            for (Vector argument : arguments) {
                long[] values = ((LongVector) argument).values();
                boolean[] nulls = argument.nulls();
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    if (nulls == null || !nulls[rowIndex]) {
                        results[rowIndex] =
                                Math.max(results[rowIndex] ^ inversion, values[rowIndex] ^ inversion) ^ inversion;
                        resultNulls[rowIndex] = false;
                    }
                }
            }
            return new LongVector(results, resultNulls);
        };
    }

    public static Kernel createNullIf() {
        Buffers buffers = new Buffers();
        return (arguments, rowCount, _) -> {
            LongVector left = (LongVector) arguments[0];
            LongVector right = (LongVector) arguments[1];
            boolean[] resultNulls = buffers.getFlags(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                resultNulls[rowIndex] = left.isNull(rowIndex)
                        || (left.values()[rowIndex] == right.values()[rowIndex] && !right.isNull(rowIndex));
            }
            return left.withNulls(resultNulls);
        };
    }

    /** Returns a kernel that uses {@code fallback} unless all arguments are longs with the scale of the result. {@code unboxed} cannot fail. */
    public static Kernel guardLongs(Expression.Call call, Kernel unboxed, Kernel fallback) {
        if (call.arguments().stream()
                .anyMatch(argument -> argument.type().scale() != call.type().scale())) {
            return fallback;
        }
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            if (!Arrays.stream(arguments).allMatch(LongVector.class::isInstance)) {
                return fallback.apply(arguments, rowCount, nulls);
            }
            Vector results = unboxed.apply(arguments, rowCount, null);
            return results.withNulls(buffers.mergeFlags(results.nulls(), nulls, rowCount));
        };
    }

    /** Converts the integer results of {@code kernel} to doubles. */
    public static Kernel convertToDoubles(Kernel kernel) {
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            long[] values = ((LongVector) kernel.apply(arguments, rowCount, nulls)).values();
            double[] results = buffers.getDoubles(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = (double) values[rowIndex];
            }
            return new DoubleVector(results, nulls);
        };
    }

    /** Returns a kernel that uses {@code fallback} for a batch in which an argument at {@code dateIndexes} may be infinite. */
    public static Kernel guardInfinity(int[] dateIndexes, Kernel finite, Kernel fallback) {
        if (dateIndexes.length == 0) {
            return finite;
        }
        return (arguments, rowCount, nulls) -> {
            long signBits = 0;
            for (int index : dateIndexes) {
                long[] values = ((LongVector) arguments[index]).values();
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    // The two highest bits differ for a magnitude from 2^62. Unlike a comparison, this vectorizes.
                    signBits |= values[rowIndex] ^ (values[rowIndex] << 1);
                }
            }
            return (signBits < 0 ? fallback : finite).apply(arguments, rowCount, nulls);
        };
    }
}
