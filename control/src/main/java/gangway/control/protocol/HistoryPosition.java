package gangway.control.protocol;

/**
 * A committed state. Managers that start from old copies of their disks reach {@code stateIndex} again, but in another epoch.
 *
 * @param epochId the {@link LogEntry#epochId} of the entry that led to the state
 */
public record HistoryPosition(long epochId, long stateIndex) {
    /** The position of a worker that has seen no state. */
    public static final HistoryPosition START = new HistoryPosition(0, 0);
}
