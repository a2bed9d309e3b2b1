package gangway.worker;

import com.google.common.base.Stopwatch;
import gangway.rpc.codec.Codec;
import gangway.rpc.codec.CodecException;
import gangway.storage.SegmentId;
import gangway.storage.UnreadableSegmentException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments that a boot held at its planned stop, as a gzip file, which has a checksum. Without it, a restart counts as a
 * crash, so no failure stops the worker.
 */
record InventoryFile(Path path) {
    private static final Logger LOG = LoggerFactory.getLogger(InventoryFile.class);
    private static final Codec<Inventory> CODEC = Codec.of(Inventory.class);

    /** Limits the delay of the worker's start. */
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(5);

    private record Inventory(long bootId, List<SegmentId> segmentIds, long minUncommittedWriteId) {}

    /** The boot {@code bootId} must acknowledge no write after this call. */
    void storeInventory(long bootId, Set<SegmentId> segmentIds, long minUncommittedWriteId) {
        try (OutputStream file = Files.newOutputStream(path);
                OutputStream output = new GZIPOutputStream(file)) {
            output.write(CODEC.encode(new Inventory(bootId, List.copyOf(segmentIds), minUncommittedWriteId)));
        } catch (IOException exception) {
            LOG.warn("Could not write {}: {}", path, exception.toString());
        }
    }

    /**
     * Returns the boot that wrote the file, if {@code segmentIds} includes all of its segments and those that may be uncommitted
     * are undamaged; otherwise null.
     *
     * @param verifySegment throws {@link UnreadableSegmentException} for a damaged segment
     */
    @Nullable
    Long findIntactBootId(Set<SegmentId> segmentIds, Consumer<SegmentId> verifySegment) {
        try (InputStream file = Files.newInputStream(path);
                InputStream input = new GZIPInputStream(file)) {
            Inventory inventory = CODEC.decode(input.readAllBytes());
            return segmentIds.containsAll(inventory.segmentIds()) && verifyUncommittedSegments(inventory, verifySegment)
                    ? inventory.bootId()
                    : null;
        } catch (NoSuchFileException _) {
            return null;
        } catch (UnreadableSegmentException exception) {
            LOG.warn("Found a damaged file: {}", exception.getMessage());
            return null;
        } catch (IOException | CodecException exception) {
            LOG.warn("Could not read {}: {}", path, exception.toString());
            return null;
        }
    }

    /** Returns false if {@link #VERIFICATION_TIMEOUT} expires first. */
    private static boolean verifyUncommittedSegments(Inventory inventory, Consumer<SegmentId> verifySegment) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (SegmentId id : inventory.segmentIds()) {
            if (id.writeId() >= inventory.minUncommittedWriteId()) {
                if (stopwatch.elapsed().compareTo(VERIFICATION_TIMEOUT) > 0) {
                    LOG.warn("Could not verify the files of open writes in {} s", VERIFICATION_TIMEOUT.toSeconds());
                    return false;
                }
                verifySegment.accept(id);
            }
        }
        return true;
    }
}
