package gangway.tests.faults.history;

/** What happens to the nodes of a fault. */
public enum FaultKind {
    KILL,
    /** SIGTERM, and a start after the exit. */
    PLANNED_RESTART,
    PAUSE,
    /** No packet passes between a node and any other. Clients still reach it, as in every partition. */
    PARTITION,
    INBOUND_PARTITION,
    OUTBOUND_PARTITION,
    /** A node loses its links to some of the others. */
    PARTIAL_PARTITION,
    WIPED_DISK,
    STALE_DISK,
    CORRUPT_DISK,
    FULL_DISK,
    /** A kill that also drops unsynced writes. Only an injector that controls whole machines can cause it. */
    POWER_LOSS,
    /** Not injected: the node exited by itself. */
    UNEXPECTED_EXIT;

    public boolean losesData() {
        return this == WIPED_DISK || this == STALE_DISK || this == CORRUPT_DISK;
    }

    public boolean isPartition() {
        return this == PARTITION
                || this == INBOUND_PARTITION
                || this == OUTBOUND_PARTITION
                || this == PARTIAL_PARTITION;
    }
}
