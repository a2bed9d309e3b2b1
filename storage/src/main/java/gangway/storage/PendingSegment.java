package gangway.storage;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A segment that is being written to a temporary file. Closing it without a commit stores nothing. Not thread-safe. */
public final class PendingSegment implements AutoCloseable {
    private final SegmentStore store;
    private final SegmentId id;
    private final Path temporaryFile;
    private final FileOutputStream output;

    PendingSegment(SegmentStore store, SegmentId id, Path temporaryFile) throws IOException {
        this.store = store;
        this.id = id;
        this.temporaryFile = temporaryFile;
        output = new FileOutputStream(temporaryFile.toFile());
    }

    /** Appends the next bytes from a {@link SegmentEncoder}, or from {@link SegmentStore#readBytes} on a peer. */
    public void appendBytes(byte[] bytes) throws IOException {
        output.write(bytes);
    }

    /**
     * Makes the segment durable and readable, replacing any file that has its id.
     *
     * @throws UnreadableSegmentException if the appended bytes are incomplete, damaged or of another segment
     */
    public void commit() throws IOException {
        output.getFD().sync();
        output.close();
        store.verifyFile(id, temporaryFile);
        store.installSegment(id, temporaryFile);
    }

    @Override
    public void close() throws IOException {
        output.close();
        Files.deleteIfExists(temporaryFile);
    }
}
