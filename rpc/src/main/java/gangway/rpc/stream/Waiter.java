package gangway.rpc.stream;

/** A thread that can wait for a stream. */
public interface Waiter {
    /** Waits for {@link #resume}, which may precede this call. May return spuriously; throws if the query has ended. */
    void suspend();

    /** Wakes the thread without blocking. */
    void resume();
}
