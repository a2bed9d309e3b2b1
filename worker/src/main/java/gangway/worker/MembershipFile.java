package gangway.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import gangway.columnar.DiskFiles;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds a data directory to one worker name in one cluster. Under any other name or cluster, the managers would list none
 * of its segments, and the worker would delete them all.
 *
 * <p>The file has four lines: the CRC-32C of the rest, the format version, the cluster id and the worker name. It is
 * stored twice, and each registration restores a damaged copy.
 */
final class MembershipFile {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipFile.class);
    private static final String FORMAT_VERSION = "1";

    private final String workerName;
    private final List<Path> invalidCopies = new ArrayList<>();
    private volatile long clusterId;

    MembershipFile(Path path, String workerName) throws IOException {
        this.workerName = workerName;
        for (Path copy : List.of(path, path.resolveSibling(path.getFileName() + ".copy"))) {
            if (Files.notExists(copy) || !readCopy(copy)) {
                invalidCopies.add(copy);
            }
        }
    }

    /** Returns 0 if the directory has never joined a cluster, or has lost both copies. */
    long getClusterId() {
        return clusterId;
    }

    /**
     * Renames {@code segmentDirectory} if it has files but the cluster id is lost, so that the worker starts empty. It
     * could otherwise join a cluster that deletes those files, or reads them as its own.
     */
    void quarantineUnownedSegments(Path segmentDirectory) throws IOException {
        if (clusterId != 0
                || Files.notExists(segmentDirectory)
                || MoreFiles.listFiles(segmentDirectory).isEmpty()) {
            return;
        }
        Path target = Files.createTempDirectory(segmentDirectory.resolveSibling("."), "quarantine-")
                .normalize();
        Files.move(segmentDirectory, target, StandardCopyOption.ATOMIC_MOVE);
        LOG.warn("Moved the segments to {}, because no valid membership file names their cluster", target);
    }

    void storeClusterId(long newClusterId) throws IOException {
        clusterId = newClusterId;
        for (Path path : invalidCopies) {
            DiskFiles.replaceFile(
                    path, DiskFiles.prependChecksum(FORMAT_VERSION + "\n" + clusterId + "\n" + workerName));
        }
        invalidCopies.clear();
    }

    /** Returns false if the copy is damaged. */
    private boolean readCopy(Path path) throws IOException {
        String text = new String(DiskFiles.readDespiteErrors(path).bytes(), UTF_8);
        String body = text.substring(text.indexOf('\n') + 1);
        if (!text.equals(DiskFiles.prependChecksum(body))) {
            LOG.warn("{} has a checksum mismatch, and will be rewritten", path);
            return false;
        }
        List<String> lines = Splitter.on('\n').limit(3).splitToList(body);
        if (!lines.getFirst().equals(FORMAT_VERSION)) {
            throw new StartupException("%s has format version %s, but this release reads only format version %s"
                    .formatted(path, lines.getFirst(), FORMAT_VERSION));
        }
        if (!lines.get(2).equals(workerName)) {
            throw new StartupException(
                    "--name is \"%s\", but %s belongs to worker \"%s\"".formatted(workerName, path, lines.get(2)));
        }
        clusterId = Long.parseLong(lines.get(1));
        return true;
    }
}
