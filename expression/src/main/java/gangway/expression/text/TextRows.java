package gangway.expression.text;

import gangway.columnar.Batch;
import gangway.columnar.ByteWords;
import gangway.columnar.DictionaryVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A uniform view of the byte ranges of a {@link TextVector} or a {@link DictionaryVector}. */
public record TextRows(byte[] bytes, int[] offsets, int @Nullable [] codes) {
    private static final int[] ROW_INDEXES =
            IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();

    public static TextRows of(Vector vector) {
        TextVector entries = vector instanceof DictionaryVector encoded
                ? encoded.dictionary().getEntries()
                : (TextVector) vector;
        return new TextRows(
                entries.bytes(),
                entries.offsets(),
                vector instanceof DictionaryVector encoded ? encoded.codes() : null);
    }

    /** Returns the same rows with codes if possible, so that a loop which alternates between vectors has no branch on their class. */
    public TextRows withCodes(int rowCount) {
        return codes == null && rowCount <= ROW_INDEXES.length ? new TextRows(bytes, offsets, ROW_INDEXES) : this;
    }

    /** Writes a key for each row from its first seven bytes and its length up to eight. Unequal keys sort as their strings do. */
    public void computePrefixKeys(int rowCount, long[] keys) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int start = getStart(rowIndex);
            int length = getEnd(rowIndex) - start;
            long prefix = ByteWords.readPartialWord(bytes, start, Math.min(length, Long.BYTES - 1));
            keys[rowIndex] = (Long.reverseBytes(prefix) ^ Long.MIN_VALUE) | Math.min(length, Long.BYTES);
        }
    }

    /** Like {@link #computePrefixKeys} without the order, from the last seven bytes, in which identifiers differ most often. */
    public void computeSuffixKeys(int rowCount, long[] keys) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int end = getEnd(rowIndex);
            int length = end - getStart(rowIndex);
            int suffixLength = Math.min(length, Long.BYTES - 1);
            keys[rowIndex] = (ByteWords.readPartialWord(bytes, end - suffixLength, suffixLength) << Byte.SIZE)
                    | Math.min(length, Long.BYTES);
        }
    }

    /** Returns whether two keys are equal although their strings may differ. */
    public static boolean isUndecided(long leftKey, long rightKey) {
        return ((leftKey ^ rightKey) | (~leftKey & Long.BYTES)) == 0;
    }

    public void writeRow(int rowIndex, OutputBuffer output) {
        int start = getStart(rowIndex);
        output.writeBytes(bytes, start, getEnd(rowIndex) - start);
    }

    public int getStart(int rowIndex) {
        return offsets[codes == null ? rowIndex : codes[rowIndex]];
    }

    public int getEnd(int rowIndex) {
        return offsets[(codes == null ? rowIndex : codes[rowIndex]) + 1];
    }
}
