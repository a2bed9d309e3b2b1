package gangway.expression.text;

import gangway.columnar.DictionaryVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import org.jspecify.annotations.Nullable;

/** A uniform view of the byte ranges of a {@link TextVector} or a {@link DictionaryVector}. */
public record TextRows(byte[] bytes, int[] offsets, int @Nullable [] codes) {
    public static TextRows of(Vector vector) {
        TextVector entries = vector instanceof DictionaryVector encoded
                ? encoded.dictionary().getEntries()
                : (TextVector) vector;
        return new TextRows(
                entries.bytes(),
                entries.offsets(),
                vector instanceof DictionaryVector encoded ? encoded.codes() : null);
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
