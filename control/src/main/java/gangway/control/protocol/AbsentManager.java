package gangway.control.protocol;

/**
 * The end of the log of a manager that has stopped acknowledging entries.
 *
 * @param acknowledgedIndex the last log index that the leader knew it to have
 * @param maxWriteId its log has no write with a higher id
 */
public record AbsentManager(long acknowledgedIndex, long maxWriteId) {}
