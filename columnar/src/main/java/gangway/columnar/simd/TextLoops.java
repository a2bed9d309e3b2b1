package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.BYTES;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;

/** Processes the bytes of many strings at once. */
public final class TextLoops {
    private static final byte LETTER_COUNT = 26;
    private static final byte CASE_BIT = 0x20;

    private TextLoops() {}

    /**
     * Returns a position from {@code start} to {@code end} before which no occurrence of the non-empty {@code literal}
     * begins. Only its first, middle and last bytes are compared, so none may begin at the result either.
     */
    public static int skipToCandidate(byte[] bytes, int start, int end, byte[] literal) {
        int middle = literal.length / 2;
        int last = literal.length - 1;
        int position = start;
        for (int bound = start + Lanes.getWordLoopBound(end - last - start);
                position < bound;
                position += BYTES.length()) {
            long candidates =
                    ByteVector.fromArray(BYTES, bytes, position).eq(literal[0]).toLong()
                            & ByteVector.fromArray(BYTES, bytes, position + middle)
                                    .eq(literal[middle])
                                    .toLong()
                            & ByteVector.fromArray(BYTES, bytes, position + last)
                                    .eq(literal[last])
                                    .toLong();
            if (candidates != 0) {
                return position + Long.numberOfTrailingZeros(candidates);
            }
        }
        for (; position < end - last; position++) {
            if (((bytes[position] ^ literal[0]) | (bytes[position + last] ^ literal[last])) == 0) {
                return position;
            }
        }
        return end;
    }

    /** Copies {@code length} bytes to the start of {@code target}, and inverts the case of the 26 letters from {@code firstLetter}. */
    public static void invertAsciiCase(byte[] source, int start, int length, char firstLetter, byte[] target) {
        int index = 0;
        for (int bound = Lanes.getWordLoopBound(length); index < bound; index += BYTES.length()) {
            ByteVector values = ByteVector.fromArray(BYTES, source, start + index);
            values.lanewise(
                            VectorOperators.XOR,
                            CASE_BIT,
                            values.sub((byte) firstLetter).compare(VectorOperators.ULT, LETTER_COUNT))
                    .intoArray(target, index);
        }
        for (; index < length; index++) {
            byte value = source[start + index];
            target[index] = (byte) (value ^ (((((value - firstLetter) & 0xFF) - LETTER_COUNT) >> 8) & CASE_BIT));
        }
    }
}
