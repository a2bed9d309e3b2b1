package gangway.expression.kernel;

import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.LongVector;
import gangway.expression.pattern.LikePattern;
import gangway.expression.text.TextRows;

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
}
