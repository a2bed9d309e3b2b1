package gangway.columnar;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.simd.CopyLoops;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates copies of the values of one column. Not thread-safe.
 *
 * <p>Text is built as a {@link TextVector}. A numeric starts as a {@link LongVector} if it has a fixed scale, and
 * moves to a {@link DecimalVector} and then to an {@link ObjectVector} when a value needs that.
 */
public final class VectorBuilder {
    private static final int ESTIMATED_OBJECT_BYTES = 48;
    private static final int MIN_PREFETCHED_BYTES = 4 << 20;
    /** Holds the text of any ordinary batch. */
    private static final int MIN_SPARE_BYTES = 2 << 20;

    private static final long[] NO_LONGS = {};
    private static final double[] NO_DOUBLES = {};
    private static final byte[] NO_BYTES = {};
    private static final int[] NO_OFFSETS = {0};
    private static final int[] NO_INDEXES = {};
    private static final @Nullable Object[] NO_OBJECTS = {};
    private static final boolean[] NO_NULLS = {};

    private enum Layout {
        LONGS,
        DOUBLES,
        TEXT,
        DECIMALS,
        INTERVALS,
        OBJECTS
    }

    private final DataType type;
    private Layout layout;
    private long[] longs = NO_LONGS;
    private double[] doubles = NO_DOUBLES;
    private byte[] bytes = NO_BYTES;
    private int[] offsets = NO_OFFSETS;
    private int[] entryIndexes = NO_INDEXES;
    private DecimalVector decimals = DecimalVector.EMPTY;
    private IntervalVector intervals = IntervalVector.EMPTY;
    private @Nullable Object[] objects = NO_OBJECTS;
    /** All false from {@link #rowCount} on. Covers {@link #capacity} rows only while {@link #hasNulls}. */
    private boolean[] nulls = NO_NULLS;

    private boolean hasNulls;
    private long variableObjectBytes;
    /** Keeps the JIT from removing the reads of {@link #prefetchText}. */
    @SuppressWarnings("unused")
    private int prefetchChecksum;

    private int capacity;
    private int rowCount;

    public VectorBuilder(DataType type) {
        this.type = type;
        layout = getInitialLayout(type);
    }

