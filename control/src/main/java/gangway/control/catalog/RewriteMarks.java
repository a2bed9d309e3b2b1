package gangway.control.catalog;

/**
 * The catalog versions through which compaction has to rewrite a table, or -1.
 *
 * @param segmentVersion every segment that was committed by then is rewritten
 * @param deletionVersion every deletion that was committed by then is applied
 */
public record RewriteMarks(long segmentVersion, long deletionVersion) {
    public static final RewriteMarks NONE = new RewriteMarks(-1, -1);

    RewriteMarks advanceTo(long version, boolean includesAllSegments) {
        return new RewriteMarks(includesAllSegments ? version : segmentVersion, version);
    }

    boolean isMarked(Write write, Segment segment) {
        return write.getMinMarkVersion() <= (segment.deletedRowCount() > 0 ? deletionVersion : segmentVersion);
    }
}
