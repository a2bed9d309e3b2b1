package gangway.expression.kernel;

import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.VectorBuilder;
import gangway.expression.pattern.LikePattern;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextRows;
import gangway.expression.text.Utf8Text;

/** String kernels that work on UTF-8 bytes without decoding them. */
public final class TextKernels {
    private TextKernels() {}

    public static Kernel createLike(LikePattern pattern) {
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            long[] results = buffers.getLongs(rowCount);
            pattern.matchRows(TextRows.of(arguments[0]), rowCount, results);
            return new LongVector(results, nulls);
        };
    }

    /** Creates a kernel that turns indexes into a vector of {@code dictionary}'s entries. */
    public static Kernel createLookup(Dictionary dictionary) {
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            long[] indexes = ((LongVector) arguments[0]).values();
            int[] codes = buffers.getInts(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                codes[rowIndex] = (int) indexes[rowIndex];
            }
            return new DictionaryVector(codes, dictionary, nulls);
        };
    }

    public static Kernel createLength() {
        Buffers buffers = new Buffers();
        return (arguments, rowCount, nulls) -> {
            TextRows rows = TextRows.of(arguments[0]);
            long[] results = buffers.getLongs(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] =
                        Utf8Text.countCodePoints(rows.bytes(), rows.getStart(rowIndex), rows.getEnd(rowIndex));
            }
            return new LongVector(results, nulls);
        };
    }

    /** Creates a kernel that skips {@code skippedCount} code points and keeps at most {@code keptCount}. */
    public static Kernel createSlice(long skippedCount, long keptCount) {
        VectorBuilder results = new VectorBuilder(DataType.TEXT);
        return (arguments, rowCount, nulls) -> {
            TextRows rows = TextRows.of(arguments[0]);
            results.clear();
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                int end = rows.getEnd(rowIndex);
                int start = Utf8Text.skipCodePoints(rows.bytes(), rows.getStart(rowIndex), end, skippedCount);
                results.appendText(
                        rows.bytes(), start, Utf8Text.skipCodePoints(rows.bytes(), start, end, keptCount) - start);
            }
            return results.build().withNulls(nulls);
        };
    }

    public static Kernel createConcatenation() {
        Buffers buffers = new Buffers();
        OutputBuffer output = new OutputBuffer();
        return (arguments, rowCount, nulls) -> {
            TextRows[] operands = {TextRows.of(arguments[0]), TextRows.of(arguments[1])};
            int[] offsets = buffers.getInts(rowCount + 1);
            output.truncate(0);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls == null || !nulls[rowIndex]) {
                    for (TextRows rows : operands) {
                        rows.writeRow(rowIndex, output);
                    }
                    BoxedKernel.checkBatchTextLength(output.getLength());
                }
                offsets[rowIndex + 1] = output.getLength();
            }
            return new TextVector(output.getBytes(), offsets, nulls);
        };
    }
}
