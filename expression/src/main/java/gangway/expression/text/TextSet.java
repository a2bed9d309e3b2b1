package gangway.expression.text;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.TextVector;
import gangway.columnar.VectorBuilder;
import java.util.Arrays;

/** Numbers distinct strings from 1, in a hash table with linear probing. Not thread-safe. */
public final class TextSet {
    private static final int NO_ENTRY = 0;
    private static final int MIN_SLOTS_PER_ENTRY = 2;

    private final VectorBuilder builder = new VectorBuilder(DataType.TEXT);
    private TextVector entries;
    private int[] slots = new int[128];

    public TextSet() {
        builder.appendValue("");
        entries = (TextVector) builder.build();
    }

    /** Returns the strings by entry. Row 0 is an unused empty string. The rows stay valid after later additions. */
    public VectorBuilder getEntries() {
        return builder;
    }

    /** Returns the entry of a string, or 0 if it has none. */
    public int findEntry(byte[] bytes, int start, int end) {
        return slots[findSlot(bytes, start, end)];
    }

    /** Returns the existing or new entry of a string. */
    @CanIgnoreReturnValue
    public int addText(byte[] bytes, int start, int end) {
        if (builder.getRowCount() * MIN_SLOTS_PER_ENTRY > slots.length) {
            slots = new int[4 * slots.length];
            for (int entry = 1; entry < builder.getRowCount(); entry++) {
                slots[findSlot(entries.bytes(), entries.offsets()[entry], entries.offsets()[entry + 1])] = entry;
            }
        }
        int slot = findSlot(bytes, start, end);
        if (slots[slot] == NO_ENTRY) {
            slots[slot] = builder.getRowCount();
            builder.appendText(bytes, start, end - start);
            entries = (TextVector) builder.build();
        }
        return slots[slot];
    }

    private int findSlot(byte[] bytes, int start, int end) {
        int slot = (int) KeyHash.hashBytes(bytes, start, end - start) & (slots.length - 1);
        int[] offsets = entries.offsets();
        while (slots[slot] != NO_ENTRY
                && !Arrays.equals(bytes, start, end, entries.bytes(), offsets[slots[slot]], offsets[slots[slot] + 1])) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
