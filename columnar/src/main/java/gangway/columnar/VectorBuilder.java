package gangway.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates copies of the values of one column. Not thread-safe.
 *
 * <p>Text is built as a {@link TextVector}. A fixed-scale numeric is built as a {@link LongVector} until a value
 * exceeds 64 bits.
 */
public final class VectorBuilder {
    private static final int ESTIMATED_OBJECT_BYTES = 48;
    private static final long[] NO_LONGS = {};
    private static final double[] NO_DOUBLES = {};
    private static final byte[] NO_BYTES = {};
    private static final int[] NO_OFFSETS = {0};
    private static final @Nullable Object[] NO_OBJECTS = {};
    private static final boolean[] NO_NULLS = {};

    private enum Layout {
        LONGS,
        DOUBLES,
        TEXT,
        OBJECTS
    }

    private final DataType type;
    private Layout layout;
    private long[] longs = NO_LONGS;
    private double[] doubles = NO_DOUBLES;
    private byte[] bytes = NO_BYTES;
    private int[] offsets = NO_OFFSETS;
    private @Nullable Object[] objects = NO_OBJECTS;
    /** All false from {@link #rowCount} on. Covers {@link #capacity} rows only while {@link #hasNulls}. */
    private boolean[] nulls = NO_NULLS;

    private boolean hasNulls;
    private long variableObjectBytes;
    private int capacity;
    private int rowCount;

    public VectorBuilder(DataType type) {
        this.type = type;
        layout = switch (type.getRepresentation()) {
            case LONG -> Layout.LONGS;
            case DOUBLE -> Layout.DOUBLES;
            case NUMERIC -> type.hasFixedScale() ? Layout.LONGS : Layout.OBJECTS;
            case TEXT -> Layout.TEXT;
            case OBJECT -> Layout.OBJECTS;
        };
    }

    public DataType getType() {
        return type;
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getRetainedBytes() {
        return (long) Long.BYTES * longs.length
                + (long) Double.BYTES * doubles.length
                + (long) Integer.BYTES * offsets.length
                + (long) ESTIMATED_OBJECT_BYTES * objects.length
                + variableObjectBytes
                + bytes.length
                + nulls.length;
    }

    public void appendNull() {
        reserveRows(1);
        enableNulls();
        nulls[rowCount] = true;
        if (layout == Layout.TEXT) {
            offsets[rowCount + 1] = offsets[rowCount];
        }
        rowCount++;
    }

    /** Appends a value in the form that a {@link LongVector} holds. */
    public void appendLong(long value) {
        reserveRows(1);
        if (layout == Layout.LONGS) {
            longs[rowCount++] = value;
        } else {
            objects[rowCount++] = BigDecimal.valueOf(value, type.scale());
        }
    }

    public void appendDouble(double value) {
        reserveRows(1);
        doubles[rowCount++] = value;
    }

    public void appendText(byte[] source, int offset, int length) {
        reserveRows(1);
        int start = offsets[rowCount];
        reserveBytes(Math.addExact(start, length));
        ByteWords.appendRange(source, offset, bytes, start, length);
        offsets[++rowCount] = start + length;
    }

    /** Appends a boxed value as {@link Values} defines it. A numeric must not need rounding to the type's scale. */
    public void appendValue(@Nullable Object value) {
        switch (value) {
            case null -> appendNull();
            case Boolean flag -> appendLong(flag ? 1 : 0);
            case Long number -> appendLong(number);
            case Double number -> appendDouble(number);
            case String string -> {
                byte[] encoded = string.getBytes(UTF_8);
                appendText(encoded, 0, encoded.length);
            }
            case BigDecimal number
            when type.hasFixedScale() -> appendFixedScale(number.setScale(type.scale(), RoundingMode.UNNECESSARY));
            default -> appendObject(value);
        }
    }

    public void appendRange(Vector source, int startIndex, int count) {
        reserveRows(count);
        int firstRow = rowCount;
        switch (source) {
            case LongVector vector
            when layout == Layout.LONGS -> System.arraycopy(vector.values(), startIndex, longs, firstRow, count);
            case DoubleVector vector -> System.arraycopy(vector.values(), startIndex, doubles, firstRow, count);
            case TextVector vector -> copyTextRange(vector, startIndex, count);
            case DictionaryVector vector ->
                copySelectedText(vector.dictionary().getEntries(), vector.codes(), startIndex, count);
            default -> {
                for (int index = 0; index < count; index++) {
                    appendRow(source, startIndex + index);
                }
                return;
            }
        }
        rowCount += count;
        boolean[] sourceNulls = source.nulls();
        if (sourceNulls != null) {
            enableNulls();
            System.arraycopy(sourceNulls, startIndex, nulls, firstRow, count);
        }
    }

    /** Appends the rows whose indexes are the {@code count} elements of {@code selection} from {@code offset}. */
    public void appendSelected(Vector source, int[] selection, int offset, int count) {
        reserveRows(count);
        int firstRow = rowCount;
        switch (source) {
            case LongVector vector
            when layout == Layout.LONGS ->
                Gatherer.gatherLongs(vector.values(), selection, offset, count, longs, firstRow);
            case DoubleVector vector ->
                Gatherer.gatherDoubles(vector.values(), selection, offset, count, doubles, firstRow);
            case TextVector vector -> copySelectedText(vector, selection, offset, count);
            case DictionaryVector vector -> {
                // The offsets that are about to be written hold the entry indexes until then.
                Gatherer.gatherInts(vector.codes(), selection, offset, count, offsets, firstRow + 1);
                copySelectedText(vector.dictionary().getEntries(), offsets, firstRow + 1, count);
            }
            default -> {
                for (int index = 0; index < count; index++) {
                    appendRow(source, selection[offset + index]);
                }
                return;
            }
        }
        rowCount += count;
        boolean[] sourceNulls = source.nulls();
        if (sourceNulls != null) {
            enableNulls();
            Gatherer.gatherFlags(sourceNulls, selection, offset, count, nulls, firstRow);
        }
    }

    public void appendRow(Vector source, int rowIndex) {
        if (source.isNull(rowIndex)) {
            appendNull();
        } else if (source instanceof DictionaryVector vector) {
            appendTextRow(vector.dictionary().getEntries(), vector.codes()[rowIndex]);
        } else if (source instanceof TextVector vector) {
            appendTextRow(vector, rowIndex);
        } else if (source instanceof LongVector vector) {
            appendLong(vector.values()[rowIndex]);
        } else if (source instanceof DoubleVector vector) {
            appendDouble(vector.values()[rowIndex]);
        } else {
            appendValue(((ObjectVector) source).values()[rowIndex]);
        }
    }

    /** Returns a view of the rows so far, which stays valid until {@link #clear}. */
    public Vector build() {
        boolean[] flags = hasNulls ? nulls : null;
        return switch (layout) {
            case LONGS -> new LongVector(longs, flags);
            case DOUBLES -> new DoubleVector(doubles, flags);
            case TEXT -> new TextVector(bytes, offsets, flags);
            case OBJECTS -> new ObjectVector(objects, flags);
        };
    }

    /** Removes all rows and keeps the buffers. */
    public void clear() {
        if (hasNulls) {
            Arrays.fill(nulls, 0, rowCount, false);
            hasNulls = false;
        }
        if (layout == Layout.OBJECTS && type.hasFixedScale()) {
            layout = Layout.LONGS;
            longs = new long[capacity];
            objects = NO_OBJECTS;
        }
        variableObjectBytes = 0;
        rowCount = 0;
    }

    /** Grows the buffers so that they hold {@code additionalCount} more rows. */
    public void reserveRows(int additionalCount) {
        if (additionalCount > capacity - rowCount) {
            growRows(Math.addExact(rowCount, additionalCount));
        }
    }

    private void growRows(int requiredCount) {
        capacity = Math.max(requiredCount, Math.max(8, capacity * 2));
        switch (layout) {
            case LONGS -> longs = Arrays.copyOf(longs, capacity);
            case DOUBLES -> doubles = Arrays.copyOf(doubles, capacity);
            case TEXT -> offsets = Arrays.copyOf(offsets, capacity + 1);
            case OBJECTS -> objects = Arrays.copyOf(objects, capacity);
        }
        if (hasNulls) {
            nulls = Arrays.copyOf(nulls, capacity);
        }
    }

    private void reserveBytes(int requiredLength) {
        if (requiredLength > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(requiredLength, bytes.length * 2));
        }
    }

