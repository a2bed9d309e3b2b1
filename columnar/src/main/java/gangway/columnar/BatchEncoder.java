package gangway.columnar;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import gangway.columnar.simd.FlagLoops;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Serializes batches of any row count for exchanges, spill files and spools. Each encoded batch is self-contained, and
 * {@link BatchDecoder} reads it without the types. Not thread-safe.
 *
 * <pre>
 * batch      = rowCount:i32 columnCount:i32 column*
 * column     = tag:u8 hasNulls:u8 [one bit per row] (longs | doubles | text | dictionary | objects | decimals | intervals)
 * longs      = base:i64 fieldCount:u8 word*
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

    private ByteBuffer buffer = ByteBuffer.allocate(512).order(ByteOrder.LITTLE_ENDIAN);
    private long[] integers = {};

    /** Returns a new array that holds {@code batch}. */
    public byte[] encodeBatch(Batch batch) {
        buffer.clear().putInt(batch.rowCount()).putInt(batch.columns().length);
        for (Vector column : batch.columns()) {
            writeColumn(column, batch.rowCount());
        }
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    private void writeColumn(Vector column, int rowCount) {
        boolean[] nulls = column.nulls();
        switch (column) {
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
            case DictionaryVector vector
            when vector.dictionary().getSize() < rowCount -> {
                writeHeader(DICTIONARY, nulls, rowCount);
                writeDictionary(vector, rowCount);
            }
            case DictionaryVector vector -> {
                writeHeader(TEXT, nulls, rowCount);
                writeDecodedText(vector, rowCount);
            }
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
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        writePacked(values, count, minimum, maximum);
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

    private void writePacked(long[] values, int count, long minimum, long maximum) {
        BitPacking packing = BitPacking.fromRange(minimum, maximum);
        reserveBytes(Long.BYTES + 1 + packing.countBytes(count));
        buffer.putLong(packing.base()).put((byte) packing.fieldCount());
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
    }

    private void writeDecodedText(DictionaryVector vector, int rowCount) {
        TextVector entries = vector.dictionary().getEntries();
        int[] codes = vector.codes();
        long[] lengths = reserveIntegers(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            lengths[rowIndex] = entries.getLength(codes[rowIndex]);
        }
        writeLongs(lengths, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            writeBytes(entries.bytes(), entries.offsets()[codes[rowIndex]], (int) lengths[rowIndex]);
        }
    }

    private void writeDictionary(DictionaryVector vector, int rowCount) {
        Dictionary dictionary = vector.dictionary();
        reserveBytes(2 * Integer.BYTES);
        buffer.putInt(dictionary.getSize()).putInt(0);
        int entriesOffset = buffer.position();
        writeText(dictionary.getEntries(), dictionary.getSize());
        buffer.putInt(entriesOffset - Integer.BYTES, buffer.position() - entriesOffset);
        long[] codes = reserveIntegers(rowCount);
        Codes.widenCodes(vector.codes(), 0, rowCount, codes);
        writePacked(codes, rowCount, 0, dictionary.getSize() - 1L);
    }

    private void writeObjects(ObjectVector vector, int rowCount) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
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
            int capacity = Math.max(Math.addExact(buffer.position(), byteCount), buffer.capacity() * 2);
            buffer =
                    ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
        }
    }
}
