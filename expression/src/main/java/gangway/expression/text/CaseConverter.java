package gangway.expression.text;

import gangway.columnar.Buffers;
import gangway.columnar.TextVector;
import gangway.columnar.simd.ByteMasks;
import gangway.columnar.simd.TextLoops;

/** Applies Unicode's one-to-one case mapping to a whole batch. Not thread-safe. */
public final class CaseConverter {
    private final boolean isToLower;
    private final OutputBuffer resized = new OutputBuffer();
    private byte[] bytes = {};
    private int[] offsets = {};

    private CaseConverter(boolean isToLower) {
        this.isToLower = isToLower;
    }

    public static CaseConverter createToLower() {
        return new CaseConverter(true);
    }

    public static CaseConverter createToUpper() {
        return new CaseConverter(false);
    }

    /** Returns the converted rows, without null flags, valid until the next call. */
    public TextVector convertRows(TextVector text, int rowCount) {
        int[] sourceOffsets = text.offsets();
        int start = sourceOffsets[0];
        int length = sourceOffsets[rowCount] - start;
        bytes = Buffers.ensureCapacity(bytes, length);
        offsets = Buffers.ensureCapacity(offsets, rowCount + 1);
        for (int rowIndex = 0; rowIndex <= rowCount; rowIndex++) {
            offsets[rowIndex] = sourceOffsets[rowIndex] - start;
        }
        TextLoops.invertAsciiCase(text.bytes(), start, length, isToLower ? 'A' : 'a', bytes);
        return convertSequences(length) ? new TextVector(bytes, offsets, null) : convertWithResizing(text, rowCount);
    }

    /** Converts the multibyte sequences in place, or returns false at one whose length changes, as that of U+0130 does. */
    private boolean convertSequences(int length) {
        for (int window = 0; window < length; window += ByteMasks.WINDOW_LENGTH) {
            for (long starts = Utf8Text.findMultibyteSequences(bytes, window, length);
                    starts != 0;
                    starts &= starts - 1) {
                int offset = window + Long.numberOfTrailingZeros(starts);
                int codePoint = Utf8Text.decodeCodePoint(bytes, offset);
                int converted = convertCodePoint(codePoint);
                if (converted != codePoint) {
                    if (Utf8Text.getEncodedLength(converted) != Utf8Text.getEncodedLength(codePoint)) {
                        return false;
                    }
                    Utf8Text.encodeCodePoint(converted, bytes, offset);
                }
            }
        }
        return true;
    }

    private TextVector convertWithResizing(TextVector text, int rowCount) {
        Utf8Slice row = new Utf8Slice();
        resized.truncate(0);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            row.setRange(text.bytes(), text.offsets()[rowIndex], text.offsets()[rowIndex + 1])
                    .writeMapped(this::convertCodePoint, resized);
            offsets[rowIndex + 1] = resized.getLength();
        }
        return new TextVector(resized.getBytes(), offsets, null);
    }

    private int convertCodePoint(int codePoint) {
        return isToLower ? Character.toLowerCase(codePoint) : Character.toUpperCase(codePoint);
    }
}
