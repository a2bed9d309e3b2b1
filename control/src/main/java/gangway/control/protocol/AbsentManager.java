package gangway.control.protocol;

/**
 * A manager that is far behind. A forced recovery from its log uses no state that lists it as absent.
 *
 * @param acknowledgedIndex the last log index that the leader knew it to have
 * @param maxWriteId no state before its absence has a write with a higher id
 */
public record AbsentManager(long acknowledgedIndex, long maxWriteId) {}
