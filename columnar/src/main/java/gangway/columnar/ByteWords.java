package gangway.columnar;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Processes short byte ranges as little-endian 64-bit words, which avoids a branch for each byte. */
public final class ByteWords {
    /** Multiplying by this repeats a byte in all eight lanes of a word. */
    public static final long LANE_ONES = 0x0101_0101_0101_0101L;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private ByteWords() {}

    /** Returns the eight bytes from {@code offset}, with zero for those beyond the end of the array. */
    public static long readWord(byte[] bytes, int offset) {
        return offset <= bytes.length - Long.BYTES ? (long) WORDS.get(bytes, offset) : readLastWord(bytes, offset);
    }

    /** Returns the {@code length} bytes from {@code offset}, padded with zeros. {@code length} is less than eight. */
    public static long readPartialWord(byte[] bytes, int offset, int length) {
        return readWord(bytes, offset) & ((1L << (Byte.SIZE * length)) - 1);
    }

    /** Returns the signed big-endian integer of {@code length} bytes, from 1 to 8. */
    public static long readBigEndian(byte[] bytes, int offset, int length) {
        return Long.reverseBytes(readWord(bytes, offset)) >> (Long.SIZE - Byte.SIZE * length);
    }

    /**
     * Returns a hash for tables in memory. From 8 to 32 bytes it reads four words that may overlap, so that unlike
     * {@link KeyHash} it has no branch on the exact length.
     */
    public static long hashRange(byte[] bytes, int offset, int length) {
        if (length < Long.BYTES) {
            return KeyHash.hashLong(readPartialWord(bytes, offset, length));
        }
        long hash = length;
        int last = offset + length - Long.BYTES;
        for (int start = offset; start < offset + length; start += 4 * Long.BYTES) {
            hash = mixWords(hash ^ readBefore(bytes, start, last), readBefore(bytes, start + Long.BYTES, last))
                    + Long.rotateLeft(
                            mixWords(
                                    readBefore(bytes, start + 2 * Long.BYTES, last),
                                    readBefore(bytes, start + 3 * Long.BYTES, last)),
                            23);
        }
        return mixWords(hash, 0);
    }

    /** Compares two ranges of {@code length} bytes, with the reads of {@link #hashRange}. */
    static boolean areRangesEqual(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        if (length < Long.BYTES) {
            return readPartialWord(left, leftOffset, length) == readPartialWord(right, rightOffset, length);
        }
        if (length > 4 * Long.BYTES) {
            return Arrays.equals(left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
        }
        long difference = 0;
        for (int start = 0; start < 4 * Long.BYTES; start += Long.BYTES) {
            int offset = Math.min(start, length - Long.BYTES);
            difference |= (long) WORDS.get(left, leftOffset + offset) ^ (long) WORDS.get(right, rightOffset + offset);
        }
        return difference == 0;
    }

    /** Like {@link System#arraycopy}, but may also overwrite the bytes of {@code target} that follow the range. */
    public static void appendRange(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        int shortLength = 4 * Long.BYTES;
        if (length <= shortLength
                && sourceOffset <= source.length - shortLength
                && targetOffset <= target.length - shortLength) {
            for (int offset = 0; offset < shortLength; offset += Long.BYTES) {
                WORDS.set(target, targetOffset + offset, (long) WORDS.get(source, sourceOffset + offset));
            }
        } else {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        }
    }

    private static long readBefore(byte[] bytes, int offset, int maxOffset) {
        return (long) WORDS.get(bytes, Math.min(offset, maxOffset));
    }

    /** Each constant has the byte 0xFF, which UTF-8 lacks, so no word of a string makes a factor zero. */
    private static long mixWords(long first, long second) {
        long left = first ^ 0x9E37_FFB9_7F4A_7C15L;
        long right = second ^ 0xBF58_476D_1CFF_E5B9L;
        return Math.multiplyHigh(left, right) ^ (left * right);
    }

    private static long readLastWord(byte[] bytes, int offset) {
        long word = 0;
        for (int index = bytes.length - 1; index >= offset; index--) {
            word = (word << Byte.SIZE) | (bytes[index] & 0xFF);
        }
        return word;
    }
}
