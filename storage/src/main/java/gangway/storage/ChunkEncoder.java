package gangway.storage;

import static gangway.storage.RowGroup.BLOCK_ROW_COUNT;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import gangway.columnar.DataType;
import gangway.columnar.DecimalVector;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.FloatKeys;
import gangway.columnar.IntervalVector;
import gangway.columnar.LongVector;
import gangway.columnar.ObjectVector;
import gangway.columnar.TextVector;
import gangway.columnar.ValueCodec;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.storage.Chunk.Encoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Chooses the encoding of one column of a row group, and writes its blocks and metadata. */
final class ChunkEncoder {
    private static final int MAX_BOUND_BYTES = 40;
    private static final int MIN_INDEXED_ROW_COUNT = 1024;

    private final ExtentWriter writer;
    private final IntegerBlockEncoder blockEncoder;

    ChunkEncoder(ExtentWriter writer) {
        this.writer = writer;
        blockEncoder = new IntegerBlockEncoder(writer);
    }

    /** Returns the extent of the chunk's metadata. */
    Extent writeChunk(VectorBuilder column, boolean isKey) {
        int rowCount = column.getRowCount();
        Chunk chunk = switch (column.build()) {
            case LongVector longs -> writeIntegers(Encoding.INTEGER, longs, rowCount);
            case DoubleVector doubles -> writeFloats(doubles, rowCount);
            case TextVector text -> writeText(text, rowCount);
            case DecimalVector decimals -> writeDecimals(column.getType(), decimals, rowCount);
            case IntervalVector _, ObjectVector _ -> writeBoxed(column.getType(), column.build(), rowCount);
            case DictionaryVector _ -> throw new AssertionError("VectorBuilder does not build a DictionaryVector");
        };
        if (needsIndex(chunk, rowCount, isKey)) {
            chunk = chunk.withIndex(ValueIndex.writeIndex(writer, column.getType(), column.build(), rowCount));
        }
        return writer.writeMetadata(chunk::writeTo);
    }

    /** Short text with many distinct values is likely to be an identifier, whose zone maps exclude nothing. */
    private static boolean needsIndex(Chunk chunk, int rowCount, boolean isKey) {
        boolean isIdentifier =
                chunk.encoding() == Encoding.TEXT && chunk.maximum() > 0 && chunk.maximum() <= MAX_BOUND_BYTES;
        boolean hasSelectiveZoneMaps =
                chunk.blocks().size() >= RowGroup.MAX_BLOCK_COUNT / 2 && chunk.hasAscendingBlocks();
        return (isKey || isIdentifier) && rowCount >= MIN_INDEXED_ROW_COUNT && !hasSelectiveZoneMaps;
    }

    private Chunk writeFloats(DoubleVector doubles, int rowCount) {
        long[] keys = new long[rowCount];
        Arrays.setAll(keys, rowIndex -> FloatKeys.toKey(doubles.values()[rowIndex]));
        return writeIntegers(Encoding.FLOAT, new LongVector(keys, doubles.nulls()), rowCount);
    }

    private Chunk writeDecimals(DataType type, DecimalVector decimals, int rowCount) {
        long[] scales = DecimalCodec.getScales(decimals, rowCount);
        LongVector values = DecimalCodec.encodeValues(decimals, rowCount, (int) Longs.max(scales));
        return values == null
                ? writeBoxed(type, decimals, rowCount)
                : writeIntegers(Encoding.DECIMAL, values, rowCount)
                        .withScales(writeIntegers(Encoding.INTEGER, new LongVector(scales, null), rowCount));
    }

    private Chunk writeIntegers(Encoding encoding, LongVector integers, int rowCount) {
        return Chunk.create(rowCount, encoding, writeBlocks(integers, rowCount), List.of(), null);
    }

    private Chunk writeBoxed(DataType type, Vector values, int rowCount) {
        return writeVariableLength(Encoding.BOXED, serializeValues(type, values, rowCount), rowCount);
    }