    private static Layout getInitialLayout(DataType type) {
        return switch (type.getRepresentation()) {
            case LONG -> Layout.LONGS;
            case DOUBLE -> Layout.DOUBLES;
            case NUMERIC -> type.hasFixedScale() ? Layout.LONGS : Layout.DECIMALS;
            case TEXT -> Layout.TEXT;
            case OBJECT -> type.kind() == TypeKind.INTERVAL ? Layout.INTERVALS : Layout.OBJECTS;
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
                + (long) Integer.BYTES * (offsets.length + entryIndexes.length)
                + (long) ESTIMATED_OBJECT_BYTES * objects.length
                + variableObjectBytes
                + (2L * Long.BYTES + 1) * decimals.lows().length
                + 2L * Long.BYTES * intervals.micros().length
                + bytes.length
                + nulls.length;
    }

    /**
     * Returns the size of a large text buffer that the next batch may outgrow, and otherwise 0. That array stays live while it
     * is copied to one of twice its size.
     */
    public long getGrowthBytes() {
        return bytes.length > MIN_SPARE_BYTES
                        && bytes.length - offsets[rowCount] < Math.max(MIN_SPARE_BYTES, bytes.length / 16)
                ? bytes.length
                : 0;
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

    void appendNulls(int count) {
        reserveRows(count);
        enableNulls();
        Arrays.fill(nulls, rowCount, rowCount + count, true);
        if (layout == Layout.TEXT) {
            Arrays.fill(offsets, rowCount + 1, rowCount + count + 1, offsets[rowCount]);
        }
        rowCount += count;
    }

    /** Appends a value in the form that a {@link LongVector} holds. */
    public void appendLong(long value) {
        reserveRows(1);
        if (layout == Layout.LONGS) {
            longs[rowCount++] = value;
        } else {
            appendDecimal(value >> 63, value, type.scale());
        }
    }

    /** Appends a numeric whose unscaled value is within the limit of {@link Decimal}. A fixed scale must be {@code scale}. */
    public void appendDecimal(long high, long low, int scale) {
        reserveRows(1);
        if (layout == Layout.LONGS && high == low >> 63) {
            longs[rowCount++] = low;
        } else if (layout == Layout.OBJECTS || scale > Decimal.MAX_SCALE) {
            appendBoxedNumeric(new Decimal().setValue(high, low, scale).toBigDecimal());
        } else {
            widenToDecimals();
            decimals.highs()[rowCount] = high;
            decimals.lows()[rowCount] = low;
            decimals.scales()[rowCount++] = (byte) scale;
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
        System.arraycopy(source, offset, bytes, start, length);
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
            case BigDecimal number ->
                appendNumeric(type.hasFixedScale() ? number.setScale(type.scale(), RoundingMode.UNNECESSARY) : number);
            case Interval interval -> {
                reserveRows(1);
                intervals.setInterval(rowCount++, interval);
            }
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
            case DecimalVector vector
            when layout == Layout.DECIMALS -> vector.copyRange(startIndex, count, decimals, firstRow);
            case IntervalVector vector -> vector.copyRange(startIndex, count, intervals, firstRow);
            case TextVector vector -> copyTextRange(vector, startIndex, count);
            case DictionaryVector vector
            when vector.nulls() != null -> copyNullableEntries(vector, null, startIndex, count);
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
            case DecimalVector vector
            when layout == Layout.DECIMALS -> vector.gatherRows(selection, offset, count, decimals, firstRow);
            case IntervalVector vector -> vector.gatherRows(selection, offset, count, intervals, firstRow);
            case TextVector vector -> copySelectedText(vector, selection, offset, count);
            case DictionaryVector vector
            when vector.nulls() != null -> copyNullableEntries(vector, selection, offset, count);
            case DictionaryVector vector -> {
                entryIndexes = Buffers.ensureCapacity(entryIndexes, count);
                Gatherer.gatherInts(vector.codes(), selection, offset, count, entryIndexes, 0);
                copySelectedText(vector.dictionary().getEntries(), entryIndexes, 0, count);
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
        } else if (source instanceof DecimalVector vector) {
            appendDecimal(vector.highs()[rowIndex], vector.lows()[rowIndex], vector.scales()[rowIndex]);
        } else {
            appendValue(Values.getValue(type, source, rowIndex));
        }
    }

    /** Returns a view of the rows so far, which stays valid until {@link #clear}. */
    public Vector build() {
        boolean[] flags = hasNulls ? nulls : null;
        return switch (layout) {
            case LONGS -> new LongVector(longs, flags);
            case DOUBLES -> new DoubleVector(doubles, flags);
            case TEXT -> new TextVector(bytes, offsets, flags);
            case DECIMALS -> decimals.withNulls(flags);
            case INTERVALS -> intervals.withNulls(flags);
            case OBJECTS -> new ObjectVector(objects, flags);
        };
    }

    /** Removes all rows and keeps the buffers. */
    public void clear() {
        if (hasNulls) {
            Arrays.fill(nulls, 0, rowCount, false);
            hasNulls = false;
        }
        if (type.kind() == TypeKind.NUMERIC && layout != getInitialLayout(type)) {
            replaceLayout(getInitialLayout(type));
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
        resizeBuffers();
    }

    private void resizeBuffers() {
        switch (layout) {
            case DECIMALS -> decimals = decimals.copyOfRange(0, capacity);
            case INTERVALS -> intervals = intervals.copyOfRange(0, capacity);
            case LONGS -> longs = Arrays.copyOf(longs, capacity);
            case DOUBLES -> doubles = Arrays.copyOf(doubles, capacity);
            case TEXT -> offsets = Arrays.copyOf(offsets, capacity + 1);
            case OBJECTS -> objects = Arrays.copyOf(objects, capacity);
        }
        if (hasNulls) {
            nulls = Arrays.copyOf(nulls, capacity);
        }
    }

    /** Grows the buffer of a text column so that it holds {@code requiredLength} bytes in total. */
    public void reserveBytes(int requiredLength) {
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
        if (bytes.length == 0) {
            // Unlike a new array, a copy is not cleared first.
            bytes = Arrays.copyOfRange(source.bytes(), sourceStart, sourceStart + length);
        } else {
            reserveBytes(Math.addExact(start, length));
            System.arraycopy(source.bytes(), sourceStart, bytes, start, length);
        }
        for (int index = 1; index <= count; index++) {
            offsets[rowCount + index] = sourceOffsets[startIndex + index] - sourceStart + start;
        }
    }

    /** Reads each selected string in a loop without a branch, so that the cache misses overlap. */
    private void prefetchText(TextVector source, int[] selection, int offset, int count) {
        int[] sourceOffsets = source.offsets();
        byte[] sourceBytes = source.bytes();
        int checksum = 0;
        for (int index = offset; index < offset + count; index++) {
            checksum += sourceBytes[Math.min(sourceOffsets[selection[index]], sourceBytes.length - 1)]
                    + sourceBytes[Math.min(sourceOffsets[selection[index] + 1], sourceBytes.length - 1)];
        }
        prefetchChecksum = checksum;
    }

    private void copySelectedText(TextVector source, int[] selection, int offset, int count) {
        if (source.bytes().length >= MIN_PREFETCHED_BYTES) {
            prefetchText(source, selection, offset, count);
        }
        int[] sourceOffsets = source.offsets();
        CopyLoops.RowLengths lengths =
                CopyLoops.measureRows(sourceOffsets, selection, offset, count, offsets, rowCount);
        reserveSelectedText(source, count, offsets[rowCount] + lengths.byteCount());
        CopyLoops.copyRows(source.bytes(), sourceOffsets, selection, offset, count, lengths, bytes, offsets, rowCount);
    }

    /** Copies no bytes for a NULL, whose code can be that of a long entry. A null {@code selection} is the identity. */
    private void copyNullableEntries(DictionaryVector source, int @Nullable [] selection, int offset, int count) {
        TextVector entries = source.dictionary().getEntries();
        long end = offsets[rowCount];
        for (int index = offset; index < offset + count; index++) {
            end += source.getValueLength(selection == null ? index : selection[index]);
        }
        reserveSelectedText(entries, count, end);
        for (int index = 0; index < count; index++) {
            int sourceRow = selection == null ? offset + index : selection[offset + index];
            int start = offsets[rowCount + index];
            int length = source.getValueLength(sourceRow);
            System.arraycopy(entries.bytes(), entries.offsets()[source.codes()[sourceRow]], bytes, start, length);
            offsets[rowCount + index + 1] = start + length;
        }
    }

    /** Grows the text buffer to {@code end} bytes, for {@code count} rows of {@code source}. */
    private void reserveSelectedText(TextVector source, int count, long end) {
        // A selection that repeats a row can outgrow its source. An operator counts a copy of many batches itself.
        if (end - offsets[rowCount] > source.bytes().length && count <= Batch.MAX_ROW_COUNT) {
            LargeValues.announceSize(end - offsets[rowCount]);
        }
        reserveBytes(Math.toIntExact(end));
    }

    private void appendNumeric(BigDecimal value) {
        Decimal decimal = new Decimal();
        if (decimal.setValue(value)) {
            appendDecimal(decimal.getHigh(), decimal.getLow(), decimal.getScale());
        } else {
            appendBoxedNumeric(value);
        }
    }

    private void appendBoxedNumeric(BigDecimal value) {
        if (layout != Layout.OBJECTS) {
            Vector unboxed = build();
            replaceLayout(Layout.OBJECTS);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                objects[rowIndex] = Values.getValue(type, unboxed, rowIndex);
            }
        }
        appendObject(value);
    }

    private void widenToDecimals() {
        if (layout == Layout.LONGS) {
            long[] lows = longs;
            replaceLayout(Layout.DECIMALS);
            System.arraycopy(lows, 0, decimals.lows(), 0, rowCount);
            DecimalVector.extendSigns(lows, rowCount, decimals.highs());
            Arrays.fill(decimals.scales(), (byte) type.scale());
        }
    }

    /** Replaces the buffers of a numeric by empty ones of {@code newLayout}. */
    private void replaceLayout(Layout newLayout) {
        checkState(type.kind() == TypeKind.NUMERIC, "a numeric value cannot have type %s", type);
        layout = newLayout;
        longs = NO_LONGS;
        decimals = DecimalVector.EMPTY;
        objects = NO_OBJECTS;
        resizeBuffers();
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
