package gangway.rpc;

/** The messages by which a {@link ManagerClient} learns which manager leads. */
public final class LeaderDiscovery {
    private LeaderDiscovery() {}

    /** Asks a manager for an {@link Announcement} whenever it leads, for as long as the connection lasts. */
    public record Subscription() {}

    /** States that the sender is the leader of Raft term {@code term} and accepts commands. */
    public record Announcement(long term) {}
}
