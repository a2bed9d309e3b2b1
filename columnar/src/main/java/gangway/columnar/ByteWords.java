package gangway.columnar;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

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

    /** Like {@link System#arraycopy}, but may also overwrite the bytes of {@code target} that follow the range. */
    static void appendRange(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        int shortLength = 2 * Long.BYTES;
        if (length <= shortLength
                && sourceOffset <= source.length - shortLength
                && targetOffset <= target.length - shortLength) {
            WORDS.set(target, targetOffset, (long) WORDS.get(source, sourceOffset));
            WORDS.set(target, targetOffset + Long.BYTES, (long) WORDS.get(source, sourceOffset + Long.BYTES));
        } else {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        }
    }

    private static long readLastWord(byte[] bytes, int offset) {
        long word = 0;
        for (int index = bytes.length - 1; index >= offset; index--) {
            word = (word << Byte.SIZE) | (bytes[index] & 0xFF);
        }
        return word;
    }
}
