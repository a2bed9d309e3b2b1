package gangway.storage;

/** A whole encoded segment of at most {@link #MAX_BYTES}, which is stored in the log instead of in its own file. */
public record SmallSegment(SegmentId id, byte[] bytes) {
    public static final int MAX_BYTES = 128 << 10;
}
