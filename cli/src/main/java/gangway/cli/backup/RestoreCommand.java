package gangway.cli.backup;

import static com.google.common.base.Verify.verify;
import static gangway.expression.text.SqlQuoting.quoteIdentifier;

import gangway.cli.client.ConnectionOptions;
import gangway.cli.client.CopyStream;
import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.control.catalog.Table;
import gangway.coordinator.backup.BackupManifest;
import gangway.formats.CopyColumn;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.storage.ScanCursor;
import gangway.storage.SegmentStore;
import gangway.storage.ShardVersion;
import gangway.storage.StoredColumn;
import gangway.storage.UnreadableSegmentException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "restore", description = "Restores a backup, in one transaction, into a cluster of any size.")
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions server = new ConnectionOptions();

    @Mixin
    BackupDirectory directory = new BackupDirectory();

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
        connection.setAutoCommit(false);
        // As a parameter, the manifest's password verifiers stay out of the statement text that sessions display.
        try (PreparedStatement statement = connection.prepareStatement("SELECT gangway_import_manifest(?)")) {
            statement.setString(1, Base64.getEncoder().encodeToString(manifestBytes));
            statement.execute();
        }
        try (SegmentStore store = directory.openSegments()) {
            for (Table table : manifest.tables()) {
                System.out.printf("%s: %,d rows%n", table.definition().name(), restoreRows(connection, table, store));
            }
        }
        connection.commit();
        System.out.println("Restored " + BackupCommand.describeContents(manifest));
    }

    private static long restoreRows(Connection connection, Table table, SegmentStore store) throws SQLException {
        List<ColumnDefinition> columns = table.definition().columns();
        List<ShardVersion> shards = IntStream.range(0, table.shards().size())
                .mapToObj(shard ->
                        new ShardVersion(shard, table.shards().get(shard).getWriteIds()))
                .toList();
        List<StoredColumn> storedColumns = columns.stream()
                .map(column -> new StoredColumn(column.id(), column.type(), column.missingValue()))
                .toList();
        ScanCursor cursor =
                store.openScan(table.getId(), shards, storedColumns, List.of()).openCursor();
        QualifiedName name = table.definition().name();
        CopyStream copy = new CopyStream(
                connection,
                quoteIdentifier(name.schema()) + "." + quoteIdentifier(name.name()),
                columns.stream()
                        .map(column -> new CopyColumn(column.name(), column.type(), true))
                        .toList(),
                columns.stream().map(ColumnDefinition::type).toList());
        for (Batch batch = cursor.readBatch(() -> {}); batch != null; batch = cursor.readBatch(() -> {})) {
            copy.sendBatch(batch);
        }
        long rowCount = copy.finishCopy();
        verify(
                rowCount == table.rowCount(),
                "%s received %s rows, but the manifest lists %s",
                name,
                rowCount,
                table.rowCount());
        return rowCount;
    }
}
