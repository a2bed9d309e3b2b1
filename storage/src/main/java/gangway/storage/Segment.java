package gangway.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** An open segment. Thread-safe. */
record Segment(SegmentFile file, List<RowGroup> rowGroups, Map<Long, RoaringBitmap> deletionsByWriteId)
        implements AutoCloseable {

    /** Takes ownership of {@code file}. */
    static Segment open(SegmentFile file) {
        SegmentFooter footer;
        try {
            footer = SegmentFooter.readFrom(file);
        } catch (RuntimeException exception) {
            file.close();
            throw exception;
        }
        List<RowGroup> rowGroups = new ArrayList<>();
        ShiftedTextCheck textCheck = footer.formatVersion() == 1 ? new ShiftedTextCheck(rowGroups) : null;
        int firstRowIndex = 0;
        for (SegmentFooter.RowGroupEntry entry : footer.rowGroups()) {
            rowGroups.add(new RowGroup(file, footer.formatVersion(), firstRowIndex, entry, textCheck));
            firstRowIndex += entry.rowCount();
        }
        return new Segment(file, rowGroups, footer.deletionsByWriteId());
    }

    @Override
    public void close() {
        file.close();
    }
}
