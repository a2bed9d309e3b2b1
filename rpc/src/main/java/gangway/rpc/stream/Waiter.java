package gangway.rpc.stream;

/** A thread that can wait for a stream. */
public interface Waiter {
    /** What a thread waits for. It is used only for measurements. */
    enum Reason {
        /** A page from a producer. */
        INPUT,
        /** Credit from a consumer. */
        CREDIT,
        /** The send window, or the backlog of a connection. */
        LINK
    }

    /** Waits for {@link #resume}, which may precede this call. May return spuriously; throws if the query has ended. */
    void suspend(Reason reason);

    /** Wakes the thread without blocking. */
    void resume();
}
