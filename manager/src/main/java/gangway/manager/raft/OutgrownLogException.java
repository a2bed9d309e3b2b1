package gangway.manager.raft;

/**
 * The log is from the time when this member was the only one, and the group has grown since. The member may have extended it
 * alone, with terms and indexes that the group has used too, so Raft cannot reconcile it and the host must discard it.
 */
public final class OutgrownLogException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    OutgrownLogException(Membership membership) {
        super("this manager's log is from the time when it was the only one, but the managers are now "
                + membership.listAddresses());
    }
}
