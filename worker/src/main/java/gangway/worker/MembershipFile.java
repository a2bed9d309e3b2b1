package gangway.worker;

import com.google.common.primitives.Longs;
import gangway.rpc.node.StartupException;
import gangway.storage.SegmentStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Binds a data directory to one worker name in one cluster. Under any other name or cluster, the managers would list none
 * of its segments, and the worker would delete them all.
 *
 * <p>The file has three lines: the format version, the cluster id and the worker name.
 */
final class MembershipFile {
    private static final String FORMAT_VERSION = "1";

    private final Path path;
    private final String workerName;
    private long clusterId;

    MembershipFile(Path path, String workerName) throws IOException {
        this.path = path;
        this.workerName = workerName;
        if (!Files.exists(path)) {
            return;
        }
        List<String> lines = Files.readAllLines(path);
        Long storedClusterId =
                lines.size() == 3 && lines.getFirst().equals(FORMAT_VERSION) ? Longs.tryParse(lines.get(1)) : null;
        if (storedClusterId == null) {
            throw new StartupException(
                    "%s is damaged or does not have format version %s".formatted(path, FORMAT_VERSION));
        }
        if (!lines.get(2).equals(workerName)) {
            throw new StartupException(
                    "--name is \"%s\", but %s belongs to worker \"%s\"".formatted(workerName, path, lines.get(2)));
        }
        clusterId = storedClusterId;
    }

    /** Returns 0 if the directory has never joined a cluster. */
    long getClusterId() {
        return clusterId;
    }

    void storeClusterId(long newClusterId) throws IOException {
        if (newClusterId != clusterId) {
            Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
            Files.write(
                    temporaryPath,
                    List.of(FORMAT_VERSION, Long.toString(newClusterId), workerName),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
            SegmentStore.syncDirectory(path.resolveSibling("."));
            clusterId = newClusterId;
        }
    }
}
