package gangway.expression.kernel;

import gangway.columnar.LongVector;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Kernels for functions from longs to longs. They avoid boxing, at the cost of one virtual call per row. */
public final class LongKernels {
    private LongKernels() {}

    /** Applies {@code operator} to the argument at {@code argumentIndex}; the other arguments are constants. */
    public static Kernel createUnary(int argumentIndex, LongUnaryOperator operator) {
        KernelBuffers buffers = new KernelBuffers();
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
        KernelBuffers buffers = new KernelBuffers();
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
