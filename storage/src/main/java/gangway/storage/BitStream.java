package gangway.storage;

import gangway.columnar.ByteWords;
import gangway.columnar.simd.BitStreamLoops;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Consecutive unsigned little-endian fields of {@code bitWidth} bits, from bit {@code firstBit} of {@code bytes}. */
record BitStream(byte[] bytes, int firstBit, int bitWidth) {
    /** One load yields four fields of this width, which matters on processors that skip the vector loops. */
    private static final int MAX_QUARTER_WORD_BITS = 14;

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
        int mask = (int) getMask();
        for (; bitWidth <= MAX_QUARTER_WORD_BITS && index + 4 <= count; index += 4) {
            long word = readBits(index);
            target[index] = (int) word & mask;
            target[index + 1] = (int) (word >>> bitWidth) & mask;
            target[index + 2] = (int) (word >>> (2 * bitWidth)) & mask;
            target[index + 3] = (int) (word >>> (3 * bitWidth)) & mask;
        }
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
        long mask = getMask();
        for (; bitWidth <= 2 * MAX_QUARTER_WORD_BITS && index + 2 <= count; index += 2) {
            long word = readBits(index);
            target[index] = base + (word & mask);
            target[index + 1] = base + ((word >>> bitWidth) & mask);
        }
        for (; index < count; index++) {
            target[index] = base + readField(index);
        }
    }

    /** Writes {@code base + step * field} for the first {@code count} of {@code indexes}. */
    void gatherLongs(int[] indexes, int count, long base, long step, long[] target) {
        for (int index = 0; index < count; index++) {
            target[index] = base + step * readField(indexes[index]);
        }
    }

    long readField(int index) {
        return readBits(index) & getMask();
    }

    /** Returns at least 57 bits, from field {@code index} on. */
    private long readBits(int index) {
        int bit = firstBit + index * bitWidth;
        return ByteWords.readWord(bytes, bit >>> 3) >>> (bit & 7);
    }

    private long getMask() {
        return bitWidth == 0 ? 0 : -1L >>> -bitWidth;
    }
}
