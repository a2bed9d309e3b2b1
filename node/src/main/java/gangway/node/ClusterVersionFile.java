package gangway.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import gangway.columnar.ClusterVersion;
import gangway.columnar.DiskFiles;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the cluster version of a data directory, so that a release that does not support it refuses to start before it takes
 * files of a later format for damaged. Not thread-safe.
 */
public final class ClusterVersionFile {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterVersionFile.class);

    private final Path path;
    private int storedVersion;
    private boolean hasReportedFailure;

    public ClusterVersionFile(Path dataDirectory) throws IOException {
        path = dataDirectory.resolve("cluster-version");
        storedVersion = Files.exists(path)
                ? parseVersion(DiskFiles.readDespiteErrors(path).bytes())
                : 0;
    }

    /** Returns 0 for a damaged file, which is rewritten. The managers refuse an unsupported release too. */
    private static int parseVersion(byte[] bytes) {
        String text = new String(bytes, UTF_8);
        Integer version = Ints.tryParse(text.substring(text.indexOf('\n') + 1));
        return version != null && text.equals(DiskFiles.prependChecksum(version.toString())) ? version : 0;
    }

    void requireSupportedVersion() {
        if (storedVersion != 0 && !ClusterVersion.SUPPORTED.contains(storedVersion)) {
            throw new StartupException(
                    ClusterVersion.SUPPORTED.describeRefusal("--data-directory " + path.getParent(), storedVersion));
        }
    }

    /** Stores {@code version} if it is higher, and then activates it. After an I/O error, the next call tries again. */
    public void activateVersion(int version) {
        try {
            if (version > storedVersion) {
                DiskFiles.replaceFile(path, DiskFiles.prependChecksum(Integer.toString(version)));
                storedVersion = version;
            }
            ClusterVersion.activate(version);
        } catch (IOException exception) {
            if (!hasReportedFailure) {
                hasReportedFailure = true;
                LOG.warn("Cannot write {}: {}", path, exception.toString());
            }
        }
    }
}
