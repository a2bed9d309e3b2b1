package gangway.manager.raft;

import java.io.Flushable;
import java.io.IOException;
import java.util.List;

/** A member's disk. After an exception its contents are unknown, and it must not be used again. */
public interface RaftStorage extends Flushable {
    /** Buffers a change until {@link #flush} makes it durable. */
    void writeHardState(HardState hardState);

    /** Buffers the replacement of all entries from {@code firstIndex} on, until {@link #flush} makes it durable. */
    void writeEntries(long firstIndex, List<RaftEntry> entries);

    /** Durably replaces the snapshot, unless a newer one is stored. Any thread may call this. */
    void writeSnapshot(Snapshot snapshot) throws IOException;

    /** Durably replaces the old log that is kept for a forced recovery. Any thread may call this, one at a time. */
    void writeRecoveryLog(StoredState log) throws IOException;

    /** Deletes that log, unless the stored snapshot is newer than {@code recoverableSnapshot}. Any thread may call this. */
    void deleteRecoveryLog(LogPosition recoverableSnapshot) throws IOException;

    /**
     * Writes the start of the next log ahead of {@link #replaceLog}, which then adds only what differs. It changes no stored
     * state. Any thread may call this, one at a time.
     */
    default void prepareLog(LogPosition base, List<RaftEntry> entries) throws IOException {}

    /** Durably replaces the log. {@code base} is the stored snapshot's position. This precedes all buffered writes. */
    void replaceLog(HardState hardState, LogPosition base, List<RaftEntry> entries) throws IOException;
}
