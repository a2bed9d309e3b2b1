package gangway.simulator.cluster;

/** What a run counts, to show that the seeds reach the paths that they are meant to test. */
public enum Counter {
    STEPS,
    SIMULATED_SECONDS,
    NODE_FAULTS,
    ELECTIONS,
    SNAPSHOT_RESTORES,
    TICKETS,
    GRANTS,
    RETRIES,
    DELAYED_PLANS,
    EARLY_CONFLICTS,
    ABANDONED_ATTEMPTS,
    SPLIT_QUERIES,
    LEASE_EXPIRIES,
    DELAYED_DEATH_VERDICTS,
    ADOPTIONS,
    JOINS,
    FENCE_WAITS,
    REJECTED_STARTS,
    TIMED_RECLAIMS,
    COMMITTED_WRITES,
    COMPACTIONS,
    INSERTION_PASSES,
    DELETION_PASSES,
    OUTDATED_SWAPS,
    FAILED_LAYOUT_RUNS,
    LAYOUT_SWAPS,
    LOST_RACKS,
    COPIED_FILES,
    DELETED_FILES
}
