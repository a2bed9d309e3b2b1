package gangway.expression.kernel;

import com.google.common.base.Suppliers;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.expression.pattern.LikePattern;
import gangway.expression.pattern.Regex;
import gangway.expression.text.CaseConverter;
import gangway.expression.text.TextRows;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Matches a constant regular expression. It runs the automaton only on the rows that contain a string which every match has. */
public final class RegexMatchKernel implements Kernel {
    /** After prefilters that leave most rows, this many batches go straight to the automaton. */
    private static final int UNFILTERED_BATCH_COUNT = 15;

    private final Supplier<Regex> compiledRegex;
    private final Row row;
    private final TextFlattener flattener;
    private final CaseConverter converter = CaseConverter.createToLower();
    private final RowSelection selection = new RowSelection();
    private final KernelBuffers buffers = new KernelBuffers();
    private int remainingUnfilteredCount;

    /** {@code compiler} runs for the first row that is not NULL. */
    public RegexMatchKernel(Supplier<Regex> compiler, Row row) {
        compiledRegex = Suppliers.memoize(compiler::get);
        this.row = row;
        flattener = new TextFlattener(row);
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        long[] results = buffers.getLongs(rowCount);
        selection.selectAll(rowCount);
        if (nulls != null) {
            selection.retainFlags(nulls, false);
        }
        if (selection.getCount() == 0) {
            return new LongVector(results, nulls);
        }
        Regex regex = compiledRegex.get();
        if (remainingUnfilteredCount > 0) {
            remainingUnfilteredCount--;
        } else if (!regex.getPrefilters().isEmpty()) {
            applyPrefilters(regex, flattener.flattenRows(arguments[0], rowCount, nulls), rowCount, results);
        }
        row.setVectors(arguments);
        int[] candidates = selection.getRows();
        for (int index = 0; index < selection.getCount(); index++) {
            row.selectRow(candidates[index]);
            results[candidates[index]] = regex.hasMatch(row.getUtf8(0)) ? 1 : 0;
        }
        return new LongVector(results, nulls);
    }

    /** Removes the rows that no prefilter matches from {@link #selection}, and leaves their {@code results} 0. */
    private void applyPrefilters(Regex regex, TextVector text, int rowCount, long[] results) {
        int testedCount = selection.getCount();
        TextRows rows = TextRows.of(regex.ignoresCase() ? converter.convertRows(text, rowCount) : text);
        for (LikePattern prefilter : regex.getPrefilters()) {
            prefilter.markMatches(rows, rowCount, results);
            selection.markBetween(results, 1, 1);
        }
        selection.retainMarked();
        remainingUnfilteredCount = selection.getCount() > testedCount * 3 / 4 ? UNFILTERED_BATCH_COUNT : 0;
    }
}
