package gangway.control.protocol;

/**
 * The files that a forced recovery from some manager's log may need.
 *
 * @param replicatedStateIndex every manager's log has reached this state
 * @param expiredStateIndex a log that ends before this state belongs to an absent manager
 * @param maxAbsentWriteId no absent manager's log has a write with a higher id
 */
public record RecoveryPins(long replicatedStateIndex, long expiredStateIndex, long maxAbsentWriteId) {
    public static final RecoveryPins NONE = new RecoveryPins(Long.MAX_VALUE, 0, 0);
    public static final RecoveryPins ALL = new RecoveryPins(0, 0, 0);

    /** Returns whether a file of {@code writeId} must stay, if no state from {@code removalIndex} on lists it. */
    public boolean isPinned(long writeId, long removalIndex) {
        return removalIndex > replicatedStateIndex && (removalIndex > expiredStateIndex || writeId <= maxAbsentWriteId);
    }
}
