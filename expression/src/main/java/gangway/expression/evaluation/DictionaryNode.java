package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.SqlException;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.kernel.Buffers;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a non-volatile expression of one text column once per dictionary entry. The entries are evaluated only
 * after as many rows have used the dictionary, so a large dictionary with few rows at most doubles the work.
 */
final class DictionaryNode implements Node {
    private final int columnIndex;
    /** Reads the column at index 0. */
    private final Node expression;

    private final DataType type;
    private final Gatherer gatherer;
    private final Buffers buffers = new Buffers();
    private @Nullable Dictionary dictionary;
    private long observedRowCount;
    private @Nullable EntryResults entryResults;

    /**
     * The result for each entry, followed by the result for NULL.
     *
     * @param isStrict whether NULL and only NULL gives NULL, in which case {@code values} has no flags
     */
    private record EntryResults(Vector values, @Nullable Dictionary text, boolean isStrict) {}

    DictionaryNode(int columnIndex, Node expression, DataType type) {
        this.columnIndex = columnIndex;
        this.expression = expression;
        this.type = type;
        gatherer = new Gatherer(type);
    }

    @Override
    public Vector evaluate(Batch batch, boolean @Nullable [] excluded) {
        Vector column = batch.getColumn(columnIndex);
        if (column instanceof DictionaryVector encoded) {
            observeRows(encoded.dictionary(), batch.rowCount());
            if (entryResults != null) {
                return lookUpResults(entryResults, encoded, batch.rowCount());
            }
        }
        return expression.evaluate(new Batch(batch.rowCount(), column), excluded);
    }

    private void observeRows(Dictionary current, int rowCount) {
        if (!current.equals(dictionary)) {
            dictionary = current;
            observedRowCount = 0;
            entryResults = null;
        }
        boolean wasAttempted = observedRowCount > current.getSize();
        observedRowCount += rowCount;
        if (!wasAttempted && observedRowCount > current.getSize()) {
            try {
                entryResults = evaluateEntries(current);
            } catch (SqlException _) {
                // The failing entry may be unused or excluded. Evaluation by row raises the error if it is real.
            }
        }
    }

    private EntryResults evaluateEntries(Dictionary entries) {
        int size = entries.getSize();
        VectorBuilder builder = new VectorBuilder(type);
        for (int start = 0; start <= size; start += Batch.MAX_ROW_COUNT) {
            int count = Math.min(size + 1 - start, Batch.MAX_ROW_COUNT);
            int[] codes = buffers.getInts(count);
            boolean[] nulls = buffers.getFlags(count);
            for (int index = 0; index < count; index++) {
                nulls[index] = start + index == size;
                codes[index] = nulls[index] ? 0 : start + index;
            }
            builder.appendRange(
                    expression.evaluate(new Batch(count, new DictionaryVector(codes, entries, nulls)), null), 0, count);
        }
        Vector values = builder.build();
        boolean isStrict = values.isNull(size);
        for (int code = 0; code < size; code++) {
            isStrict &= !values.isNull(code);
        }
        return new EntryResults(
                isStrict ? values.withNulls(null) : values,
                values instanceof TextVector text ? new Dictionary(text, size + 1) : null,
                isStrict);
    }

    private Vector lookUpResults(EntryResults results, DictionaryVector column, int rowCount) {
        int[] codes = column.codes();
        boolean[] nulls = column.nulls();
        if (!results.isStrict() && nulls != null) {
            codes = buffers.getInts(rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                codes[rowIndex] = nulls[rowIndex] ? column.dictionary().getSize() : column.codes()[rowIndex];
            }
            nulls = null;
        }
        Dictionary text = results.text();
        if (text == null) {
            Vector gathered = gatherer.gather(results.values(), codes, rowCount);
            return results.isStrict() ? gathered.withNulls(nulls) : gathered;
        }
        boolean[] entryNulls = results.values().nulls();
        if (entryNulls != null) {
            nulls = buffers.getFlags(rowCount);
            Gatherer.gatherFlags(entryNulls, codes, 0, rowCount, nulls, 0);
        }
        return new DictionaryVector(codes, text, nulls);
    }
}