    private void enableNulls() {
        if (nulls.length < capacity) {
            nulls = Arrays.copyOf(nulls, capacity);
        }
        hasNulls = true;
    }

    private void appendTextRow(TextVector source, int rowIndex) {
        appendText(source.bytes(), source.offsets()[rowIndex], source.getLength(rowIndex));
    }

    private void copyTextRange(TextVector source, int startIndex, int count) {
        int[] sourceOffsets = source.offsets();
        int sourceStart = sourceOffsets[startIndex];
        int length = sourceOffsets[startIndex + count] - sourceStart;
        int start = offsets[rowCount];
        reserveBytes(Math.addExact(start, length));
        System.arraycopy(source.bytes(), sourceStart, bytes, start, length);
        for (int index = 1; index <= count; index++) {
            offsets[rowCount + index] = sourceOffsets[startIndex + index] - sourceStart + start;
        }
    }

    private void copySelectedText(TextVector source, int[] selection, int offset, int count) {
        int[] sourceOffsets = source.offsets();
        int start = offsets[rowCount];
        for (int index = 0; index < count; index++) {
            int sourceRow = selection[offset + index];
            int length = sourceOffsets[sourceRow + 1] - sourceOffsets[sourceRow];
            reserveBytes(Math.addExact(start, length));
            ByteWords.appendRange(source.bytes(), sourceOffsets[sourceRow], bytes, start, length);
            start += length;
            offsets[rowCount + index + 1] = start;
        }
    }

    private void appendFixedScale(BigDecimal value) {
        if (layout == Layout.LONGS) {
            BigInteger unscaled = value.unscaledValue();
            if (unscaled.bitLength() < Long.SIZE) {
                appendLong(unscaled.longValue());
                return;
            }
            objects = new Object[capacity];
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                objects[rowIndex] = BigDecimal.valueOf(longs[rowIndex], type.scale());
            }
            longs = NO_LONGS;
            layout = Layout.OBJECTS;
        }
        appendObject(value);
    }

    private void appendObject(Object value) {
        if (layout != Layout.OBJECTS) {
            throw new IllegalArgumentException("a value of class %s cannot have type %s"
                    .formatted(value.getClass().getName(), type));
        }
        reserveRows(1);
        objects[rowCount++] = value;
        variableObjectBytes += Values.estimateVariableBytes(value);
    }
}
