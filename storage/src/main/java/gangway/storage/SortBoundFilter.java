package gangway.storage;

import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.columnar.SortBound;
import org.jspecify.annotations.Nullable;

/** Applies the {@link SortBound} of a top-N to blocks and rows, so that the other columns of most rows are not read. Not thread-safe. */
final class SortBoundFilter {
    private final SortBound bound;
    private final ColumnReader reader;
    private final RowSelection allRows = new RowSelection();

    SortBoundFilter(SortBound bound, ColumnReader reader) {
        this.bound = bound;
        this.reader = reader;
    }

    boolean mayMatchBlock(RowGroup rowGroup, int blockIndex) {
        IntegerBlock block = findBlock(rowGroup, blockIndex);
        return block == null || bound.needsBlock(block.minimum(), block.maximum(), block.hasNulls());
    }

    void filterRows(RowRange range, RowSelection selection) {
        IntegerBlock block = findBlock(range.rowGroup(), range.blockIndex());
        if (block != null && selection.getCount() > 0 && bound.excludesAny(block.minimum(), block.maximum())) {
            bound.retainRows((LongVector) reader.readVector(range, allRows.selectAll(range.rowCount())), selection);
        }
    }

    private @Nullable IntegerBlock findBlock(RowGroup rowGroup, int blockIndex) {
        Chunk chunk = reader.findChunk(rowGroup);
        return chunk == null || chunk.encoding() != Chunk.Encoding.INTEGER ? null : reader.getBlock(blockIndex);
    }
}
