package gangway.storage;

import gangway.columnar.RowSelection;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Detects the text columns that version 0.1.0 damaged: it could store bytes for a NULL, which shift the values after
 * it. Compaction copied shifted values into blocks that look intact, so one damaged block makes the whole column of
 * the segment unreadable. Thread-safe.
 */
final class ShiftedTextCheck {
    private final List<RowGroup> rowGroups;
    private final Set<Integer> intactColumnIds = ConcurrentHashMap.newKeySet();

    ShiftedTextCheck(List<RowGroup> rowGroups) {
        this.rowGroups = rowGroups;
    }

    void requireIntactColumn(int columnId) {
        if (intactColumnIds.contains(columnId)) {
            return;
        }
        for (RowGroup rowGroup : rowGroups) {
            Chunk chunk = rowGroup.readChunk(columnId);
            if (chunk != null && hasShiftedBlock(rowGroup, chunk)) {
                throw new SqlException(
                        SqlState.DATA_CORRUPTED,
                        "the text of column id %s in %s is damaged: version 0.1.0 shifted its values"
                                .formatted(columnId, rowGroup.getFile().getId()),
                        "Load the table again from its source.");
            }
        }
        intactColumnIds.add(columnId);
    }

    private static boolean hasShiftedBlock(RowGroup rowGroup, Chunk chunk) {
        IntegerBlockReader reader = new IntegerBlockReader();
        for (int blockIndex = 0; blockIndex < chunk.payloads().size(); blockIndex++) {
            IntegerBlock block = chunk.blocks().get(blockIndex);
            if (!block.hasNulls()) {
                continue;
            }
            RowRange range = RowRange.ofBlock(rowGroup, blockIndex);
            long[] lengths = reader.readValues(range, block, new RowSelection().selectAll(range.rowCount()));
            long byteCount = 0;
            boolean hasNull = false;
            boolean hasValueAfterNull = false;
            for (int rowIndex = 0; rowIndex < range.rowCount(); rowIndex++) {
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
