package gangway.manager.raft;

/** Identifies a log entry. Of two logs, the one with the greater last position is more up to date. */
public record LogPosition(int term, long index) implements Comparable<LogPosition> {
    /** The position before the first entry. */
    public static final LogPosition START = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }

    boolean isAtLeast(LogPosition other) {
        return compareTo(other) >= 0;
    }
}
