package gangway.worker;

import gangway.rpc.codec.Codec;
import gangway.rpc.codec.CodecException;
import gangway.storage.SegmentId;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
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

    private record Inventory(long bootId, List<SegmentId> segmentIds) {}

    /** The boot {@code bootId} must acknowledge no write after this call. */
    void storeInventory(long bootId, Set<SegmentId> segmentIds) {
        try (OutputStream file = Files.newOutputStream(path);
                OutputStream output = new GZIPOutputStream(file)) {
            output.write(CODEC.encode(new Inventory(bootId, List.copyOf(segmentIds))));
        } catch (IOException exception) {
            LOG.warn("Could not write {}: {}", path, exception.toString());
        }
    }

    /** Returns the boot that wrote the file, if {@code segmentIds} includes all of its segments; otherwise null. */
    @Nullable
    Long findIntactBootId(Set<SegmentId> segmentIds) {
        try (InputStream file = Files.newInputStream(path);
                InputStream input = new GZIPInputStream(file)) {
            Inventory inventory = CODEC.decode(input.readAllBytes());
            return segmentIds.containsAll(inventory.segmentIds()) ? inventory.bootId() : null;
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException | CodecException exception) {
            LOG.warn("Could not read {}: {}", path, exception.toString());
            return null;
        }
    }
}
