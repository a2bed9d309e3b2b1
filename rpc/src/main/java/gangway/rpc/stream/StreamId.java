package gangway.rpc.stream;

/**
 * Identifies the pages that one node sends to another in one exchange.
 *
 * @param exchangeId the id of the producing stage, or {@link #CLIENT_INPUT}
 * @param producerIndex a worker index, or {@link #COORDINATOR}
 * @param consumerIndex a worker index, or {@link #COORDINATOR}
 */
public record StreamId(long grantIndex, int splitIndex, int exchangeId, int producerIndex, int consumerIndex) {
    /** The node index of the query's coordinator. */
    public static final int COORDINATOR = -1;

    /** The id of the exchange that carries the rows of a {@code COPY FROM}. */
    public static final int CLIENT_INPUT = -1;
}
