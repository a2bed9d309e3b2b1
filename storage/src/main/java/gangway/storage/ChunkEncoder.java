package gangway.storage;

import static gangway.storage.RowGroup.BLOCK_ROW_COUNT;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.DecimalVector;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.FloatKeys;
import gangway.columnar.Gatherer;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the encoding of each column of one row group, and writes its blocks and metadata. Rows are brought into their
 * stored order one block at a time, so that the copy stays in the CPU cache.
 */
final class ChunkEncoder {
    private static final int MAX_BOUND_BYTES = 40;
    private static final int MIN_INDEXED_ROW_COUNT = 1024;

    /** Writes the integers of {@code count} stored rows from {@code startRow} on to the start of {@code target}. */
    private interface BlockSource {
        void readBlock(int startRow, int count, long[] target);
    }

    private final ExtentWriter writer;
    private final IntegerBlockEncoder blockEncoder;
    private final int[] order;
    private final int rowCount;
    private final long[] blockValues;
    private final boolean[] blockNulls;
    private final VectorBuilder blockText = new VectorBuilder(DataType.TEXT);

    /** {@code order} has the index in the vectors of each of the {@code rowCount} stored rows. */
    ChunkEncoder(ExtentWriter writer, int[] order, int rowCount) {
        this.writer = writer;
        this.order = order;
        this.rowCount = rowCount;
        blockEncoder = new IntegerBlockEncoder(writer);
        blockValues = new long[Math.min(rowCount, BLOCK_ROW_COUNT)];
        blockNulls = new boolean[blockValues.length];
    }

    /** Writes the vector of a {@link ChunkBuffer}, and returns the extent of the chunk's metadata. */
    Extent writeChunk(DataType type, Vector values, boolean isKey) {
        Chunk chunk = switch (values) {
            case LongVector longs -> writeIntegers(Encoding.INTEGER, longs);
            case DoubleVector doubles -> writeFloats(doubles);
            case TextVector text -> writeVariableLength(Encoding.TEXT, text);
            case DictionaryVector encoded -> writeCodes(encoded);
            case DecimalVector decimals -> writeDecimals(type, decimals);
            case IntervalVector _, ObjectVector _ -> writeBoxed(type, values);
        };
        if (needsIndex(chunk, isKey)) {
            chunk = chunk.withIndex(ValueIndex.writeIndex(writer, type, values, order, rowCount));
        }
        return writer.writeMetadata(chunk::writeTo);
    }

    /** Short text with many distinct values is likely to be an identifier, whose zone maps exclude nothing. */
    private boolean needsIndex(Chunk chunk, boolean isKey) {
        boolean isIdentifier =
                chunk.encoding() == Encoding.TEXT && chunk.maximum() > 0 && chunk.maximum() <= MAX_BOUND_BYTES;
        boolean hasSelectiveZoneMaps =
                chunk.blocks().size() >= RowGroup.MAX_BLOCK_COUNT / 2 && chunk.hasAscendingBlocks();
        return (isKey || isIdentifier) && rowCount >= MIN_INDEXED_ROW_COUNT && !hasSelectiveZoneMaps;
    }

    private Chunk writeFloats(DoubleVector doubles) {
        double[] values = doubles.values();
        List<IntegerBlock> blocks = writeBlocks(doubles.nulls(), (startRow, count, keys) -> {
            for (int index = 0; index < count; index++) {
                keys[index] = FloatKeys.toKey(values[order[startRow + index]]);
            }
        });
        return Chunk.create(rowCount, Encoding.FLOAT, blocks, List.of(), null);
    }

    private Chunk writeDecimals(DataType type, DecimalVector decimals) {
        long[] scales = DecimalCodec.getScales(decimals, rowCount);
        LongVector values = DecimalCodec.encodeValues(decimals, rowCount, (int) Longs.max(scales));
        return values == null
                ? writeBoxed(type, decimals)
                : writeIntegers(Encoding.DECIMAL, values)
                        .withScales(writeIntegers(Encoding.INTEGER, new LongVector(scales, null)));
    }

    private Chunk writeIntegers(Encoding encoding, LongVector integers) {
        List<IntegerBlock> blocks = writeBlocks(
                integers.nulls(),
                (startRow, count, target) ->
                        Gatherer.gatherLongs(integers.values(), order, startRow, count, target, 0));
        return Chunk.create(rowCount, encoding, blocks, List.of(), null);
    }

    private Chunk writeBoxed(DataType type, Vector objects) {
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
        return writeVariableLength(Encoding.BOXED, (TextVector) serialized.build());
    }

