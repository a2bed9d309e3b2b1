package gangway.engine.sort;

import gangway.columnar.DataType;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.expression.text.TextRows;
import gangway.plan.node.SortKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Maps non-null values to 64-bit images. If two images differ, their signed order is that of the values. */
public final class KeyImages {
    static final int TEXT_BYTE_COUNT = 7;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private KeyImages() {}

    /** Returns whether values of the two types have images, except for boxed numerics, with one common order. */
    public static boolean areComparable(DataType left, DataType right) {
        return left.getRepresentation() == right.getRepresentation()
                && switch (left.getRepresentation()) {
                    case LONG, DOUBLE, TEXT -> true;
                    case NUMERIC -> left.hasFixedScale() && left.scale() == right.scale();
                    case OBJECT -> false;
                };
    }

    /** Returns the mask that turns an ascending image into the image for {@code key}, and back. */
    static long getInversion(SortKey key) {
        return key.isDescending() ? -1 : 0;
    }

    /**
     * Writes the images of {@code rows} from {@code start} up to {@code end} to the same range of {@code images}.
     *
     * @param column any but an object vector
     * @param textOffset the number of leading bytes of each string to ignore
     */
    public static void computeImages(
            Vector column, int[] rows, int start, int end, int textOffset, long inversion, long[] images) {
        if (column instanceof LongVector longs) {
            for (int index = start; index < end; index++) {
                images[index] = longs.values()[rows[index]] ^ inversion;
            }
        } else if (column instanceof DoubleVector doubles) {
            for (int index = start; index < end; index++) {
                images[index] = Values.toSortableBits(doubles.values()[rows[index]]) ^ inversion;
            }
        } else {
            computeTextImages(TextRows.of(column), rows, start, end, textOffset, inversion, images);
        }
    }

    static void computeTextImages(
            TextRows text, int[] rows, int start, int end, int textOffset, long inversion, long[] images) {
        for (int index = start; index < end; index++) {
            images[index] =
                    computeTextImage(text.bytes(), text.getStart(rows[index]) + textOffset, text.getEnd(rows[index]))
                            ^ inversion;
        }
    }

    public static boolean hasImages(Vector column) {
        return column instanceof LongVector
                || column instanceof DoubleVector
                || column instanceof TextVector
                || column instanceof DictionaryVector;
    }

    /** Returns whether a string has bytes after those of its ascending {@code image}. */
    public static boolean hasMoreText(long image) {
        return (image & 0xFF) > TEXT_BYTE_COUNT;
    }

    /** Writes the string of an ascending {@code image} without more text to the eight {@code bytes}, and returns its length. */
    public static int restoreText(long image, byte[] bytes) {
        WORDS.set(bytes, 0, image ^ Long.MIN_VALUE);
        return (int) image & 0xFF;
    }

    /** Returns seven zero-padded bytes and then the length, which is capped at 8. */
    private static long computeTextImage(byte[] bytes, int start, int end) {
        long word = start <= bytes.length - Long.BYTES
                ? (long) WORDS.get(bytes, start)
                : (long) WORDS.get(Arrays.copyOfRange(bytes, start, start + Long.BYTES), 0);
        long mask = ~(-1L >>> (Byte.SIZE * Math.min(end - start, TEXT_BYTE_COUNT)));
        return ((word & mask) | Math.min(end - start, TEXT_BYTE_COUNT + 1)) ^ Long.MIN_VALUE;
    }
}
