package gangway.expression.kernel;

import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.expression.text.OutputBuffer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** Kernels that apply a function row by row without allocating, at the cost of one virtual call per row. */
public final class UnboxedKernels {
    /** A function that appends its UTF-8 result to {@code output}. */
    @FunctionalInterface
    public interface TextFunction {
        void writeResult(Row row, OutputBuffer output);
    }

    private UnboxedKernels() {}

    public static Kernel createLongKernel(Row row, ToLongFunction<Row> function) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            row.setVectors(arguments);
            long[] results = buffers.getLongs(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls == null || !nulls[rowIndex]) {
                    row.selectRow(rowIndex);
                    results[rowIndex] = function.applyAsLong(row);
                }
            }
            return new LongVector(results, nulls);
        };
    }

    public static Kernel createDoubleKernel(Row row, ToDoubleFunction<Row> function) {
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            row.setVectors(arguments);
            double[] results = buffers.getDoubles(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls == null || !nulls[rowIndex]) {
                    row.selectRow(rowIndex);
                    results[rowIndex] = function.applyAsDouble(row);
                }
            }
            return new DoubleVector(results, nulls);
        };
    }

    public static Kernel createTextKernel(Row row, TextFunction function) {
        KernelBuffers buffers = new KernelBuffers();
        OutputBuffer output = new OutputBuffer();
        return (arguments, rowCount, nulls) -> {
            row.setVectors(arguments);
            int[] offsets = buffers.getInts(rowCount + 1);
            boolean[] resultNulls = buffers.getFlags(rowCount);
            boolean hasNewNulls = false;
            output.truncate(0);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                resultNulls[rowIndex] = nulls != null && nulls[rowIndex];
                if (!resultNulls[rowIndex]) {
                    row.selectRow(rowIndex);
                    function.writeResult(row, output);
                    row.reserveResults(output.getLength());
                    resultNulls[rowIndex] = row.isResultNull();
                    hasNewNulls |= row.isResultNull();
                }
                offsets[rowIndex + 1] = output.getLength();
            }
            return new TextVector(output.getBytes(), offsets, hasNewNulls ? resultNulls : nulls);
        };
    }
}
