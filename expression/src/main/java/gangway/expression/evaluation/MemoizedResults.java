package gangway.expression.evaluation;

import gangway.columnar.Vector;
import gangway.columnar.Gatherer;
import gangway.columnar.Dictionary;
import gangway.columnar.KeyHash;
import gangway.columnar.TypeKind;
import org.jspecify.annotations.Nullable;
import gangway.columnar.TextVector;
import gangway.columnar.DataType;
import gangway.columnar.VectorBuilder;
import gangway.expression.text.TextRows;
import java.util.Arrays;
import gangway.columnar.DictionaryVector;
import static java.util.Objects.requireNonNull;
/** The results that a {@link MemoizingNode} has computed. Equal strings share one entry, so that consumers get a small dictionary. */
final class MemoizedResults {
    static final int NULL_ENTRY = 0;

    private final VectorBuilder values;
    private final boolean isText;

    /** A hash table of the text entries, with linear probing. An empty slot has {@link #NULL_ENTRY}. */
    private int[] textSlots = new int[16];

    private @Nullable Dictionary dictionary;

    MemoizedResults(DataType type) {
        values = new VectorBuilder(type);
        values.appendNull();
        isText = type.getRepresentation() == TypeKind.Representation.TEXT;
    }

    long getRetainedBytes() {
        return values.getRetainedBytes() + (long) Integer.BYTES * textSlots.length;
    }

    /** Returns the entry of a row's value. */
    int addResult(Vector results, int rowIndex) {
        if (results.isNull(rowIndex)) {
            return NULL_ENTRY;
        }
        int entry = values.getRowCount();
        if (isText) {
            if (2 * entry > textSlots.length) {
                growTextSlots();
            }
            int slot = findTextSlot(TextRows.of(results), rowIndex);
            if (textSlots[slot] != NULL_ENTRY) {
                return textSlots[slot];
            }
            textSlots[slot] = entry;
        }
        values.appendRow(results, rowIndex);
        return entry;
    }

    /** Returns the values of {@code entries}, without null flags. */
    Vector gatherResults(int[] entries, int rowCount, Gatherer gatherer) {
        if (isText) {
            boolean isNew = dictionary == null || dictionary.getSize() < values.getRowCount();
            if (isNew) {
                dictionary = new Dictionary((TextVector) values.build(), values.getRowCount());
            }
            // Consumers cache by a dictionary's identity, so a large one that still grows would cost more than it saves.
            if (!isNew || values.getRowCount() <= rowCount) {
                return new DictionaryVector(entries, requireNonNull(dictionary), null);
            }
        }
        return gatherer.gather(values.build().withNulls(null), entries, rowCount);
    }

    private int findTextSlot(TextRows rows, int rowIndex) {
        TextVector texts = (TextVector) values.build();
        int start = rows.getStart(rowIndex);
        int end = rows.getEnd(rowIndex);
        int slot = (int) KeyHash.hashBytes(rows.bytes(), start, end - start) & (textSlots.length - 1);
        for (int entry = textSlots[slot]; entry != NULL_ENTRY; entry = textSlots[slot]) {
            if (Arrays.equals(rows.bytes(), start, end, texts.bytes(), texts.offsets()[entry], texts.offsets()[entry + 1])) {
                break;
            }
            slot = (slot + 1) & (textSlots.length - 1);
        }
        return slot;
    }

    private void growTextSlots() {
        textSlots = new int[4 * textSlots.length];
        TextRows texts = TextRows.of(values.build());
        for (int entry = NULL_ENTRY + 1; entry < values.getRowCount(); entry++) {
            textSlots[findTextSlot(texts, entry)] = entry;
        }
    }
}
