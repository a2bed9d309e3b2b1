package gangway.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import gangway.cli.client.ConnectionOptions;
import gangway.cli.client.CopyStream;
import gangway.columnar.DiskFiles;
import gangway.coordinator.backup.BackupRequest;
import gangway.coordinator.backup.BackupTable;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.external.ExternalUnit;
import gangway.plan.external.StoredObject;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A backup on the machine that runs the command. Its bytes pass through a coordinator, on {@code connectionCount} connections. */
record DirectoryStore(Path directory, ConnectionOptions server, BackupClient client, int connectionCount)
        implements BackupStore {
    /** Gives only its owner access to the directory, since it will hold all data and password verifiers. */
    @Override
    public void prepareForBackup() throws IOException {
        for (Path entry : MoreFiles.listFiles(DiskFiles.createDirectories(directory))) {
            if (!entry.getFileName().toString().matches("manifest(\\.\\d+)?(.*\\.pending)?|segments")) {
                throw new IOException("--directory %s is not empty, and %s is no part of a backup"
                        .formatted(directory, entry.getFileName()));
            }
        }
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        DiskFiles.createDirectories(directory.resolve("segments"));
    }

    @Override
    public List<StoredObject> listObjects(String prefix) throws IOException {
        List<StoredObject> objects = new ArrayList<>();
        if (Files.isDirectory(directory)) {
            addObjects("", prefix, objects);
        }
        return objects;
    }

    /** Another command may delete files meanwhile. */
    private void addObjects(String directoryKey, String prefix, List<StoredObject> objects) throws IOException {
        for (Path entry : MoreFiles.listFiles(directory.resolve(directoryKey))) {
            String key = directoryKey + entry.getFileName();
            try {
                if (Files.isDirectory(entry)) {
                    if (key.startsWith(prefix) || prefix.startsWith(key + "/")) {
                        addObjects(key + "/", prefix, objects);
                    }
                } else if (key.startsWith(prefix)) {
                    objects.add(new StoredObject(key, Files.size(entry), ""));
                }
            } catch (NoSuchFileException _) {
                // It is no longer part of the backup.
            }
        }
    }

    @Override
    public byte[] readObject(StoredObject object) throws IOException {
        return Files.readAllBytes(directory.resolve(object.key()));
    }

    @Override
    public void createObject(String key, byte[] bytes) throws IOException {
        Path temporaryFile = Files.createTempFile(directory, key + "-", ".pending");
        try {
            Files.write(temporaryFile, bytes, WRITE, SYNC);
            createFile(directory.resolve(key), temporaryFile, bytes);
            DiskFiles.syncPath(directory);
        } catch (FileAlreadyExistsException _) {
            // The caller reads the object to learn whose it is.
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Throws {@link FileAlreadyExistsException} if {@code target} exists. A rename would replace it. */
    private static void createFile(Path target, Path temporaryFile, byte[] bytes) throws IOException {
        try {
            Files.createLink(target, temporaryFile);
        } catch (FileSystemException _) {
            // Without hard links the creation is still exclusive, and the checksum reveals a partial manifest.
            Files.write(target, bytes, CREATE_NEW, WRITE, SYNC);
        }
    }

    @Override
    public void deleteObjects(List<String> keys) throws IOException {
        Set<Path> parents = new LinkedHashSet<>();
        for (String key : keys) {
            Files.deleteIfExists(directory.resolve(key));
            parents.add(requireNonNull(directory.resolve(key).getParent()));
        }
        for (Path parent : parents) {
            DiskFiles.syncPath(parent);
        }
    }

    @Override
    public BackupRequest.Copied saveSegments(List<ExternalUnit.SegmentCopy> copies, CopyProgress progress)
            throws IOException, SQLException {
        return new SegmentDownloader(directory, copies, progress).copySegments(server, client, connectionCount);
    }

    @Override
    public boolean verifyTable(BackupTable table, List<ExternalUnit.SavedShard> shards) {
        return new SavedTable(table, directory).verifyRows(shards);
    }

    @Override
    public long loadTable(BackupTable table, List<ExternalUnit.SavedShard> shards, QualifiedName target)
            throws SQLException {
        CopyStream copy = CopyStream.openForStoredRows(client.connection(), Identifiers.quoteName(target));
        for (ExternalUnit.SavedShard shard : shards) {
            new SavedTable(table, directory).readBatches(shard, copy::sendBatch);
        }
        return copy.finishCopy();
    }

    @Override
    public String toString() {
        return directory.toString();
    }
}
