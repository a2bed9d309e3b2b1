package gangway.columnar;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import gangway.columnar.simd.WidthLoops;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Frame-of-reference packing: each value is stored as its unsigned, little-endian distance from a base, in 0, 1, 2, 4
 * or 8 bytes. A distance of width 4 or less is a non-negative {@code int}.
 */
public final class PackedIntegers {
    private static final VarHandle CHAR_VIEW = MethodHandles.byteArrayViewVarHandle(char[].class, LITTLE_ENDIAN);
    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

    private PackedIntegers() {}

    /** Returns the least width in bytes that holds the unsigned {@code maxDistance}. */
    public static int getWidth(long maxDistance) {
        if (maxDistance < 0 || maxDistance > Integer.MAX_VALUE) {
            return Long.BYTES;
        }
        if (maxDistance > 0xFFFF) {
            return Integer.BYTES;
        }
        return maxDistance > 0xFF ? Character.BYTES : Long.signum(maxDistance);
    }

    /** Packs the first {@code count} values. Distances that exceed {@code width} are truncated. */
    public static void packValues(long[] values, int count, long base, int width, byte[] target, int offset) {
        switch (width) {
            case 0 -> {}
            case 1 -> {
                for (int index = WidthLoops.narrowToBytes(values, count, base, target, offset);
                        index < count;
                        index++) {
                    target[offset + index] = (byte) (values[index] - base);
                }
            }
            case 2 -> {
                for (int index = WidthLoops.narrowToShorts(values, count, base, target, offset);
                        index < count;
                        index++) {
                    CHAR_VIEW.set(target, offset + index * 2, (char) (values[index] - base));
                }
            }
            case 4 -> {
                for (int index = WidthLoops.narrowToInts(values, count, base, target, offset); index < count; index++) {
                    INT_VIEW.set(target, offset + index * 4, (int) (values[index] - base));
                }
            }
            default -> {
                for (int index = 0; index < count; index++) {
                    LONG_VIEW.set(target, offset + index * 8, values[index] - base);
                }
            }
        }
    }

    public static void unpackValues(byte[] source, int offset, int width, long base, int count, long[] values) {
        switch (width) {
            case 0 -> Arrays.fill(values, 0, count, base);
            case 1 -> {
                for (int index = WidthLoops.widenBytes(source, offset, count, base, values); index < count; index++) {
                    values[index] = base + (source[offset + index] & 0xFF);
                }
            }
            case 2 -> {
                for (int index = WidthLoops.widenShorts(source, offset, count, base, values); index < count; index++) {
                    values[index] = base + (char) CHAR_VIEW.get(source, offset + index * 2);
                }
            }
            case 4 -> {
                for (int index = WidthLoops.widenInts(source, offset, count, base, values); index < count; index++) {
                    values[index] = base + (int) INT_VIEW.get(source, offset + index * 4);
                }
            }
            default -> {
                for (int index = 0; index < count; index++) {
                    values[index] = base + (long) LONG_VIEW.get(source, offset + index * 8);
                }
            }
        }
    }

    /** Reads the first {@code count} distances, or their lower 32 bits if {@code width} is 8. */
    public static void unpackDistances(byte[] source, int offset, int width, int count, int[] distances) {
        switch (width) {
            case 0 -> Arrays.fill(distances, 0, count, 0);
            case 1 -> {
                for (int index = WidthLoops.widenBytes(source, offset, count, distances); index < count; index++) {
                    distances[index] = source[offset + index] & 0xFF;
                }
            }
            case 2 -> {
                for (int index = WidthLoops.widenShorts(source, offset, count, distances); index < count; index++) {
                    distances[index] = (char) CHAR_VIEW.get(source, offset + index * 2);
                }
            }
            case 4 -> {
                for (int index = WidthLoops.widenInts(source, offset, count, distances); index < count; index++) {
                    distances[index] = (int) INT_VIEW.get(source, offset + index * 4);
                }
            }
            default -> {
                for (int index = 0; index < count; index++) {
                    distances[index] = (int) INT_VIEW.get(source, offset + index * 8);
                }
            }
        }
    }
}
