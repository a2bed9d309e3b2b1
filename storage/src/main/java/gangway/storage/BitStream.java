package gangway.storage;

import gangway.columnar.ByteWords;
import gangway.columnar.simd.BitStreamLoops;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Consecutive unsigned little-endian fields of {@code bitWidth} bits, from bit {@code firstBit} of {@code bytes}. */
record BitStream(byte[] bytes, int firstBit, int bitWidth) {
    /**
     * Returns the least width that holds the unsigned {@code maxValue} and that {@link BitStreamLoops} can unpack. A field of
     * up to 32 bits is a non-negative {@code int}.
     */
    static int getBitWidth(long maxValue) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maxValue);
        return switch (bitCount) {
            case 29, 30 -> Integer.SIZE;
            case 32 -> 34;
            case 61, 62 -> Long.SIZE;
            default -> bitCount + bitCount % 2;
        };
    }

    /** Returns the number of bytes. {@code target} has room for them, rounded up to one more whole word. */
    static int packValues(long[] values, int count, int bitWidth, byte[] target) {
        ByteBuffer words = ByteBuffer.wrap(target).order(ByteOrder.LITTLE_ENDIAN);
        long word = 0;
        int usedBitCount = 0;
        for (int index = 0; index < count; index++) {
            word |= values[index] << usedBitCount;
            usedBitCount += bitWidth;
            if (usedBitCount >= Long.SIZE) {
                words.putLong(word);
                usedBitCount -= Long.SIZE;
                word = (values[index] >>> 1) >>> (bitWidth - usedBitCount - 1);
            }
        }
        words.putLong(word);
        return Math.ceilDiv(count * bitWidth, Byte.SIZE);
    }

    /** Reads the first {@code count} fields, of at most 32 bits. */
    void unpackInts(int count, int[] target) {
        int index = firstBit % Byte.SIZE == 0
                ? BitStreamLoops.unpackInts(bytes, firstBit / Byte.SIZE, bitWidth, count, target)
                : 0;
        for (; index < count; index++) {
            target[index] = (int) readField(index);
        }
    }

    /** Reads the first {@code count} fields, and adds {@code base} to each. */
    void unpackLongs(int count, long base, long[] target) {
        if (bitWidth == 0) {
            Arrays.fill(target, 0, count, base);
            return;
        }
        int index = firstBit % Byte.SIZE == 0
                ? BitStreamLoops.unpackLongs(bytes, firstBit / Byte.SIZE, bitWidth, count, base, target)
                : 0;
        for (; index < count; index++) {
            target[index] = base + readField(index);
        }
    }

    /** Reads the fields at the first {@code count} of {@code indexes}, or the lower 32 bits of wider ones. */
    void gatherInts(int[] indexes, int count, int[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = (int) readField(indexes[index]);
        }
    }

    /** Writes {@code base + step * field} for the first {@code count} of {@code indexes}. */
    void gatherLongs(int[] indexes, int count, long base, long step, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = base + step * readField(indexes[index]);
        }
    }

    private long readField(int index) {
        int bit = firstBit + index * bitWidth;
        long mask = bitWidth == 0 ? 0 : -1L >>> -bitWidth;
        return (ByteWords.readWord(bytes, bit >>> 3) >>> (bit & 7)) & mask;
    }
}
