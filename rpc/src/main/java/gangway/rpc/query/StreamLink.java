package gangway.rpc.query;

/** Delivers stream messages to the nodes of one query, in order and without blocking. */
public interface StreamLink {
    /** Sends {@code message} to a worker, or to {@link StreamId#COORDINATOR}. */
    void sendMessage(int nodeIndex, StreamMessage message);
}