    private Chunk writeText(TextVector text, int rowCount) {
        long[] codes = new long[rowCount];
        Dictionary dictionary = DictionaryEncoder.encodeText(text, rowCount, codes);
        if (dictionary == null) {
            return writeVariableLength(Encoding.TEXT, removeBytesOfNulls(text, rowCount), rowCount);
        }
        List<IntegerBlock> blocks = writeBlocks(new LongVector(codes, text.nulls()), rowCount);
        return Chunk.create(rowCount, Encoding.DICTIONARY, blocks, List.of(), dictionary);
    }

    /** A NULL row of a vector may have any bytes, but a payload has no length for it, so it must have none there. */
    private static TextVector removeBytesOfNulls(TextVector text, int rowCount) {
        if (text.nulls() == null) {
            return text;
        }
        VectorBuilder copy = new VectorBuilder(DataType.TEXT);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            copy.appendRow(text, rowIndex);
        }
        return (TextVector) copy.build();
    }

    private Chunk writeVariableLength(Encoding encoding, TextVector values, int rowCount) {
        long[] lengths = new long[rowCount];
        Arrays.setAll(lengths, values::getLength);
        List<IntegerBlock> blocks = writeBlocks(new LongVector(lengths, values.nulls()), rowCount);
        List<Payload> payloads = new ArrayList<>();
        for (int startRow = 0; startRow < rowCount; startRow += BLOCK_ROW_COUNT) {
            payloads.add(writePayload(values, startRow, Math.min(rowCount, startRow + BLOCK_ROW_COUNT)));
        }
        return Chunk.create(rowCount, encoding, blocks, payloads, null);
    }

    private List<IntegerBlock> writeBlocks(LongVector integers, int rowCount) {
        List<IntegerBlock> blocks = new ArrayList<>();
        for (int startRow = 0; startRow < rowCount; startRow += BLOCK_ROW_COUNT) {
            blocks.add(blockEncoder.writeBlock(integers, startRow, Math.min(rowCount, startRow + BLOCK_ROW_COUNT)));
        }
        return blocks;
    }

    private Payload writePayload(TextVector values, int startRow, int endRow) {
        int leastRow = startRow;
        int greatestRow = startRow;
        for (int rowIndex = startRow + 1; rowIndex < endRow; rowIndex++) {
            if (values.isNull(rowIndex)) {
                continue;
            }
            if (values.isNull(leastRow) || values.compareRows(rowIndex, leastRow) < 0) {
                leastRow = rowIndex;
            }
            if (values.isNull(greatestRow) || values.compareRows(rowIndex, greatestRow) > 0) {
                greatestRow = rowIndex;
            }
        }
        byte[] upperBound = copyPrefix(values, greatestRow);
        if (upperBound.length < values.getLength(greatestRow)) {
            upperBound[upperBound.length - 1] = (byte) 0xFF; // Exceeds every byte of UTF-8.
        }
        int[] offsets = values.offsets();
        Extent extent = writer.writeBytes(values.bytes(), offsets[startRow], offsets[endRow] - offsets[startRow]);
        return new Payload(extent, copyPrefix(values, leastRow), upperBound);
    }

    private static byte[] copyPrefix(TextVector values, int rowIndex) {
        int start = values.offsets()[rowIndex];
        return Arrays.copyOfRange(values.bytes(), start, start + Math.min(MAX_BOUND_BYTES, values.getLength(rowIndex)));
    }

    private static TextVector serializeValues(DataType type, Vector objects, int rowCount) {
        VectorBuilder serialized = new VectorBuilder(DataType.TEXT);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (objects.isNull(rowIndex)) {
                serialized.appendNull();
            } else {
                ByteArrayDataOutput output = ByteStreams.newDataOutput();
                ValueCodec.writeValue(output, Values.getValue(type, objects, rowIndex));
                byte[] bytes = output.toByteArray();
                serialized.appendText(bytes, 0, bytes.length);
            }
        }
        return (TextVector) serialized.build();
    }
}
