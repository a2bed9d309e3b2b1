package gangway.control.catalog;

import gangway.plan.external.ExternalUnit;

/** Names the segment file of one write in one shard. It is identical on every replica. */
public record FileId(long tableId, int shard, long writeId) {
    public static FileId fromCopy(ExternalUnit.SegmentCopy copy) {
        return new FileId(copy.tableId(), copy.shard(), copy.writeId());
    }
}
