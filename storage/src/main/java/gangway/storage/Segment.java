package gangway.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** An open segment. Thread-safe. */
record Segment(SegmentFile file, List<RowGroup> rowGroups, Map<Long, RoaringBitmap> deletionsByWriteId)
        implements AutoCloseable {

    static Segment open(SegmentId id, Path path) {
        SegmentFile file = new SegmentFile(id, path);
        SegmentFooter footer;
        try {
            footer = SegmentFooter.readFrom(file);
        } catch (RuntimeException exception) {
            file.close();
            throw exception;
        }
        List<RowGroup> rowGroups = new ArrayList<>();
        int firstRowIndex = 0;
        for (SegmentFooter.RowGroupEntry entry : footer.rowGroups()) {
            rowGroups.add(new RowGroup(file, firstRowIndex, entry));
            firstRowIndex += entry.rowCount();
        }
        return new Segment(file, rowGroups, footer.deletionsByWriteId());
    }

    /** Checks that {@code path} holds the whole, undamaged segment {@code id}. */
    static void verifyFile(SegmentId id, Path path) {
        try (Segment segment = open(id, path)) {
            segment.rowGroups.forEach(RowGroup::verifyChecksums);
        }
    }

    @Override
    public void close() {
        file.close();
    }
}
