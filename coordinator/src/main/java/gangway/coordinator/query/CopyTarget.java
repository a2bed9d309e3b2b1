package gangway.coordinator.query;

/** Receives the data of {@code COPY FROM STDIN}. */
public interface CopyTarget extends AutoCloseable {
    /** Consumes the next bytes, which may end anywhere. Blocks while the workers are behind. */
    void writeChunk(byte[] bytes, int offset, int length);

    /** Waits until the rows are stored, adds them to the transaction and returns their number. */
    long finishInput();

    /** Discards the rows unless {@link #finishInput} has returned. */
    @Override
    void close();
}
