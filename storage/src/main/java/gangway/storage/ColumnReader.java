package gangway.storage;

import com.google.common.io.ByteStreams;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.FloatKeys;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.columnar.TextVector;
import gangway.columnar.ValueCodec;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import org.jspecify.annotations.Nullable;

/** Decodes the selected rows of one column into vectors, each valid until the next call. Not thread-safe. */
final class ColumnReader {
    private final StoredColumn column;
    private final IntegerBlockReader integers = new IntegerBlockReader();
    private final RowSelection wholeBlock = new RowSelection();
    private final Gatherer payloadGatherer = new Gatherer(DataType.TEXT);
    private final VectorBuilder builder;
    private @Nullable RowGroup currentRowGroup;
    private @Nullable Chunk currentChunk;
    private double[] doubles = {};
    private byte[] payload = {};
    private int[] offsets = {};

    ColumnReader(StoredColumn column) {
        this.column = column;
        builder = new VectorBuilder(column.type());
    }

    StoredColumn getColumn() {
        return column;
    }

    IntegerBlockReader getIntegerReader() {
        return integers;
    }

    /** Returns null if the segment was written without the column. */
    @Nullable
    Chunk findChunk(RowGroup rowGroup) {
        if (!rowGroup.equals(currentRowGroup)) {
            currentChunk = rowGroup.findChunk(column.columnId());
            currentRowGroup = rowGroup;
        }
        return currentChunk;
    }

    Vector readVector(RowGroup rowGroup, int blockIndex, RowSelection selection) {
        Chunk chunk = findChunk(rowGroup);
        if (chunk == null) {
            return generateVector(rowGroup, blockIndex, selection);
        }
        SegmentFile file = rowGroup.getFile();
        IntegerBlock block = chunk.blocks().get(blockIndex);
        return switch (chunk.encoding()) {
            case INTEGER -> readLongs(file, block, selection);
            case FLOAT -> readDoubles(file, block, selection);
            case DICTIONARY -> readCodes(file, block, chunk.requireDictionary(), selection);
            case TEXT -> readPayload(file, block, chunk.payloads().get(blockIndex), selection);
            case BOXED ->
                deserializeValues(
                        readPayload(file, block, chunk.payloads().get(blockIndex), selection), selection.getCount());
        };
    }

    private Vector generateVector(RowGroup rowGroup, int blockIndex, RowSelection selection) {
        builder.clear();
        boolean isRowIndex = column.columnId() == StoredColumn.ROW_INDEX.columnId();
        long firstRowIndex = rowGroup.getFirstRowIndex(blockIndex);
        Object constant = rowGroup.getConstantValue(column);
        for (int index = 0; index < selection.getCount(); index++) {
            if (isRowIndex) {
                builder.appendLong(firstRowIndex + selection.getRows()[index]);
            } else {
                builder.appendValue(constant);
            }
        }
        return builder.build();
    }

    private LongVector readLongs(SegmentFile file, IntegerBlock block, RowSelection selection) {
        long[] values = integers.readValues(file, block, selection);
        return new LongVector(values, integers.findNullValues(block, selection.getCount()));
    }

    private DoubleVector readDoubles(SegmentFile file, IntegerBlock block, RowSelection selection) {
        LongVector keys = readLongs(file, block, selection);
        int count = selection.getCount();
        doubles = Buffers.ensureCapacity(doubles, count);
        for (int index = 0; index < count; index++) {
            doubles[index] = FloatKeys.toDouble(keys.values()[index]);
        }
        return new DoubleVector(doubles, keys.nulls());
    }

    private DictionaryVector readCodes(
            SegmentFile file, IntegerBlock block, Dictionary dictionary, RowSelection selection) {
        int count = selection.getCount();
        int[] codes = integers.readDistances(file, block, selection);
        boolean[] nulls = integers.findNullDistances(block, count);
        int lastCode = dictionary.getSize() - 1;
        int minimum = (int) Math.min(block.minimum(), lastCode);
        int step = (int) block.step();
        if (nulls != null || minimum != 0 || step != 1) {
            for (int index = 0; index < count; index++) {
                codes[index] = Math.min(minimum + step * codes[index], lastCode); // A NULL row needs a valid code too.
            }
        }
        return new DictionaryVector(codes, dictionary, nulls);
    }

    private TextVector readPayload(SegmentFile file, IntegerBlock lengthBlock, Payload source, RowSelection selection) {
        int blockRowCount = selection.getBatchRowCount();
        boolean[] nulls = null;
        offsets = Buffers.ensureCapacity(offsets, blockRowCount + 1);
        if (lengthBlock.hasNulls() || lengthBlock.minimum() != lengthBlock.maximum()) {
            wholeBlock.selectAll(blockRowCount);
            LongVector lengths = readLongs(file, lengthBlock, wholeBlock);
            nulls = lengths.nulls();
            int offset = 0;
            for (int rowIndex = 0; rowIndex < blockRowCount; rowIndex++) {
                offset += lengths.isNull(rowIndex) ? 0 : (int) lengths.values()[rowIndex];
                offsets[rowIndex + 1] = offset;
            }
        } else {
            fillMultiples(offsets, blockRowCount + 1, (int) lengthBlock.minimum());
        }
        payload = file.readExtent(source.extent(), payload);
        TextVector values = new TextVector(payload, offsets, nulls);
        return selection.isWholeBatch()
                ? values
                : (TextVector) payloadGatherer.gather(values, selection.getRows(), selection.getCount());
    }

    private static void fillMultiples(int[] target, int count, int factor) {
        for (int index = 0; index < count; index++) {
            target[index] = index * factor;
        }
    }

    private Vector deserializeValues(TextVector serialized, int rowCount) {
        builder.clear();
        // The values of non-null rows are contiguous.
        var input = ByteStreams.newDataInput(serialized.bytes());
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            builder.appendValue(serialized.isNull(rowIndex) ? null : ValueCodec.readValue(input));
        }
        return builder.build();
    }
}
