package gangway.expression.evaluation;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.TextVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.text.TextRows;
import gangway.expression.text.TextSet;
import org.jspecify.annotations.Nullable;

/** The results that a {@link MemoizingNode} has computed. Equal strings share one entry, so that consumers get a small dictionary. */
final class MemoizedResults {
    static final int NULL_ENTRY = 0;

    private static final long MAX_BYTES = 8 << 20;

    private final VectorBuilder values;

    /** Null unless the results are strings. */
    private final @Nullable TextSet texts;

    private @Nullable Dictionary dictionary;

    MemoizedResults(DataType type) {
        if (type.getRepresentation() == TypeKind.Representation.TEXT) {
            texts = new TextSet();
            values = texts.getEntries();
        } else {
            texts = null;
            values = new VectorBuilder(type);
            values.appendNull();
        }
    }

    long getRetainedBytes() {
        return values.getRetainedBytes();
    }

    boolean isOversized() {
        return getRetainedBytes() > MAX_BYTES;
    }

    /** Returns the entry of a row's value. */
    int addResult(Vector results, int rowIndex) {
        if (results.isNull(rowIndex)) {
            return NULL_ENTRY;
        }
        if (texts != null) {
            TextRows rows = TextRows.of(results);
            return texts.addText(rows.bytes(), rows.getStart(rowIndex), rows.getEnd(rowIndex));
        }
        values.appendRow(results, rowIndex);
        return values.getRowCount() - 1;
    }

    /** Returns the values of {@code entries}, without null flags. */
    Vector gatherResults(int[] entries, int rowCount, Gatherer gatherer) {
        if (texts != null) {
            boolean isNew = dictionary == null || dictionary.getSize() < values.getRowCount();
            if (isNew) {
                dictionary = new Dictionary((TextVector) values.build(), values.getRowCount());
            }
            // Consumers cache by a dictionary's identity, so a large one that still grows would cost more than it
            // saves. A copy of oversized results would be too large to go unreserved.
            if (!isNew || values.getRowCount() <= rowCount || isOversized()) {
                return new DictionaryVector(entries, requireNonNull(dictionary), null);
            }
        }
        return gatherer.gather(values.build().withNulls(null), entries, rowCount);
    }
}
