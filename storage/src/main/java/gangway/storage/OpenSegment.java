package gangway.storage;

import gangway.columnar.RowIdSet;
import java.util.ArrayList;
import java.util.List;

/** An open segment. Thread-safe. */
record OpenSegment(
        SegmentFile file,
        List<RowGroup> rowGroups,
        ChunkDirectory directory,
        Deletions deletions,
        RowLocator locator,
        PastDeletions pastDeletions)
        implements AutoCloseable {

    /** Takes ownership of {@code file}. */
    static OpenSegment open(SegmentFile file) {
        SegmentFooter footer;
        try {
            footer = SegmentFooter.readFrom(file);
        } catch (RuntimeException exception) {
            file.close();
            throw exception;
        }
        List<RowGroup> rowGroups = new ArrayList<>(footer.rowGroups().size());
        ChunkDirectory directory = new ChunkDirectory(file, footer);
        ShiftedTextCheck textCheck = footer.formatVersion() == 1 ? new ShiftedTextCheck(rowGroups) : null;
        int firstRowIndex = 0;
        for (SegmentFooter.RowGroupEntry entry : footer.rowGroups()) {
            rowGroups.add(new RowGroup(
                    file,
                    footer.formatVersion(),
                    firstRowIndex,
                    entry.rowCount(),
                    directory,
                    rowGroups.size(),
                    textCheck));
            firstRowIndex += entry.rowCount();
        }
        RowLocator locator = new RowLocator(file.getId().writeId(), rowGroups);
        return new OpenSegment(
                file,
                rowGroups,
                directory,
                new Deletions(
                        file,
                        RowIdSet.fromBitmaps(footer.deletionsByWriteId()),
                        footer.deletionTimes().getByteCount() > 0),
                locator,
                new PastDeletions(new RowLocator(locator)));
    }

    boolean lacksColumn(int columnId) {
        return rowGroups.stream().anyMatch(rowGroup -> !rowGroup.hasChunk(columnId));
    }

    @Override
    public void close() {
        directory.releaseMemory();
        file.close();
    }
}
