package gangway.manager.raft;

/** The encoded state after applying all entries up to {@code position}. */
public record Snapshot(LogPosition position, byte[] state) {
    public static final Snapshot NONE = new Snapshot(LogPosition.START, new byte[0]);
}
