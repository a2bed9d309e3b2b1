package gangway.storage;

/** Selects the rows of a shard's segments that a scan returns. */
public sealed interface RowVisibility {
    /** The rows that no segment deletes. */
    record Live() implements RowVisibility {}

    /** The rows that the shard had at {@code timeMicros}. The scan must omit the uncompacted segments of later commits. */
    record Past(long timeMicros) implements RowVisibility {}

    /** The rows that one of the segments deletes. */
    record Deleted() implements RowVisibility {}
}
