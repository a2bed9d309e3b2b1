package gangway.manager.raft;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The durable state beside the log.
 *
 * @param generation increases with each forced recovery; logs of different generations are not comparable
 * @param votedFor the id of the member that has this member's vote in {@code term}, or {@link #NO_MEMBER}
 * @param founders the members at the start of the log; empty until this member has joined the group
 */
public record HardState(int generation, int term, int votedFor, DiskStatus diskStatus, List<String> founders) {
    public static final int NO_MEMBER = -1;
    public static final HardState INITIAL = new HardState(0, 0, NO_MEMBER, DiskStatus.EMPTY);

    private static final Instant GENERATION_EPOCH = Instant.parse("2026-01-01T00:00:00Z");

    /** Leaves room for later generations after a recovery with a wrong clock. */
    private static final int MAX_CLOCK_GENERATION = Integer.MAX_VALUE - 1_000_000;

    public HardState(int generation, int term, int votedFor, DiskStatus diskStatus) {
        this(generation, term, votedFor, diskStatus, List.of());
    }

    /**
     * Returns the state of the member from which forced recovery forms a new group. The recovered state depends on {@code
     * recoveryTime}, so recoveries in different seconds start different generations.
     */
    public HardState startNextGeneration(Instant recoveryTime) {
        int clockGeneration =
                Math.clamp(Duration.between(GENERATION_EPOCH, recoveryTime).toSeconds(), 0, MAX_CLOCK_GENERATION);
        return new HardState(
                Math.max(generation + 1, clockGeneration), term + 1, NO_MEMBER, DiskStatus.RECOVERY_SOURCE);
    }

    HardState withGeneration(int newGeneration) {
        return new HardState(newGeneration, term, votedFor, diskStatus, founders);
    }

    public HardState withFounders(List<String> addresses) {
        return new HardState(generation, term, votedFor, diskStatus, addresses);
    }

    public HardState withVote(int newTerm, int member) {
        return new HardState(generation, newTerm, member, diskStatus, founders);
    }

    public HardState withDiskStatus(DiskStatus newStatus) {
        return new HardState(generation, term, votedFor, newStatus, founders);
    }
}
