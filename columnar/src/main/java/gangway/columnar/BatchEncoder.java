package gangway.columnar;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import gangway.columnar.simd.CopyLoops;
import gangway.columnar.simd.FlagLoops;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serializes batches of any row count for exchanges, spill files and spools. Each encoded batch is self-contained, and
 * {@link BatchDecoder} reads it without the types. Not thread-safe.
 *
 * <pre>
 * batch      = rowCount:i32 columnCount:i32 column*
 * column     = tag:u8 [hasNulls:u8 [one bit per row] values]
 * values     = longs | doubles | text | dictionary | objects | decimals | intervals
 * longs      = base:i64 unit:i32 bitCount:u8 word*
 * text       = lengths:longs byte*
 * dictionary = size:i32 byteCount:i32 entries:text codes:longs
 * objects    = byteCount:i32 value*
 * decimals   = lows:longs (high word minus the low word's sign):longs scales:longs
 * intervals  = months:longs days:longs micros:longs
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated here, so its array starts at offset 0.
public final class BatchEncoder {
    static final byte LONGS = 0;
    static final byte DOUBLES = 1;
    static final byte TEXT = 2;
    static final byte DICTIONARY = 3;
    static final byte OBJECTS = 4;
    static final byte DECIMALS = 5;
    static final byte INTERVALS = 6;

    /** A column of only NULLs is just one of these tags. */
    static final byte NULL_LONGS = 7;

    static final byte NULL_TEXT = 8;
    static final byte NULL_DOUBLES = 9;

    /** A larger dictionary would need a large map, and few of a batch's rows share an entry. */
    private static final int MAX_COMPACTED_ENTRIES_PER_ROW = 32;

    /** If this permits it, a dictionary is written whole, so that consecutive batches decode to the same one. */
    private static final int MIN_ROWS_PER_ENTRY = 2;

    private ByteBuffer buffer = ByteBuffer.allocate(512).order(ByteOrder.LITTLE_ENDIAN);
    private long[] integers = {};
    private int[] textOffsets = {};
    private final DictionaryCompactor compactor = new DictionaryCompactor();
    private final List<TextRange> textRanges = new ArrayList<>();
    private int columnIndex;

    /** The bytes of an encoded batch that are the concatenated strings of one column or of its dictionary. */
    public record TextRange(int columnIndex, int start, int end) {}

    /** Returns a new array that holds {@code batch}. */
    public byte[] encodeBatch(Batch batch) {
        ByteBuffer encoded = encodeInPlace(batch);
        return Arrays.copyOf(encoded.array(), encoded.position());
    }

    /** Returns a buffer whose array holds {@code batch} up to its position. It is valid until the next batch. */
    public ByteBuffer encodeInPlace(Batch batch) {
        textRanges.clear();
        buffer.clear().putInt(batch.rowCount()).putInt(batch.columns().length);
        for (columnIndex = 0; columnIndex < batch.columns().length; columnIndex++) {
            writeColumn(batch.getColumn(columnIndex), batch.rowCount());
        }
        return buffer;
    }

    /** Returns the ranges of the latest batch in ascending order, valid until the next batch. */
    public List<TextRange> getTextRanges() {
        return textRanges;
    }

    private void writeColumn(Vector column, int rowCount) {
        boolean[] nulls = column.nulls();
        boolean isAllNull = nulls != null && ConstantVectors.areAllSet(nulls, rowCount);
        switch (column) {
            case LongVector _ when isAllNull -> writeTag(NULL_LONGS);
            case DoubleVector _ when isAllNull -> writeTag(NULL_DOUBLES);
            case TextVector _, DictionaryVector _ when isAllNull -> writeTag(NULL_TEXT);
            case LongVector vector -> {
                writeHeader(LONGS, nulls, rowCount);
                writeLongs(vector.values(), rowCount);
            }
            case DoubleVector vector -> {
                writeHeader(DOUBLES, nulls, rowCount);
                reserveBytes(rowCount * Double.BYTES);
                buffer.asDoubleBuffer().put(vector.values(), 0, rowCount);
                buffer.position(buffer.position() + rowCount * Double.BYTES);
            }
            case TextVector vector -> {
                writeHeader(TEXT, nulls, rowCount);
                writeText(vector, rowCount);
            }
            case DictionaryVector vector -> writeEncodedText(vector, rowCount);
            case DecimalVector vector -> {
                writeHeader(DECIMALS, nulls, rowCount);
                writeDecimals(vector, rowCount);
            }
            case IntervalVector vector -> {
                writeHeader(INTERVALS, nulls, rowCount);
                writeInts(vector.months(), rowCount);
                writeInts(vector.days(), rowCount);
                writeLongs(vector.micros(), rowCount);
            }
            case ObjectVector vector -> {
                writeHeader(OBJECTS, nulls, rowCount);
                writeObjects(vector, rowCount);
            }
        }
    }

    private void writeTag(byte tag) {
        reserveBytes(1);
        buffer.put(tag);
    }

    private void writeHeader(byte tag, boolean @Nullable [] nulls, int rowCount) {
        reserveBytes(2 + Math.ceilDiv(rowCount, Byte.SIZE));
        buffer.put(tag).put((byte) (nulls == null ? 0 : 1));
        if (nulls == null) {
            return;
        }
        FlagLoops.packFlags(nulls, rowCount, buffer.array(), buffer.position());
        buffer.position(buffer.position() + Math.ceilDiv(rowCount, Byte.SIZE));
    }

    private void writeLongs(long[] values, int count) {
        writePacked(values, count, BitPacking.fromValues(values, count));
    }

    private void writeInts(int[] values, int count) {
        Codes.widenCodes(values, 0, count, reserveIntegers(count));
        writeLongs(integers, count);
    }

    private void writeDecimals(DecimalVector vector, int rowCount) {
        writeLongs(vector.lows(), rowCount);
        long[] fields = reserveIntegers(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            fields[rowIndex] = vector.highs()[rowIndex] - (vector.lows()[rowIndex] >> 63);
        }
        writeLongs(fields, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            fields[rowIndex] = vector.scales()[rowIndex];
        }
        writeLongs(fields, rowCount);
    }

    private void writePacked(long[] values, int count, BitPacking packing) {
        reserveBytes(BitPacking.HEADER_BYTES + packing.countBytes(count));
        packing.writeHeader(buffer);
        packing.packValues(values, count, buffer.array(), buffer.position());
        buffer.position(buffer.position() + packing.countBytes(count));
    }

    private void writeText(TextVector vector, int rowCount) {
        long[] lengths = reserveIntegers(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            lengths[rowIndex] = vector.getLength(rowIndex);
        }
        writeLongs(lengths, rowCount);
        int[] offsets = vector.offsets();
        writeBytes(vector.bytes(), offsets[0], offsets[rowCount] - offsets[0]);
        textRanges.add(
                new TextRange(columnIndex, buffer.position() - offsets[rowCount] + offsets[0], buffer.position()));
    }

    /** Writes the whole dictionary, the entries that the rows use, or plain text if few rows share one. */
    private void writeEncodedText(DictionaryVector vector, int rowCount) {
        TextVector entries = vector.dictionary().getEntries();
        int size = vector.dictionary().getSize();
        if (size <= rowCount / MIN_ROWS_PER_ENTRY) {
            writeDictionary(vector, rowCount, size, () -> writeText(entries, size), vector.codes());
            return;
        }
        int usedCount =
                size / MAX_COMPACTED_ENTRIES_PER_ROW < rowCount ? compactor.compactCodes(vector, rowCount) : rowCount;
        if (usedCount < rowCount / MIN_ROWS_PER_ENTRY) {
            writeDictionary(
                    vector,
                    rowCount,
                    usedCount,
                    () -> writeSelectedText(entries, compactor.getUsedEntries(), usedCount),
                    compactor.getCodes());
        } else if (vector.nulls() == null) {
            writeHeader(TEXT, null, rowCount);
            writeSelectedText(entries, vector.codes(), rowCount);
        } else {
            // The builder omits the entries of NULL rows.
            VectorBuilder values = new VectorBuilder(DataType.TEXT);
            values.appendRange(vector, 0, rowCount);
            writeHeader(TEXT, vector.nulls(), rowCount);
            writeText((TextVector) values.build(), rowCount);
        }
    }

    private void writeSelectedText(TextVector vector, int[] rows, int count) {
        textOffsets = Buffers.ensureCapacity(textOffsets, count + 1);
        long[] lengths = reserveIntegers(count);
        for (int index = 0; index < count; index++) {
            lengths[index] = vector.getLength(rows[index]);
        }
        writeLongs(lengths, count);
        textOffsets[0] = buffer.position();
        CopyLoops.RowLengths measured = CopyLoops.measureRows(vector.offsets(), rows, 0, count, textOffsets, 0);
        reserveBytes(Math.toIntExact(measured.byteCount()));
        CopyLoops.copyRows(vector.bytes(), vector.offsets(), rows, 0, count, measured, buffer.array(), textOffsets, 0);
        textRanges.add(new TextRange(columnIndex, buffer.position(), textOffsets[count]));
        buffer.position(textOffsets[count]);
    }

    private void writeDictionary(Vector column, int rowCount, int size, Runnable entryWriter, int[] codes) {
        writeHeader(DICTIONARY, column.nulls(), rowCount);
        reserveBytes(2 * Integer.BYTES);
        buffer.putInt(size).putInt(0);
        int entriesOffset = buffer.position();
        entryWriter.run();
        buffer.putInt(entriesOffset - Integer.BYTES, buffer.position() - entriesOffset);
        Codes.widenCodes(codes, 0, rowCount, reserveIntegers(rowCount));
        writePacked(integers, rowCount, BitPacking.fromRange(0, size - 1L));
    }

    private void writeObjects(ObjectVector vector, int rowCount) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        // Encoded elements take about half of their heap.
        LargeValues.announceSize(vector.estimateVariableBytes(rowCount) / 2);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            ValueCodec.writeValue(output, vector.isNull(rowIndex) ? null : vector.values()[rowIndex]);
        }
        byte[] bytes = output.toByteArray();
        reserveBytes(Integer.BYTES);
        buffer.putInt(bytes.length);
        writeBytes(bytes, 0, bytes.length);
    }

    private void writeBytes(byte[] bytes, int offset, int length) {
        reserveBytes(length);
        buffer.put(bytes, offset, length);
    }

    private long[] reserveIntegers(int count) {
        integers = Buffers.ensureCapacity(integers, count);
        return integers;
    }

    private void reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            LargeValues.announceSize((long) buffer.position() + byteCount);
            int capacity = Math.max(Math.addExact(buffer.position(), byteCount), buffer.capacity() * 2);
            buffer =
                    ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
        }
    }
}
