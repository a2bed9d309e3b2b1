package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.BYTES;

import gangway.columnar.ByteWords;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;

/** Processes the bytes of many strings at once. */
public final class TextLoops {
    private static final byte LETTER_COUNT = 26;
    private static final byte CASE_BIT = 0x20;

    private static final long HIGH_BITS = ByteWords.LANE_ONES << 7;

    /** Multiplying by this moves the high bits of the eight bytes into the highest byte. */
    private static final long HIGH_BIT_COLLECTOR = 0x0002_0408_1020_4081L;

    private TextLoops() {}

    /**
     * Compares four bytes of {@code literal}, those at {@code indexes}, with the text at each of {@code count} positions from {@code start}.
     * Where one differs, it sets the bit of that position in {@code mismatches}.
     */
    public static void markMismatches(
            byte[] bytes, int start, int count, byte[] literal, int[] indexes, long[] mismatches) {
        int first = start + indexes[0];
        int second = start + indexes[1];
        int third = start + indexes[2];
        int fourth = start + indexes[3];
        byte firstByte = literal[indexes[0]];
        byte secondByte = literal[indexes[1]];
        byte thirdByte = literal[indexes[2]];
        byte fourthByte = literal[indexes[3]];
        int bound = Lanes.getWordLoopBound(count);
        for (int index = 0; index < bound; index += BYTES.length()) {
            mismatches[index >>> 6] |= ByteVector.fromArray(BYTES, bytes, first + index)
                            .sub(firstByte)
                            .or(ByteVector.fromArray(BYTES, bytes, second + index)
                                    .sub(secondByte))
                            .or(ByteVector.fromArray(BYTES, bytes, third + index)
                                    .sub(thirdByte))
                            .or(ByteVector.fromArray(BYTES, bytes, fourth + index)
                                    .sub(fourthByte))
                            .compare(VectorOperators.NE, (byte) 0)
                            .toLong()
                    << index;
        }
        for (int index = bound; index < count; index += Long.BYTES) {
            long differences = findDifferences(bytes, first + index, firstByte)
                    | findDifferences(bytes, second + index, secondByte)
                    | findDifferences(bytes, third + index, thirdByte)
                    | findDifferences(bytes, fourth + index, fourthByte);
            long highBits = (((differences & ~HIGH_BITS) + ~HIGH_BITS) | differences) & HIGH_BITS;
            mismatches[index >>> 6] |= ((highBits * HIGH_BIT_COLLECTOR) >>> 56) << index;
        }
    }

    private static long findDifferences(byte[] bytes, int offset, byte value) {
        return ByteWords.readWord(bytes, offset) ^ ((value & 0xFF) * ByteWords.LANE_ONES);
    }

    /**
     * Copies {@code length} bytes to the start of {@code target}, and inverts the case of the 26 letters from {@code firstLetter}.
     * Returns whether all bytes are ASCII.
     */
    public static boolean invertAsciiCase(byte[] source, int start, int length, char firstLetter, byte[] target) {
        long signBits = 0;
        int index = 0;
        for (int bound = Lanes.getWordLoopBound(length); index < bound; index += BYTES.length()) {
            ByteVector values = ByteVector.fromArray(BYTES, source, start + index);
            values.lanewise(
                            VectorOperators.XOR,
                            CASE_BIT,
                            values.sub((byte) firstLetter).compare(VectorOperators.ULT, LETTER_COUNT))
                    .intoArray(target, index);
            signBits |= values.lt((byte) 0).toLong();
        }
        for (; index < length; index++) {
            byte value = source[start + index];
            target[index] = (byte) (value ^ (((((value - firstLetter) & 0xFF) - LETTER_COUNT) >> 8) & CASE_BIT));
            signBits |= value >> 7;
        }
        return signBits == 0;
    }

    public static boolean isAscii(byte[] bytes, int start, int end) {
        long signBits = 0;
        int offset = start;
        for (int bound = start + Lanes.getWordLoopBound(end - start); offset < bound; offset += BYTES.length()) {
            signBits |= ByteVector.fromArray(BYTES, bytes, offset).lt((byte) 0).toLong();
        }
        for (; offset < end; offset++) {
            signBits |= bytes[offset] >> 7;
        }
        return signBits == 0;
    }
}
