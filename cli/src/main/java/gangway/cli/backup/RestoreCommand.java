package gangway.cli.backup;

import static com.google.common.base.Verify.verify;

import gangway.cli.client.ConnectionOptions;
import gangway.cli.client.CopyStream;
import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupTable;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.formats.CopyColumn;
import gangway.plan.catalog.QualifiedName;
import gangway.storage.SegmentStore;
import gangway.storage.UnreadableSegmentException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "restore", description = "Restores a backup, in one transaction, into a cluster of any size.")
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions server = new ConnectionOptions();

    @Mixin
    BackupDirectory directory = new BackupDirectory();

    @ArgGroup(exclusive = false)
    @Nullable
    TableSelection selection;

    @Override
    public Integer call() throws IOException {
        try {
            server.runConnected(this::restoreBackup);
            return 0;
        } catch (SqlException | UnreadableSegmentException exception) {
            throw new IOException(
                    "nothing was restored from %s: %s".formatted(directory.path, exception.getMessage()), exception);
        }
    }

    private void restoreBackup(Connection connection) throws IOException, SQLException {
        byte[] manifestBytes = directory.readManifest();
        BackupManifest manifest = BackupManifest.fromBytes(manifestBytes);
        String encodedManifest = Base64.getEncoder().encodeToString(manifestBytes);
        connection.setAutoCommit(false);
        try (SegmentStore store = directory.openSegments()) {
            if (selection == null) {
                restoreEverything(connection, manifest, encodedManifest, store);
            } else {
                BackupTable table = selection.findTable(manifest);
                QualifiedName name = selection.getNewName(table);
                executeSql(
                        connection,
                        "SELECT gangway_import_table(?, ?, ?, ?)",
                        encodedManifest,
                        table.getId(),
                        name.schema(),
                        name.name());
                restoreRows(connection, new SavedTable(table, store), name);
                connection.commit();
                System.out.println("Restored table " + name);
            }
        }
    }

    private static void restoreEverything(
            Connection connection, BackupManifest manifest, String encodedManifest, SegmentStore store)
            throws IOException, SQLException {
        // As a parameter, the manifest's password verifiers stay out of the statement text that sessions display.
        executeSql(connection, "SELECT gangway_import_manifest(?)", encodedManifest);
        List<QualifiedName> damagedNames = new ArrayList<>();
        for (BackupTable table : manifest.tables()) {
            SavedTable saved = new SavedTable(table, store);
            QualifiedName name = table.definition().name();
            if (saved.verifyRows()) {
                restoreRows(connection, saved, name);
            } else {
                executeSql(connection, "DROP TABLE " + Identifiers.quoteName(name) + " CASCADE");
                damagedNames.add(name);
            }
        }
        connection.commit();
        if (!damagedNames.isEmpty()) {
            throw new IOException("everything was restored except the damaged tables %s and the views that read them"
                    .formatted(damagedNames));
        }
        System.out.println("Restored " + BackupCommand.describeContents(manifest));
    }

    private static void restoreRows(Connection connection, SavedTable saved, QualifiedName name) throws SQLException {
        BackupTable table = saved.table();
        CopyStream copy = new CopyStream(
                connection,
                Identifiers.quoteName(name),
                table.definition().columns().stream()
                        .map(column -> new CopyColumn(column.name(), column.type(), true))
                        .toList(),
                table.definition().getColumnTypes());
        for (Batch batch : saved.readBatches()) {
            copy.sendBatch(batch);
        }
        long rowCount = copy.finishCopy();
        verify(
                rowCount == table.rowCount(),
                "%s received %s rows, but the manifest lists %s",
                name,
                rowCount,
                table.rowCount());
        System.out.printf("%s: %,d rows%n", name, rowCount);
    }

    private static void executeSql(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            statement.execute();
        }
    }
}
