package gangway.simulator.cluster;

/** A kind of fault. Each run enables a random subset, because one kind can mask the effects of another. */
enum Fault {
    LEADER_CRASH(true),
    COORDINATOR_CRASH(true),
    WORKER_CRASH(true),
    DISK_DAMAGE(true),
    RACK_LOSS(false),
    RACK_CHANGE(false),
    MANAGER_CRASH(false),
    CLUSTER_CRASH(false),
    PAUSE(false),
    PARTITION(false),
    MESSAGE_LOSS(false),
    MESSAGE_DELAY(false),
    MESSAGE_DUPLICATION(false),
    CLOCK_SKEW(false);

    /** Whether the time bound of P4 is promised in spite of this fault. */
    final boolean preservesTimeBounds;

    Fault(boolean preservesTimeBounds) {
        this.preservesTimeBounds = preservesTimeBounds;
    }
}
