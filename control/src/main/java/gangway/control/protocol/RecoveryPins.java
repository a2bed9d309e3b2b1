package gangway.control.protocol;

import java.util.List;

/**
 * The files that a forced recovery from some manager's log may need.
 *
 * @param replicatedStateIndex no recovery starts before this state
 * @param expiredStateIndex only a recovery from an absent manager starts before this state
 * @param maxAbsentWriteId no such recovery has a write with a higher id
 * @param recoveryIndexes for each manager, a state before which no recovery from its log starts
 */
public record RecoveryPins(
        long replicatedStateIndex, long expiredStateIndex, long maxAbsentWriteId, List<Long> recoveryIndexes) {
    public static final RecoveryPins NONE = new RecoveryPins(Long.MAX_VALUE, 0, 0);
    public static final RecoveryPins ALL = new RecoveryPins(0, 0, 0);

    /** Creates the pins of a group in which only one manager may be behind. */
    public RecoveryPins(long replicatedStateIndex, long expiredStateIndex, long maxAbsentWriteId) {
        this(replicatedStateIndex, expiredStateIndex, maxAbsentWriteId, List.of(replicatedStateIndex));
    }

    /** Returns whether a file of {@code writeId} must stay, if no state from {@code removalIndex} on lists it. */
    public boolean isPinned(long writeId, long removalIndex) {
        return removalIndex > replicatedStateIndex && (removalIndex > expiredStateIndex || writeId <= maxAbsentWriteId);
    }
}
