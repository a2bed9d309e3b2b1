package gangway.manager.raft;

import org.jspecify.annotations.Nullable;

/**
 * The encoded state after applying all entries up to {@code position}.
 *
 * @param membership null if a forced recovery or release 0.5.0 wrote it, whose members are the founders
 */
public record Snapshot(
        LogPosition position, byte[] state, @Nullable Membership membership) {
    public static final Snapshot NONE = new Snapshot(LogPosition.START, new byte[0]);

    public Snapshot(LogPosition position, byte[] state) {
        this(position, state, null);
    }
}
