package gangway.control.protocol;

/**
 * The files that a forced recovery from some manager's log may need.
 *
 * @param replicatedStateIndex no recovery starts before this state
 * @param expiredStateIndex only a recovery from an absent manager starts before this state
 * @param maxAbsentWriteId no such recovery has a write with a higher id
 */
public record RecoveryPins(long replicatedStateIndex, long expiredStateIndex, long maxAbsentWriteId) {
    public static final RecoveryPins NONE = new RecoveryPins(Long.MAX_VALUE, 0, 0);
    public static final RecoveryPins ALL = new RecoveryPins(0, 0, 0);

    /** Returns whether a file of {@code writeId} must stay, if no state from {@code removalIndex} on lists it. */
    public boolean isPinned(long writeId, long removalIndex) {
        return removalIndex > replicatedStateIndex && (removalIndex > expiredStateIndex || writeId <= maxAbsentWriteId);
    }
}
