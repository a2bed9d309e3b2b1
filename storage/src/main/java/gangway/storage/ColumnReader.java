package gangway.storage;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Buffers;
import gangway.columnar.DecimalVector;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.FloatKeys;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.columnar.TextVector;
import gangway.columnar.ValueCodec;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes the selected rows of one column into vectors, each valid until the next call. Not thread-safe. */
final class ColumnReader {
    private static final int NO_BLOCK = -2;
    private static final int BLOCK_COUNT_BEFORE_PREFETCH = 3;

    private final StoredColumn column;
    private final IntegerBlockReader integers = new IntegerBlockReader();
    private final PayloadReader payloads = new PayloadReader(integers);
    private final VectorBuilder builder;
    /** Copies of {@link #constantValue}, for row groups that lack the column. */
    private final VectorBuilder constants;

    private @Nullable Object constantValue;
    private @Nullable RowGroup currentRowGroup;
    private @Nullable Chunk currentChunk;
    private @Nullable IntegerBlock currentBlock;
    private int currentBlockIndex;
    private int sequentialBlockCount;

    /** Keeps the JIT from removing the loads of {@link #getBlock}. */
    @SuppressWarnings("unused")
    private long prefetchedBits;

    private final IntegerBlockReader scales = new IntegerBlockReader();
    private final DecimalVector.Widener widener = new DecimalVector.Widener();
    private DecimalVector decimals = DecimalVector.EMPTY;
    private double[] doubles = {};

    ColumnReader(StoredColumn column) {
        this.column = column;
        builder = new VectorBuilder(column.type());
        constants = new VectorBuilder(column.type());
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
            currentBlockIndex = NO_BLOCK;
            sequentialBlockCount = 0;
        }
        return currentChunk;
    }

    /** Returns a block of the chunk that {@link #findChunk} returned last. */
    IntegerBlock getBlock(int blockIndex) {
        if (blockIndex != currentBlockIndex) {
            BlockList blocks = requireNonNull(currentChunk).blocks();
            if (blockIndex == currentBlockIndex + 1 && ++sequentialBlockCount == BLOCK_COUNT_BEFORE_PREFETCH) {
                prefetchedBits = blocks.prefetchBlocks(blockIndex);
            }
            currentBlockIndex = blockIndex;
            currentBlock = blocks.get(blockIndex);
        }
        return requireNonNull(currentBlock);
    }

    Vector readVector(RowRange range, RowSelection selection) {
        Chunk chunk = findChunk(range.rowGroup());
        if (chunk == null) {
            return generateVector(range, selection);
        }
        IntegerBlock block = getBlock(range.blockIndex());
        return switch (chunk.encoding()) {
            case INTEGER -> readLongs(range, block, selection);
            case FLOAT -> readDoubles(range, block, selection);
            case DECIMAL -> readDecimals(range, chunk, selection);
            case DICTIONARY -> readCodes(range, block, chunk.requireDictionary(), selection);
            case TEXT -> payloads.readValues(range, chunk, block, selection);
            case BOXED -> deserializeValues(payloads.readValues(range, chunk, block, selection), selection.getCount());
        };
    }

    private Vector generateVector(RowRange range, RowSelection selection) {
        if (column.columnId() == StoredColumn.ROW_INDEX.columnId()
                || column.columnId() == StoredColumn.FILE_POSITION.columnId()) {
            builder.clear();
            int[] rows = selection.getRows();
            for (int index = 0; index < selection.getCount(); index++) {
                builder.appendLong((long) range.getFirstRowIndex() + rows[index]);
            }
            return builder.build();
        }
        Object value = range.rowGroup().getConstantValue(column);
        if (!Objects.equals(value, constantValue)) {
            constantValue = value;
            constants.clear();
        }
        while (constants.getRowCount() < selection.getCount()) {
            constants.appendValue(value);
        }
        return constants.build();
    }

    private LongVector readLongs(RowRange range, IntegerBlock block, RowSelection selection) {
        long[] values = integers.readValues(range, block, selection);
        return new LongVector(values, integers.findNullValues(block, selection.getCount()));
    }

    private DoubleVector readDoubles(RowRange range, IntegerBlock block, RowSelection selection) {
        LongVector keys = readLongs(range, block, selection);
        int count = selection.getCount();
        doubles = Buffers.ensureCapacity(doubles, count);
        for (int index = 0; index < count; index++) {
            doubles[index] = FloatKeys.toDouble(keys.values()[index]);
        }
        return new DoubleVector(doubles, keys.nulls());
    }

    private DecimalVector readDecimals(RowRange range, Chunk chunk, RowSelection selection) {
        LongVector values = readLongs(range, getBlock(range.blockIndex()), selection);
        IntegerBlock scaleBlock = requireNonNull(chunk.scales()).blocks().get(range.blockIndex());
        if (scaleBlock.minimum() == chunk.getCommonScale()) {
            return widener.widenLongs(values, chunk.getCommonScale(), selection.getCount());
        }
        decimals = decimals.ensureCapacity(selection.getCount());
        DecimalCodec.decodeValues(
                values.values(),
                scales.readValues(range, scaleBlock, selection),
                selection.getCount(),
                chunk.getCommonScale(),
                decimals);
        return decimals.withNulls(values.nulls());
    }

    private DictionaryVector readCodes(
            RowRange range, IntegerBlock block, Dictionary dictionary, RowSelection selection) {
        int count = selection.getCount();
        int[] codes = integers.readDistances(range, block, selection);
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

    private Vector deserializeValues(TextVector serialized, int rowCount) {
        builder.clear();
        builder.reserveRows(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (serialized.isNull(rowIndex)) {
                builder.appendNull();
            } else {
                ValueCodec.appendValue(serialized.bytes(), serialized.offsets()[rowIndex], builder);
            }
        }
        return builder.build();
    }
}
