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

    /** ORs {@code (values[start + i] - base) << shift} into word {@code i} from the byte at {@code offset}. */
    public static void packField(long[] values, int start, int count, long base, int shift, byte[] words, int offset) {
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += LONGS.length()) {
            LongVector.fromArray(LONGS, values, start + index)
                    .sub(base)
                    .lanewise(VectorOperators.LSHL, shift)
                    .reinterpretAsBytes()
                    .or(ByteVector.fromArray(BYTES, words, offset + index * Long.BYTES))
                    .intoArray(words, offset + index * Long.BYTES);
        }
        for (int index = bound; index < count; index++) {
            int position = offset + index * Long.BYTES;
            WORDS.set(words, position, (long) WORDS.get(words, position) | ((values[start + index] - base) << shift));
        }
    }

    /** Reverses {@link #packField} for a field of {@code bitCount} bits, which is positive. */
    public static void unpackField(
            byte[] words, int offset, int shift, int bitCount, long base, long[] values, int start, int count) {
        long mask = -1L >>> (Long.SIZE - bitCount);
        int bound = Lanes.getLoopBound(count);
        for (int index = 0; index < bound; index += LONGS.length()) {
            ByteVector.fromArray(BYTES, words, offset + index * Long.BYTES)
                    .reinterpretAsLongs()
                    .lanewise(VectorOperators.LSHR, shift)
                    .and(mask)
                    .add(base)
                    .intoArray(values, start + index);
        }
        for (int index = bound; index < count; index++) {
            values[start + index] = base + (((long) WORDS.get(words, offset + index * Long.BYTES) >>> shift) & mask);
        }
    }
}
