package gangway.manager.raft;

/**
 * The durable state beside the log.
 *
 * @param term the current term; its high bits are the generation, which only forced recovery increases
 * @param votedFor the member that has this member's vote in {@code term}, or {@link #NO_MEMBER}
 */
public record HardState(long term, int votedFor, DiskStatus diskStatus) {
    public static final int NO_MEMBER = -1;
    public static final HardState INITIAL = new HardState(0, NO_MEMBER, DiskStatus.EMPTY);

    private static final int GENERATION_SHIFT = 40;

    static long getGeneration(long term) {
        return term >>> GENERATION_SHIFT;
    }

    /** Returns the state of the member from which forced recovery forms a new group. */
    public HardState startNextGeneration() {
        return new HardState((getGeneration(term) + 1) << GENERATION_SHIFT, NO_MEMBER, DiskStatus.RECOVERY_SOURCE);
    }

    public HardState withDiskStatus(DiskStatus newStatus) {
        return new HardState(term, votedFor, newStatus);
    }
}
