package gangway.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Chars;
import gangway.columnar.Buffers;
import gangway.columnar.TextVector;
import gangway.columnar.simd.ByteMasks;
import gangway.columnar.simd.TextLoops;
import gangway.expression.Checkpoints;
import java.util.function.IntUnaryOperator;

/** Applies Unicode's one-to-one case mapping to a whole batch. Not thread-safe. */
public final class CaseConverter {
    private static final int PART_LENGTH = 4032;
    private static final char[] LOWER_CASE_PAIRS = tabulatePairs(Character::toLowerCase);
    private static final char[] UPPER_CASE_PAIRS = tabulatePairs(Character::toUpperCase);

    private final boolean isToLower;
    private final char[] pairConversions;
    private final OutputBuffer resized = new OutputBuffer();
    private byte[] bytes = {};
    private int[] offsets = {};
    private int[] sequenceOffsets = {};

    private CaseConverter(boolean isToLower) {
        this.isToLower = isToLower;
        pairConversions = isToLower ? LOWER_CASE_PAIRS : UPPER_CASE_PAIRS;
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
        boolean isAscii = TextLoops.invertAsciiCase(text.bytes(), start, length, isToLower ? 'A' : 'a', bytes);
        return isAscii || convertSequences(length)
                ? new TextVector(bytes, offsets, null)
                : convertWithResizing(text, rowCount);
    }

    /** Converts the multibyte sequences in place, or returns false at one whose length changes, as that of U+0130 does. */
    private boolean convertSequences(int length) {
        int stepCount = 0;
        for (int start = 0; start < length; start += PART_LENGTH) {
            stepCount = Checkpoints.passIfDue(stepCount + PART_LENGTH);
            int count = findSequences(start, Math.min(start + PART_LENGTH, length));
            for (int index = 0; index < count; index++) {
                int offset = sequenceOffsets[index];
                char pair = pairConversions[((bytes[offset] & 0x3F) << 6) | (bytes[offset + 1] & 0x3F)];
                if (pair != 0) {
                    bytes[offset] = (byte) (pair >>> Byte.SIZE);
                    bytes[offset + 1] = (byte) pair;
                } else if (!convertSequence(offset)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Fills {@link #sequenceOffsets}. Most windows have up to two sequences, for which no branch depends on the data. */
    private int findSequences(int start, int end) {
        sequenceOffsets = Buffers.ensureCapacity(sequenceOffsets, (end - start) / 2 + 3);
        int[] found = sequenceOffsets;
        int count = 0;
        for (int window = start; window < end; window += ByteMasks.WINDOW_LENGTH) {
            long starts = Utf8Text.findMultibyteSequences(bytes, window, end);
            int index = count;
            count += Long.bitCount(starts);
            do {
                found[index++] = window + Long.numberOfTrailingZeros(starts);
                starts &= starts - 1;
                found[index++] = window + Long.numberOfTrailingZeros(starts);
                starts &= starts - 1;
            } while (starts != 0);
        }
        return count;
    }

    private boolean convertSequence(int offset) {
        int codePoint = Utf8Text.decodeCodePoint(bytes, offset);
        int converted = convertCodePoint(codePoint);
        if (Utf8Text.getEncodedLength(converted) != Utf8Text.getEncodedLength(codePoint)) {
            return false;
        }
        Utf8Text.encodeCodePoint(converted, bytes, offset);
        return true;
    }

    /** Returns the two bytes that replace each sequence of two, by the low six bits of its bytes. Other sequences have 0. */
    private static char[] tabulatePairs(IntUnaryOperator conversion) {
        char[] pairs = new char[1 << 12];
        for (int codePoint = 0x80; Utf8Text.getEncodedLength(codePoint) == 2; codePoint++) {
            byte[] encoded =
                    Character.toString(conversion.applyAsInt(codePoint)).getBytes(UTF_8);
            pairs[codePoint] = encoded.length == 2 ? Chars.fromByteArray(encoded) : 0;
        }
        return pairs;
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
