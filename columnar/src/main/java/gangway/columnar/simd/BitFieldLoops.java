package gangway.columnar.simd;

import static gangway.columnar.simd.Lanes.BYTES;
import static gangway.columnar.simd.Lanes.LONGS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/** Moves consecutive values to and from the same bit field of consecutive little-endian 64-bit words. */
public final class BitFieldLoops {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private BitFieldLoops() {}

    /**
     * For each value, takes {@code bitCount} bits of {@code (values[start + i] - base) * factor} from {@code firstBit},
     * and ORs them into word {@code i} at {@code shift}. The words begin at the byte at {@code offset}.
     */
    public static void packField(
            long[] values,
            int start,
            int count,
            long base,
            long factor,
            int firstBit,
            int bitCount,
            int shift,
            byte[] words,
            int offset) {
        long mask = -1L >>> (Long.SIZE - bitCount);
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += LONGS.length()) {
            LongVector.fromArray(LONGS, values, start + index)
                    .sub(base)
                    .mul(factor)
                    .lanewise(VectorOperators.LSHR, firstBit)
                    .and(mask)
                    .lanewise(VectorOperators.LSHL, shift)
                    .reinterpretAsBytes()
                    .or(ByteVector.fromArray(BYTES, words, offset + index * Long.BYTES))
                    .intoArray(words, offset + index * Long.BYTES);
        }
        for (int index = bound; index < count; index++) {
            int position = offset + index * Long.BYTES;
            long field = (((values[start + index] - base) * factor) >>> firstBit) & mask;
            WORDS.set(words, position, (long) WORDS.get(words, position) | (field << shift));
        }
    }

    /** Adds a field of {@code bitCount} bits of each word, times {@code factor}, to {@code values} from {@code start}. */
    public static void addField(
            byte[] words, int offset, int shift, int bitCount, long factor, long[] values, int start, int count) {
        long mask = -1L >>> (Long.SIZE - bitCount);
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += LONGS.length()) {
            ByteVector.fromArray(BYTES, words, offset + index * Long.BYTES)
                    .reinterpretAsLongs()
                    .lanewise(VectorOperators.LSHR, shift)
                    .and(mask)
                    .mul(factor)
                    .add(LongVector.fromArray(LONGS, values, start + index))
                    .intoArray(values, start + index);
        }
        for (int index = bound; index < count; index++) {
            values[start + index] += factor * (((long) WORDS.get(words, offset + index * Long.BYTES) >>> shift) & mask);
        }
    }
}
