package gangway.columnar;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Processes short byte ranges as little-endian 64-bit words, which avoids a branch for each byte. */
public final class ByteWords {
    /** Multiplying by this repeats a byte in all eight lanes of a word. */
    public static final long LANE_ONES = 0x0101_0101_0101_0101L;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int BLOCK_BYTES = 4 * Long.BYTES;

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
        return mixWords(compressRange(bytes, offset, length), 0);
    }

    /** It and its callees are short enough for the JIT to inline them under the workers' {@code FreqInlineSize}. */
    private static long compressRange(byte[] bytes, int offset, int length) {
        if (length < Long.BYTES) {
            return mixWords(readPartialWord(bytes, offset, length), length);
        }
        int last = offset + length - Long.BYTES;
        long hash = hashBlock(length, bytes, offset, last);
        return length > BLOCK_BYTES ? hashRemainingBlocks(hash, bytes, offset + BLOCK_BYTES, last) : hash;
    }

    private static long hashRemainingBlocks(long firstHash, byte[] bytes, int offset, int last) {
        long hash = firstHash;
        for (int start = offset; start < last + Long.BYTES; start += BLOCK_BYTES) {
            hash = hashBlock(hash, bytes, start, last);
        }
        return hash;
    }

    private static long hashBlock(long seed, byte[] bytes, int start, int last) {
        return mixWords(seed ^ readBefore(bytes, start, last), readBefore(bytes, start + Long.BYTES, last))
                + Long.rotateLeft(
                        mixWords(
                                readBefore(bytes, start + 2 * Long.BYTES, last),
                                readBefore(bytes, start + 3 * Long.BYTES, last)),
                        23);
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
