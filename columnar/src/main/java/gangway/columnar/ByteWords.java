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

    private static final int CACHE_LINE_BYTES = 64;
    private static final int BLOCK_BYTES = 4 * Long.BYTES;

    private ByteWords() {}

    /** Returns the eight bytes from {@code offset}, with zero for those beyond the end of the array. */
    public static long readWord(byte[] bytes, int offset) {
        return offset <= bytes.length - Long.BYTES ? (long) WORDS.get(bytes, offset) : readLastWord(bytes, offset);
    }

    public static void writeWord(byte[] bytes, int offset, long word) {
        WORDS.set(bytes, offset, word);
    }

    /** Returns the {@code length} bytes from {@code offset}, padded with zeros. {@code length} is less than eight. */
    public static long readPartialWord(byte[] bytes, int offset, int length) {
        return readWord(bytes, offset) & ((1L << (Byte.SIZE * length)) - 1);
    }

    /**
     * Loads a range into the CPU cache. This loop keeps many misses in flight, whereas one that works on each row stalls on
     * almost every line. The caller must store the result, or the JIT would remove the loads.
     */
    public static int prefetchRange(byte[] bytes, int start, int end) {
        int loadedBits = 0;
        for (int offset = start; offset < end; offset += CACHE_LINE_BYTES) {
            loadedBits |= bytes[offset];
        }
        return loadedBits;
    }

    /** Returns the signed big-endian integer of {@code length} bytes, from 1 to 8. */
    public static long readBigEndian(byte[] bytes, int offset, int length) {
        return Long.reverseBytes(readWord(bytes, offset)) >> (Long.SIZE - Byte.SIZE * length);
    }

    /** Compares two ranges of {@code length} bytes. Up to 32 bytes are read as four words that may overlap, without a branch on the exact length. */
    public static boolean areRangesEqual(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        if (length < Long.BYTES) {
            return readPartialWord(left, leftOffset, length) == readPartialWord(right, rightOffset, length);
        }
        if (length > BLOCK_BYTES) {
            return Arrays.equals(left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
        }
        long difference = 0;
        for (int start = 0; start < BLOCK_BYTES; start += Long.BYTES) {
            int offset = Math.min(start, length - Long.BYTES);
            difference |= (long) WORDS.get(left, leftOffset + offset) ^ (long) WORDS.get(right, rightOffset + offset);
        }
        return difference == 0;
    }

    /** Compares like {@link Arrays#compareUnsigned(byte[], byte[])}, and faster if the ranges differ early. */
    public static int compareRanges(
            byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
        int length = Math.min(leftLength, rightLength);
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long difference = readWord(left, leftOffset + offset) ^ readWord(right, rightOffset + offset);
            if (difference != 0) {
                int mismatch = offset + Long.numberOfTrailingZeros(difference) / Byte.SIZE;
                return mismatch < length
                        ? Byte.compareUnsigned(left[leftOffset + mismatch], right[rightOffset + mismatch])
                        : leftLength - rightLength;
            }
        }
        return leftLength - rightLength;
    }

    private static long readLastWord(byte[] bytes, int offset) {
        long word = 0;
        for (int index = bytes.length - 1; index >= offset; index--) {
            word = (word << Byte.SIZE) | (bytes[index] & 0xFF);
        }
        return word;
    }
}
