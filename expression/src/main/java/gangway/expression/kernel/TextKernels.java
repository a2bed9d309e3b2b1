package gangway.expression.kernel;

import com.google.common.base.Suppliers;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.expression.pattern.LikePattern;
import gangway.expression.pattern.Regex;
import gangway.expression.text.CaseConverter;
import gangway.expression.text.TextRows;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** String kernels that work on UTF-8 bytes without decoding them. */
public final class TextKernels {
    private TextKernels() {}

    public static Kernel createLike(LikePattern pattern, Row row) {
        TextFlattener flattener = new TextFlattener(row);
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] results = buffers.getLongs(rowCount);
            Arrays.fill(results, 0, rowCount, 0);
            pattern.markMatches(
                    TextRows.of(
                            pattern.searchesText()
                                    ? flattener.flattenRows(arguments[0], rowCount, nulls)
                                    : arguments[0]),
                    rowCount,
                    results);
            return new LongVector(results, nulls);
        };
    }

    /** Runs the automaton only on the rows that contain a string which every match has. The regex is compiled for the first row. */
    public static Kernel createRegexMatch(Supplier<Regex> compiler, Row row) {
        Supplier<Regex> compiled = Suppliers.memoize(compiler::get);
        TextFlattener flattener = new TextFlattener(row);
        CaseConverter converter = CaseConverter.createToLower();
        KernelBuffers buffers = new KernelBuffers();
        return (arguments, rowCount, nulls) -> {
            long[] results = buffers.getLongs(rowCount);
            if (IntStream.range(0, rowCount).allMatch(rowIndex -> nulls != null && nulls[rowIndex])) {
                return new LongVector(results, nulls);
            }
            Regex regex = compiled.get();
            Arrays.fill(results, 0, rowCount, regex.getPrefilters().isEmpty() ? 1 : 0);
            if (!regex.getPrefilters().isEmpty()) {
                TextVector text = flattener.flattenRows(arguments[0], rowCount, nulls);
                TextRows rows = TextRows.of(regex.ignoresCase() ? converter.convertRows(text, rowCount) : text);
                regex.getPrefilters().forEach(prefilter -> prefilter.markMatches(rows, rowCount, results));
            }
            row.setVectors(arguments);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (results[rowIndex] != 0 && (nulls == null || !nulls[rowIndex])) {
                    row.moveToRow(rowIndex);
                    results[rowIndex] = regex.hasMatch(row.getUtf8(0)) ? 1 : 0;
                }
            }
            return new LongVector(results, nulls);
        };
    }

    public static Kernel createCaseConversion(CaseConverter converter, Row row) {
        TextFlattener flattener = new TextFlattener(row);
        return (arguments, rowCount, nulls) -> {
            TextVector text = flattener.flattenRows(arguments[0], rowCount, nulls);
            row.reserveResults(text.offsets()[rowCount] - text.offsets()[0]);
            return converter.convertRows(text, rowCount).withNulls(nulls);
        };
    }

    /** Creates a kernel that turns indexes into a vector of {@code dictionary}'s entries. */
    public static Kernel createLookup(Dictionary dictionary) {
        KernelBuffers buffers = new KernelBuffers();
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
