package gangway.coordinator.execution;

import gangway.node.quota.ResourceOwner;
import gangway.node.quota.SharedResource;
import java.util.Set;

/**
 * The memory of a detached statement's analysis and plan. It is never revoked: a queued statement without it discards its
 * analysis, and waits for the memory at its grant. Not thread-safe.
 */
final class AnalysisReservation {
    /** A statement up to this size never waits, because its team's thread limit bounds the number that run. */
    private static final long MAX_UNCOUNTED_RUNNING_BYTES = 256 << 10;

    private final SharedResource.Account account;
    private final long capacityBytes;
    private final String team;

    /** The teams that have a statement above the capacity. All reservations share this concurrent set. */
    private final Set<String> overcommittedTeams;

    /** The size of the latest analysis, even if that was discarded. */
    private long analysisBytes;

    private long reservedBytes;
    private boolean isOvercommitted;

    AnalysisReservation(SharedResource memory, Set<String> overcommittedTeams, String team) {
        this.overcommittedTeams = overcommittedTeams;
        this.team = team;
        account = memory.openAccount(new ResourceOwner(team, _ -> {}));
        capacityBytes = memory.getLimits().capacityBytes();
    }

    /** Returns whether a queued statement may keep an analysis of {@code byteCount}. Such analyses get half of the memory. */
    boolean tryReserveForQueue(long byteCount) {
        analysisBytes = byteCount;
        return tryReplaceReservation(byteCount, capacityBytes / 2);
    }

    /**
     * Returns whether a granted statement may repeat its analysis. It asks for no more than queued ones leave free. Another
     * team's running statements may hold that, so each team may reserve its share and one more statement, up to twice the
     * capacity in total.
     */
    boolean tryReserveForGrant() {
        long byteCount = Math.min(analysisBytes, capacityBytes / 3);
        long maxTotalBytes = account.isWithinShare(byteCount, capacityBytes) ? 2 * capacityBytes : capacityBytes;
        if (analysisBytes <= MAX_UNCOUNTED_RUNNING_BYTES || tryReplaceReservation(byteCount, maxTotalBytes)) {
            return true;
        }
        if (overcommittedTeams.add(team)) {
            isOvercommitted = tryReplaceReservation(byteCount, 2 * capacityBytes);
            if (!isOvercommitted) {
                overcommittedTeams.remove(team);
            }
        }
        return isOvercommitted;
    }

    void releaseMemory() {
        account.release(reservedBytes);
        reservedBytes = 0;
        if (isOvercommitted) {
            isOvercommitted = false;
            overcommittedTeams.remove(team);
        }
    }

    private boolean tryReplaceReservation(long byteCount, long maxTotalBytes) {
        releaseMemory();
        boolean isReserved = account.tryReserve(byteCount, maxTotalBytes);
        reservedBytes = isReserved ? byteCount : 0;
        return isReserved;
    }
}
