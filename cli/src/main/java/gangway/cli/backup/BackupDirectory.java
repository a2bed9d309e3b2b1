package gangway.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;

import com.google.common.io.MoreFiles;
import gangway.columnar.DiskFiles;
import gangway.storage.SegmentStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import picocli.CommandLine.Option;

/** The {@code --directory} option and its layout. The manifest is written last, and marks the backup as complete. */
final class BackupDirectory {
    @Option(names = "--directory", required = true, paramLabel = "DIRECTORY", description = "The backup's directory.")
    Path path = Path.of("");

    /** Creates the directory with access for its owner only, since it will hold all data and password verifiers. */
    void createEmpty() throws IOException {
        if (!MoreFiles.listFiles(DiskFiles.createDirectories(path)).isEmpty()) {
            throw new IOException("--directory %s is not empty".formatted(path));
        }
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    }

    SegmentStore openSegments() throws IOException {
        return new SegmentStore(path.resolve("segments"));
    }

    void writeManifest(byte[] bytes) throws IOException {
        Files.write(getManifestFile(), bytes, CREATE_NEW, SYNC);
        DiskFiles.syncPath(path);
    }

    byte[] readManifest() throws IOException {
        if (!Files.exists(getManifestFile())) {
            throw new IOException("--directory %s is not a complete backup: it has no manifest".formatted(path));
        }
        return Files.readAllBytes(getManifestFile());
    }

    private Path getManifestFile() {
        return path.resolve("manifest");
    }
}
