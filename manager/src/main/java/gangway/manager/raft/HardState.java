package gangway.manager.raft;

/**
 * The durable state beside the log.
 *
 * @param generation the number of forced recoveries; logs of different generations are not comparable
 * @param votedFor the member that has this member's vote in {@code term}, or {@link #NO_MEMBER}
 */
public record HardState(int generation, int term, int votedFor, DiskStatus diskStatus) {
    public static final int NO_MEMBER = -1;
    public static final HardState INITIAL = new HardState(0, 0, NO_MEMBER, DiskStatus.EMPTY);

    /** Returns the state of the member from which forced recovery forms a new group. */
    public HardState startNextGeneration() {
        return new HardState(generation + 1, term + 1, NO_MEMBER, DiskStatus.RECOVERY_SOURCE);
    }

    HardState withGeneration(int newGeneration) {
        return new HardState(newGeneration, term, votedFor, diskStatus);
    }

    public HardState withVote(int newTerm, int member) {
        return new HardState(generation, newTerm, member, diskStatus);
    }

    public HardState withDiskStatus(DiskStatus newStatus) {
        return new HardState(generation, term, votedFor, newStatus);
    }
}
