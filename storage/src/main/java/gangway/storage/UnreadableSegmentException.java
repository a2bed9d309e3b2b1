package gangway.storage;

import org.jspecify.annotations.Nullable;

/** This replica of a segment is missing or damaged. Another replica may be readable. */
public final class UnreadableSegmentException extends RuntimeException {
    private final SegmentId segmentId;

    UnreadableSegmentException(SegmentId segmentId, String reason, @Nullable Throwable cause) {
        super(
                "cannot read write %s in shard %s of table %s: %s"
                        .formatted(segmentId.writeId(), segmentId.shard(), segmentId.tableId(), reason),
                cause);
        this.segmentId = segmentId;
    }

    public SegmentId getSegmentId() {
        return segmentId;
    }
}
