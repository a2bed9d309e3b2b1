package gangway.worker;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import gangway.control.protocol.HistoryPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest state of the managers that the worker has seen. Losing it only weakens a check, so no failure stops the worker.
 *
 * <pre>
 * int64 cluster id | int64 epoch id | int64 state index | int32 CRC-32C of the rest
 * </pre>
 */
final class PositionFile {
    private static final Logger LOG = LoggerFactory.getLogger(PositionFile.class);
    private static final int FIELD_BYTES = 3 * Long.BYTES;
    private static final int FILE_BYTES = FIELD_BYTES + Integer.BYTES;

    private final Path path;
    private HistoryPosition storedPosition = HistoryPosition.START;
    private boolean isFailing;

    PositionFile(Path path) {
        this.path = path;
    }

    /** Returns {@link HistoryPosition#START} unless the file is intact and belongs to {@code clusterId}. */
    synchronized HistoryPosition readPosition(long clusterId) {
        try {
            byte[] bytes = Arrays.copyOf(Files.readAllBytes(path), FILE_BYTES);
            ByteBuffer fields = ByteBuffer.wrap(bytes).position(Long.BYTES);
            HistoryPosition position = new HistoryPosition(fields.getLong(), fields.getLong());
            if (Arrays.equals(bytes, encodePosition(clusterId, position))) {
                storedPosition = position;
                return position;
            }
        } catch (NoSuchFileException _) {
            // The worker has not registered yet.
        } catch (IOException exception) {
            LOG.warn("Could not read {}: {}", path, exception.toString());
        }
        return HistoryPosition.START;
    }

    /** Overwrites the file in place, which needs no space on a full disk. */
    synchronized void storePosition(long clusterId, HistoryPosition position) {
        if (clusterId == 0 || position.equals(storedPosition)) {
            return;
        }
        try {
            Files.write(path, encodePosition(clusterId, position), CREATE, WRITE, DSYNC);
            storedPosition = position;
            isFailing = false;
        } catch (IOException exception) {
            if (!isFailing) {
                LOG.warn("Could not write {}: {}", path, exception.toString());
            }
            isFailing = true;
        }
    }

    private static byte[] encodePosition(long clusterId, HistoryPosition position) {
        ByteBuffer fields = ByteBuffer.allocate(FILE_BYTES)
                .putLong(clusterId)
                .putLong(position.epochId())
                .putLong(position.stateIndex());
        return fields.putInt(Hashing.crc32c()
                        .hashBytes(fields.array(), 0, FIELD_BYTES)
                        .asInt())
                .array();
    }
}
