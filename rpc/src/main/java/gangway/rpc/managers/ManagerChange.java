package gangway.rpc.managers;

/** Asks the leader for the next step of a change. It fails with the reason if the leader refuses. */
public record ManagerChange(long clusterId, String address, boolean isRemoval) {
    /** Until the change is committed, its sender repeats it. */
    public record Reply(boolean isCommitted) {}
}
