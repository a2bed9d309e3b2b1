package gangway.worker.replica;

import gangway.storage.SegmentId;
import java.io.IOException;

/** This worker's disk is full or has failed. Another replica may be able to take the write. */
public final class UnwritableSegmentException extends RuntimeException {
    public UnwritableSegmentException(SegmentId id, IOException cause) {
        super(
                "cannot store write %s in shard %s of table %s: %s"
                        .formatted(id.writeId(), id.shard(), id.tableId(), cause),
                cause);
    }
}
