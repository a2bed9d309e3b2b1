package gangway.storage;

import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.KeyHash;
import gangway.columnar.TextVector;
import gangway.columnar.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the sorted dictionary of a text chunk that has few distinct values. */
final class DictionaryEncoder {
    /** Up to this many entries are worthwhile even if no value repeats, as in a small dimension table. */
    private static final int SMALL_ENTRY_COUNT = 1024;

    private static final int MIN_ROWS_PER_ENTRY = 4;
    /** Dictionaries are cached on the heap, unlike payloads. */
    private static final int MAX_DICTIONARY_BYTES = 512 * 1024;

    private DictionaryEncoder() {}

    /** Writes each non-null row's code to {@code codes}. Returns null if the dictionary would be too large. */
    static @Nullable Dictionary encodeText(TextVector text, int rowCount, long[] codes) {
        int maxEntryCount = Math.min(rowCount, Math.max(SMALL_ENTRY_COUNT, rowCount / MIN_ROWS_PER_ENTRY));
        // Open addressing. A slot holds the first row that has the entry's value, or -1.
        int[] firstRows = new int[Integer.highestOneBit(maxEntryCount) * 4];
        Arrays.fill(firstRows, -1);
        int slotMask = firstRows.length - 1;
        List<Integer> usedSlots = new ArrayList<>();
        long byteCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (text.isNull(rowIndex)) {
                continue;
            }
            int slot = (int) KeyHash.hashText(text, rowIndex) & slotMask;
            while (firstRows[slot] >= 0 && !text.isRowEqual(firstRows[slot], text, rowIndex)) {
                slot = (slot + 1) & slotMask;
            }
            if (firstRows[slot] < 0) {
                firstRows[slot] = rowIndex;
                usedSlots.add(slot);
                byteCount += text.getLength(rowIndex);
                if (usedSlots.size() > maxEntryCount || byteCount > MAX_DICTIONARY_BYTES) {
                    return null;
                }
            }
            codes[rowIndex] = slot;
        }
        if (usedSlots.isEmpty()) {
            return null;
        }

        usedSlots.sort((left, right) -> text.compareRows(firstRows[left], firstRows[right]));
        VectorBuilder entries = new VectorBuilder(DataType.TEXT);
        int[] codesBySlot = new int[firstRows.length];
        for (int slot : usedSlots) {
            codesBySlot[slot] = entries.getRowCount();
            entries.appendRow(text, firstRows[slot]);
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            codes[rowIndex] = codesBySlot[(int) codes[rowIndex]];
        }
        return new Dictionary((TextVector) entries.build(), usedSlots.size());
    }
}
