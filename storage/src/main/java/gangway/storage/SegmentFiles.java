package gangway.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Reads segments that belong to no {@link SegmentStore}, such as those of a backup. Not thread-safe. */
public final class SegmentFiles implements AutoCloseable {
    private static final int MAX_MAPPING_COUNT = 256;

    private final Function<SegmentId, Path> getPath;
    private final Semaphore mappingPermits = new Semaphore(MAX_MAPPING_COUNT);
    private final List<OpenSegment> openSegments = new ArrayList<>();

    public SegmentFiles(Function<SegmentId, Path> getPath) {
        this.getPath = getPath;
    }

    /** Throws {@link UnreadableSegmentException} unless {@code path} holds the whole, undamaged segment {@code id} with {@code fingerprint}. */
    public static void verifyFile(SegmentId id, long fingerprint, Path path) {
        SegmentFooter.requireFingerprint(SegmentFile.openFile(id, path, new Semaphore(0)), fingerprint);
        SegmentStore.verifyContents(SegmentFile.openFile(id, path, new Semaphore(MAX_MAPPING_COUNT)));
    }

    /** Starts a scan of the rows that a shard had at {@code pastTimeMicros} or, if that is 0, of its live rows. */
    public ScanCursor openCursor(long tableId, ShardVersion version, List<StoredColumn> columns, long pastTimeMicros) {
        List<OpenSegment> segments = new ArrayList<>();
        for (long writeId : version.writeIds()) {
            segments.add(openSegment(new SegmentId(tableId, version.shard(), writeId)));
        }
        return new TableScan(
                        List.of(segments),
                        columns,
                        List.of(),
                        pastTimeMicros == 0 ? new RowVisibility.Live() : new RowVisibility.Past(pastTimeMicros))
                .openCursor();
    }

    /** Returns whether the segment has rows that were written without the column {@code columnId}. */
    public boolean lacksColumn(SegmentId id, int columnId) {
        return openSegment(id).lacksColumn(columnId);
    }

    private OpenSegment openSegment(SegmentId id) {
        OpenSegment segment = OpenSegment.open(SegmentFile.openFile(id, getPath.apply(id), mappingPermits));
        openSegments.add(segment);
        return segment;
    }

    @Override
    public void close() {
        openSegments.forEach(OpenSegment::close);
        openSegments.clear();
    }
}
