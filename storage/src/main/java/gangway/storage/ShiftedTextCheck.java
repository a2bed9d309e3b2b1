package gangway.storage;

import gangway.columnar.RowSelection;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Detects the text columns that version 0.1.0 damaged: it could store bytes for a NULL, which shift the values after
 * it. Compaction copied shifted values into blocks that look intact, so one damaged block makes the whole column of
 * the segment unreadable. Thread-safe.
 */
final class ShiftedTextCheck {
    private final SegmentFile file;
    private final SegmentFooter footer;
    private final Set<Integer> intactColumnIds = ConcurrentHashMap.newKeySet();

    ShiftedTextCheck(SegmentFile file, SegmentFooter footer) {
        this.file = file;
        this.footer = footer;
    }

    void requireIntactColumn(int columnId) {
        if (intactColumnIds.contains(columnId)) {
            return;
        }
        for (SegmentFooter.RowGroupEntry rowGroup : footer.rowGroups()) {
            Extent extent = rowGroup.chunksByColumnId().get(columnId);
            if (extent != null && hasShiftedBlock(file.readMetadata(extent, Chunk::readFrom), rowGroup.rowCount())) {
                throw new SqlException(
                        SqlState.DATA_CORRUPTED,
                        "the text of column id %s in %s is damaged: version 0.1.0 shifted its values"
                                .formatted(columnId, file.getId()),
                        "Load the table again from its source.");
            }
        }
        intactColumnIds.add(columnId);
    }

    private boolean hasShiftedBlock(Chunk chunk, int rowCount) {
        IntegerBlockReader reader = new IntegerBlockReader();
        RowSelection selection = new RowSelection();
        for (int blockIndex = 0; blockIndex < chunk.payloads().size(); blockIndex++) {
            IntegerBlock block = chunk.blocks().get(blockIndex);
            if (!block.hasNulls()) {
                continue;
            }
            selection.selectAll(Math.min(RowGroup.BLOCK_ROW_COUNT, rowCount - blockIndex * RowGroup.BLOCK_ROW_COUNT));
            long[] lengths = reader.readValues(file, block, selection);
            long byteCount = 0;
            boolean hasNull = false;
            boolean hasValueAfterNull = false;
            for (int rowIndex = 0; rowIndex < selection.getCount(); rowIndex++) {
                if (lengths[rowIndex] == block.nullMarker()) {
                    hasNull = true;
                } else {
                    byteCount += lengths[rowIndex];
                    hasValueAfterNull |= hasNull && lengths[rowIndex] > 0;
                }
            }
            if (hasValueAfterNull
                    && byteCount != chunk.payloads().get(blockIndex).extent().length()) {
                return true;
            }
        }
        return false;
    }
}
