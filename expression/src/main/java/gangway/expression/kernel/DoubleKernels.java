package gangway.expression.kernel;

import gangway.columnar.DoubleVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleUnaryOperator;

/** Kernels for functions of one double. */
public final class DoubleKernels {
    /** Computes a function for all rows, including NULL ones. */
    @FunctionalInterface
    public interface DoubleLoop {
        void apply(double[] values, int rowCount, double[] results);
    }

    private DoubleKernels() {}

    /** {@code check} runs for each argument whose result is not finite, and throws if that is outside the function's domain. */
    public static Kernel createUnary(DoubleLoop loop, DoubleConsumer check) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            double[] values = ((DoubleVector) arguments[0]).values();
            double[] results = buffers.getDoubles(rowCount);
            loop.apply(values, rowCount, results);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (!Double.isFinite(results[rowIndex]) && (nulls == null || !nulls[rowIndex])) {
                    check.accept(values[rowIndex]);
                }
            }
            return new DoubleVector(results, nulls);
        };
    }

    public static Kernel createSquare() {
        Kernel product = ArithmeticKernels.createFloatKernel(ArithmeticOperator.MULTIPLY, TypeKind.DOUBLE);
        return (arguments, rowCount, nulls) ->
                product.apply(new Vector[] {arguments[0], arguments[0]}, rowCount, nulls);
    }

    /** Returns a loop with one call for each row. {@code function} must not throw. */
    public static DoubleLoop createLoop(DoubleUnaryOperator function) {
        return (values, rowCount, results) -> {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = function.applyAsDouble(values[rowIndex]);
            }
        };
    }

    public static void computeSquareRoots(double[] values, int rowCount, double[] results) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = Math.sqrt(values[rowIndex]);
        }
    }

    public static void roundToNearest(double[] values, int rowCount, double[] results) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = Math.rint(values[rowIndex]);
        }
    }

    public static void roundDown(double[] values, int rowCount, double[] results) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = Math.floor(values[rowIndex]);
        }
    }

    public static void roundUp(double[] values, int rowCount, double[] results) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = Math.ceil(values[rowIndex]);
        }
    }
}
