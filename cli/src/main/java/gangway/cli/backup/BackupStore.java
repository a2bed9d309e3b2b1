package gangway.cli.backup;

import gangway.coordinator.backup.BackupRequest;
import gangway.coordinator.backup.BackupTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.external.ExternalUnit;
import gangway.plan.external.StoredObject;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/** A directory or a prefix in object storage. {@link BackupRepository} decides the keys, which are relative to it. */
interface BackupStore {
    /** Makes the store ready for a new version. */
    void prepareForBackup() throws IOException;

    List<StoredObject> listObjects(String prefix) throws IOException, SQLException;

    byte[] readObject(StoredObject object) throws IOException, SQLException;

    /** Writes a whole object or none, after all saved segments are durable. It has no effect if {@code key} has an object. */
    void createObject(String key, byte[] bytes) throws IOException, SQLException;

    void deleteObjects(List<String> keys) throws IOException, SQLException;

    /** Copies each segment from the cluster to its key, unless its saved object is intact. */
    BackupRequest.Copied saveSegments(List<ExternalUnit.SegmentCopy> copies, CopyProgress progress)
            throws IOException, SQLException;

    /** Returns false, and prints the reason, if it finds that the table cannot be restored. All of its segments exist. */
    boolean verifyTable(BackupTable table, List<ExternalUnit.SavedShard> shards);

    /** Adds the rows of {@code shards} to the table {@code target} in the connection's transaction, and returns their number. */
    long loadTable(BackupTable table, List<ExternalUnit.SavedShard> shards, QualifiedName target) throws SQLException;
}
