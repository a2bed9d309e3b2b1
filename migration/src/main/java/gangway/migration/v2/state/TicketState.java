package gangway.migration.v2.state;

/** The state of a ticket, as clients see it. */
public enum TicketState {
    QUEUED,
    /** The ticket holds a grant, or it is a write that has released its grant and awaits its commit. */
    RUNNING,
    SUCCEEDED,
    FAILED,
    CANCELLED;
}