    /** A stored dictionary is sorted. */
    private Chunk writeCodes(DictionaryVector encoded) {
        VectorBuilder strings = new VectorBuilder(DataType.TEXT);
        if (!DictionaryBuilder.isWorthwhile(encoded.dictionary(), rowCount)) {
            strings.appendRange(encoded, 0, rowCount);
            return writeVariableLength(Encoding.TEXT, (TextVector) strings.build());
        }
        TextVector entries = encoded.dictionary().getEntries();
        int[] sortedCodes = IntStream.range(0, encoded.dictionary().getSize()).toArray();
        Ints.asList(sortedCodes).sort((left, right) -> compareRows(entries, left, right));
        strings.appendSelected(entries, sortedCodes, 0, sortedCodes.length);
        int[] ranks = new int[sortedCodes.length];
        for (int rank = 0; rank < ranks.length; rank++) {
            ranks[sortedCodes[rank]] = rank;
        }
        int[] codes = encoded.codes();
        List<IntegerBlock> blocks = writeBlocks(encoded.nulls(), (startRow, count, target) -> {
            for (int index = 0; index < count; index++) {
                target[index] = ranks[codes[order[startRow + index]]];
            }
        });
        return Chunk.create(
                rowCount,
                Encoding.DICTIONARY,
                blocks,
                List.of(),
                new Dictionary((TextVector) strings.build(), ranks.length));
    }

    private Chunk writeVariableLength(Encoding encoding, TextVector values) {
        List<IntegerBlock> blocks = writeBlocks(values.nulls(), (startRow, count, lengths) -> {
            for (int index = 0; index < count; index++) {
                lengths[index] = values.getLength(order[startRow + index]);
            }
        });
        List<Payload> payloads = new ArrayList<>();
        int[] selection = new int[blockValues.length];
        for (int startRow = 0; startRow < rowCount; startRow += BLOCK_ROW_COUNT) {
            payloads.add(writePayload(values, selection, selectValues(values.nulls(), startRow, selection)));
        }
        return Chunk.create(rowCount, encoding, blocks, payloads, null);
    }

    private List<IntegerBlock> writeBlocks(boolean @Nullable [] nulls, BlockSource source) {
        List<IntegerBlock> blocks = new ArrayList<>();
        for (int startRow = 0; startRow < rowCount; startRow += BLOCK_ROW_COUNT) {
            int count = Math.min(BLOCK_ROW_COUNT, rowCount - startRow);
            source.readBlock(startRow, count, blockValues);
            if (nulls != null) {
                Gatherer.gatherFlags(nulls, order, startRow, count, blockNulls, 0);
            }
            blocks.add(blockEncoder.writeBlock(blockValues, nulls == null ? null : blockNulls, count));
        }
        return blocks;
    }

    /** Selects a block's rows other than NULLs. Those may have any bytes in a vector, but must have none in a payload. */
    private int selectValues(boolean @Nullable [] nulls, int startRow, int[] selection) {
        int count = 0;
        for (int rowIndex = startRow; rowIndex < Math.min(rowCount, startRow + BLOCK_ROW_COUNT); rowIndex++) {
            selection[count] = order[rowIndex];
            count += nulls != null && nulls[order[rowIndex]] ? 0 : 1;
        }
        return count;
    }

    private Payload writePayload(TextVector values, int[] selection, int count) {
        blockText.clear();
        blockText.appendSelected(values.withNulls(null), selection, 0, count);
        if (count == 0) {
            blockText.appendValue("");
        }
        TextVector text = (TextVector) blockText.build();
        int leastRow = 0;
        int greatestRow = 0;
        for (int rowIndex = 1; rowIndex < count; rowIndex++) {
            if (compareRows(text, rowIndex, greatestRow) > 0) {
                greatestRow = rowIndex;
            } else if (compareRows(text, rowIndex, leastRow) < 0) {
                leastRow = rowIndex;
            }
        }
        byte[] upperBound = copyPrefix(text, greatestRow);
        if (upperBound.length < text.getLength(greatestRow)) {
            upperBound[upperBound.length - 1] = (byte) 0xFF; // Exceeds every byte of UTF-8.
        }
        return new Payload(
                writer.writeBytes(text.bytes(), 0, text.offsets()[count]), copyPrefix(text, leastRow), upperBound);
    }

    private static int compareRows(TextVector text, int leftRow, int rightRow) {
        int[] offsets = text.offsets();
        return ByteWords.compareRanges(
                text.bytes(),
                offsets[leftRow],
                text.getLength(leftRow),
                text.bytes(),
                offsets[rightRow],
                text.getLength(rightRow));
    }

    private static byte[] copyPrefix(TextVector values, int rowIndex) {
        int start = values.offsets()[rowIndex];
        return Arrays.copyOfRange(values.bytes(), start, start + Math.min(MAX_BOUND_BYTES, values.getLength(rowIndex)));
    }
}
