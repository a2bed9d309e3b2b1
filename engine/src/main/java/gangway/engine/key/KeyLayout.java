package gangway.engine.key;

import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Assigns each key column a bit field in one or more 64-bit words. Immutable. */
final class KeyLayout {
    private final KeyField[] fields;
    private final int totalBitCount;

    private KeyLayout(CodeRange[] ranges, int[] bitCounts, @Nullable KeyLayout previous) {
        fields = new KeyField[ranges.length];
        int position = 0;
        for (int columnIndex = 0; columnIndex < fields.length; columnIndex++) {
            CodeRange range = ranges[columnIndex];
            int bitCount = bitCounts[columnIndex];
            if (position % Long.SIZE + bitCount > Long.SIZE) {
                position += Long.SIZE - position % Long.SIZE;
            }
            int fieldPosition = bitCount == 0 ? 0 : position;
            position += bitCount;
            // Most unused codes go to the side on which the range is growing.
            long unusedCount = KeyField.getMask(bitCount) - range.getSpan();
            boolean growsDownward = previous != null
                    && !previous.fields[columnIndex].containsCode(range.getMinimum())
                    && previous.fields[columnIndex].containsCode(range.getMaximum());
            long unusedBelow = growsDownward ? unusedCount - (unusedCount >>> 3) : unusedCount >>> 3;
            if (range.getMinimum() >= 0 && Long.compareUnsigned(unusedBelow, range.getMinimum()) > 0) {
                unusedBelow = range.getMinimum();
            }
            fields[columnIndex] = new KeyField(
                    range.getMinimum() - unusedBelow,
                    bitCount,
                    fieldPosition / Long.SIZE,
                    fieldPosition % Long.SIZE,
                    range.isNullable() ? position++ : KeyField.NOT_NULLABLE);
        }
        totalBitCount = position;
    }

    /**
     * Returns a narrow layout for {@code ranges}. A field that overflowed in {@code previous} grows by at least one
     * bit, which bounds the number of layout changes.
     */
    static KeyLayout createNarrow(CodeRange[] ranges, @Nullable KeyLayout previous) {
        int[] bitCounts = new int[ranges.length];
        for (int columnIndex = 0; columnIndex < ranges.length; columnIndex++) {
            CodeRange range = ranges[columnIndex];
            bitCounts[columnIndex] = range.getBitCount();
            if (previous != null && !range.isEmpty()) {
                KeyField field = previous.fields[columnIndex];
                if (!field.containsCode(range.getMinimum()) || !field.containsCode(range.getMaximum())) {
                    bitCounts[columnIndex] = Math.max(range.getBitCount(), field.bitCount() + 1);
                }
            }
        }
        return new KeyLayout(ranges, bitCounts, previous);
    }

    /** Returns a layout whose fields share the bits that are free up to 32 bits, or up to the end of each word. */
    KeyLayout widenFields(CodeRange[] ranges, @Nullable KeyLayout previous) {
        int[] freeBitCounts = new int[getWordCount()];
        int[] fieldCounts = new int[getWordCount()];
        Arrays.fill(freeBitCounts, totalBitCount <= Integer.SIZE ? Integer.SIZE : Long.SIZE);
        for (KeyField field : fields) {
            freeBitCounts[field.wordIndex()] -= field.bitCount();
            fieldCounts[field.wordIndex()]++;
            if (field.nullPosition() != KeyField.NOT_NULLABLE) {
                freeBitCounts[field.nullPosition() / Long.SIZE]--;
            }
        }
        int[] bitCounts = new int[fields.length];
        for (int columnIndex = 0; columnIndex < fields.length; columnIndex++) {
            KeyField field = fields[columnIndex];
            bitCounts[columnIndex] =
                    field.bitCount() + freeBitCounts[field.wordIndex()] / fieldCounts[field.wordIndex()];
        }
        return new KeyLayout(ranges, bitCounts, previous);
    }

    KeyField getField(int columnIndex) {
        return fields[columnIndex];
    }

    int getBitCount() {
        return totalBitCount;
    }

    int getWordCount() {
        return Math.max(1, Math.ceilDiv(totalBitCount, Long.SIZE));
    }

    /** Writes the packed keys to {@code workspace.words[wordIndex][rowIndex]}, and returns whether all of them fitted. */
    boolean packKeys(LongVector[] codes, int rowCount, PackedKeyIndex.Workspace workspace) {
        if (workspace.words.length != getWordCount()) {
            workspace.words = new long[getWordCount()][0];
        }
        for (int wordIndex = 0; wordIndex < workspace.words.length; wordIndex++) {
            workspace.words[wordIndex] = Buffers.ensureCapacity(workspace.words[wordIndex], rowCount);
            Arrays.fill(workspace.words[wordIndex], 0, rowCount, 0);
        }
        boolean fits = true;
        for (int columnIndex = 0; columnIndex < fields.length; columnIndex++) {
            fits &= fields[columnIndex].packCodes(codes[columnIndex], rowCount, workspace);
        }
        return fits;
    }
}
