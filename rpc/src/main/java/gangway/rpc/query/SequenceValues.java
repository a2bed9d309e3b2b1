package gangway.rpc.query;

/** Values of a sequence that no other request gets. */
public record SequenceValues(long[] values) {
    /** Asks the coordinator of the grant at {@code grantIndex} for {@link SequenceValues}. */
    public record SequenceRequest(long grantIndex, long tableId, int sequenceId, int count) {}
}
