package gangway.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.ByteWords;
import gangway.columnar.simd.ByteMasks;
import gangway.expression.Checkpoints;
import java.util.function.IntUnaryOperator;

/** A reusable view of one well-formed UTF-8 string. All offsets index {@link #getBytes}. Not thread-safe. */
public final class Utf8Slice {
    private byte[] bytes = {};
    private int start;
    private int end;

    public static Utf8Slice of(String text) {
        byte[] encoded = text.getBytes(UTF_8);
        return new Utf8Slice().setRange(encoded, 0, encoded.length);
    }

    @CanIgnoreReturnValue
    public Utf8Slice setRange(byte[] newBytes, int newStart, int newEnd) {
        bytes = newBytes;
        return setRange(newStart, newEnd);
    }

    /** Keeps the array, which avoids the garbage collector's write barrier. */
    @CanIgnoreReturnValue
    public Utf8Slice setRange(int newStart, int newEnd) {
        start = newStart;
        end = newEnd;
        return this;
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getStart() {
        return start;
    }

    public int getEnd() {
        return end;
    }

    public int getByteCount() {
        return end - start;
    }

    public int countCodePoints() {
        return countCodePointsBefore(end);
    }

    public int countCodePointsBefore(int offset) {
        return Utf8Text.countCodePoints(bytes, start, offset);
    }

    /** Returns the offset of the first occurrence of {@code target} from {@code fromOffset} on, or -1. */
    public int findText(Utf8Slice target, int fromOffset) {
        if (target.start == target.end) {
            return fromOffset;
        }
        int lastIndex = target.getByteCount() - 1;
        int stepCount = 0;
        for (int window = fromOffset; window < end - lastIndex; window += ByteMasks.WINDOW_LENGTH) {
            long candidates = ByteMasks.findEqual(bytes, window, target.bytes[target.start])
                    & ByteMasks.getPrefixMask(end - lastIndex - window);
            if (lastIndex > 0) {
                candidates &= ByteMasks.findEqual(bytes, window + lastIndex, target.bytes[target.end - 1]);
            }
            for (; candidates != 0; candidates &= candidates - 1) {
                int offset = window + Long.numberOfTrailingZeros(candidates);
                if (lastIndex <= 1 || hasTextAt(target, offset)) {
                    return offset;
                }
                stepCount = Checkpoints.passIfDue(stepCount + lastIndex);
            }
        }
        return -1;
    }

    public boolean hasTextAt(Utf8Slice target, int offset) {
        int length = target.getByteCount();
        return length <= end - offset && ByteWords.areRangesEqual(bytes, offset, target.bytes, target.start, length);
    }

    /** Returns whether this string contains the code point that starts at {@code sourceOffset} of {@code source}. */
    public boolean containsCodePoint(Utf8Slice source, int sourceOffset) {
        if (end - start == 1) {
            return bytes[start] == source.bytes[sourceOffset];
        }
        int sourceEnd = sourceOffset + Utf8Text.getSequenceLength(source.bytes[sourceOffset]);
        return findText(new Utf8Slice().setRange(source.bytes, sourceOffset, sourceEnd), start) >= 0;
    }

    public void writeTo(OutputBuffer output) {
        writeRange(start, end, output);
    }

    public void writeRange(int fromOffset, int toOffset, OutputBuffer output) {
        output.writeBytes(bytes, fromOffset, toOffset - fromOffset);
    }

    /** Writes the code points from the 0-based {@code fromIndex} up to {@code toIndex}, both clamped to the string. */
    public void writeCodePoints(long fromIndex, long toIndex, OutputBuffer output) {
        long skippedCount = Math.max(fromIndex, 0);
        int fromOffset = Utf8Text.skipCodePoints(bytes, start, end, skippedCount);
        writeRange(fromOffset, Utf8Text.skipCodePoints(bytes, fromOffset, end, toIndex - skippedCount), output);
    }

    /** Writes the result of {@code mapper} for each code point in turn, unless it is negative. */
    public void writeMapped(IntUnaryOperator mapper, OutputBuffer output) {
        int stepCount = 0;
        for (int offset = start; offset < end; offset += Utf8Text.getSequenceLength(bytes[offset])) {
            stepCount = Checkpoints.passIfDue(stepCount + 1);
            int codePoint = mapper.applyAsInt(getCodePointAt(offset));
            if (codePoint >= 0) {
                output.writeCodePoint(codePoint);
            }
        }
    }

    public int getCodePointAt(int offset) {
        return bytes[offset] >= 0 ? bytes[offset] : Utf8Text.decodeCodePoint(bytes, offset);
    }

    @Override
    public String toString() {
        return decodeRange(start, end);
    }

    public String decodeRange(int fromOffset, int toOffset) {
        return Utf8Text.decodeValid(bytes, fromOffset, toOffset);
    }
}
