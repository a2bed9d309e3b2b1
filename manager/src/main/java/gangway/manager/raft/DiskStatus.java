package gangway.manager.raft;

/** What a member knows about the completeness of its own disk. */
public enum DiskStatus {
    /** The member started with an empty disk and has not caught up since. */
    EMPTY,
    /** The member lost entries to corruption and has not caught up since. */
    DAMAGED,
    /** No loss is known. The disk may still be an old copy. */
    INTACT,
    /** The operator has declared this log complete, and the new group has not committed an entry yet. */
    RECOVERY_SOURCE;

    public boolean isIncomplete() {
        return this == EMPTY || this == DAMAGED;
    }
}
