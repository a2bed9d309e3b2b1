package gangway.control.catalog;

/** A new replica has the earlier files of all tables up to {@code throughTableId}, except those reported as lost. */
public record CopyProgress(long groupId, int shard, long throughTableId) {}
