package gangway.rpc.stream;

/** Delivers stream messages to the nodes of one query, in order and without blocking. */
public interface StreamLink {
    /** Sends {@code message} to a worker, or to {@link StreamId#COORDINATOR}. */
    void sendMessage(int nodeIndex, StreamMessage message);

    /** Returns whether the route to the node has a backlog. If so, {@code listener} runs when that has drained. */
    default boolean watchBacklog(int nodeIndex, Runnable listener) {
        return false;
    }
}
