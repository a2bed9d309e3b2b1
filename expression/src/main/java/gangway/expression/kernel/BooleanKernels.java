package gangway.expression.kernel;

import gangway.columnar.LongVector;
import gangway.columnar.simd.FlagLoops;
import gangway.expression.ComparisonOperator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Kernels for {@code NOT} and for the predicates that accept NULL. */
public final class BooleanKernels {
    private BooleanKernels() {}

    public static Kernel createNot() {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] results = buffers.getLongs(rowCount);
            invertValues(((LongVector) arguments[0]).values(), results, rowCount);
            return new LongVector(results, nulls);
        };
    }

    public static void invertValues(long[] values, long[] results, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = values[rowIndex] ^ 1;
        }
    }

    public static Kernel createIsNull() {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] results = buffers.getLongs(rowCount);
            widenFlags(arguments[0].nulls(), results, rowCount);
            return new LongVector(results, nulls);
        };
    }

    /** Writes 1 for each flag that is set and 0 for the others. */
    public static void widenFlags(boolean @Nullable [] flags, long[] results, int rowCount) {
        if (flags == null) {
            Arrays.fill(results, 0, rowCount, 0);
            return;
        }
        FlagLoops.widenFlags(flags, rowCount, results);
    }

    /** Creates the kernel of {@code IS [NOT] DISTINCT FROM}. */
    public static Kernel createDistinct(ComparisonOperator operator, ComparisonKernel comparison) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            boolean[] skipped = buffers.mergeFlags(
                    buffers.mergeFlags(nulls, arguments[0].nulls(), rowCount), arguments[1].nulls(), rowCount);
            long[] results = comparison.apply(arguments, rowCount, skipped).values();
            long distinctResult = operator.acceptsOrder(1) ? 1 : 0;
            if (skipped != null) {
                FlagLoops.replaceFlagged(results, skipped, rowCount, distinctResult, results);
            }
            boolean[] leftNulls = arguments[0].nulls();
            boolean[] rightNulls = arguments[1].nulls();
            if (leftNulls != null && rightNulls != null) {
                FlagLoops.replaceFlagged(
                        results,
                        buffers.intersectFlags(leftNulls, rightNulls, rowCount),
                        rowCount,
                        1 - distinctResult,
                        results);
            }
            return new LongVector(results, nulls);
        };
    }
}
