package gangway.manager.raft;

import java.util.List;

/** A member's disk. No method blocks, and writes become durable in call order. */
public interface RaftStorage {
    void writeHardState(HardState hardState);

    /** Replaces all entries from {@code firstIndex} on. */
    void writeEntries(long firstIndex, List<RaftEntry> entries);

    /** Replaces the whole contents. */
    void replaceState(StoredState state);

    /** Runs {@code action} when all earlier writes are durable, possibly at once, and never beside another call. */
    void runWhenDurable(Runnable action);
}
