package gangway.manager.raft;

/** An only member has become active, and then learns from a node that its group has grown. It must start again, with the same disk. */
public final class OutdatedLeaderException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    OutdatedLeaderException(KnownGroup group) {
        super("a worker or coordinator knows the later managers " + group.addresses());
    }
}
