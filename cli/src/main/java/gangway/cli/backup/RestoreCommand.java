package gangway.cli.backup;

import gangway.cli.client.CommitResolver;
import gangway.cli.client.ConnectionOptions;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.FileId;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.external.ExternalUnit.SavedShard;
import gangway.plan.external.StoredObject;
import gangway.storage.UnreadableSegmentException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects a version of a backup, and restores all of it or one table. */
@Command(name = "restore", description = "Restores a backup, in one transaction, into a cluster of any size.")
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions server = new ConnectionOptions();

    @ArgGroup(multiplicity = "1")
    StoreOptions source = new StoreOptions();

    @Option(
            names = "--version",
            paramLabel = "NUMBER",
            description = "The version to restore. Default: the latest, if it is complete.")
    @Nullable
    Integer selectedVersion;

    @Option(names = "--skip-snapshots", description = "Omits the tables of named snapshots.")
    boolean skipsSnapshots;

    @Option(names = "--skip-query-history", description = "Omits the query and login history.")
    boolean skipsQueryHistory;

    @ArgGroup(exclusive = false)
    @Nullable
    TableSelection selection;

    /** picocli omits the inherited help options from a command that declares its own {@code --version}. */
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help message and exit.")
    boolean isHelpRequested;

    @Override
    public Integer call() throws IOException {
        try {
            server.runConnected(this::restoreBackup);
            return 0;
        } catch (SqlException | UnreadableSegmentException exception) {
            throw new IOException(
                    "nothing was restored from %s: %s".formatted(source, exception.getMessage()), exception);
        }
    }

    private void restoreBackup(Connection connection) throws IOException, SQLException {
        BackupClient client = new BackupClient(connection);
        BackupRepository repository = source.openRepository(server, client, /* connectionCount= */ 1);
        NavigableMap<Integer, StoredObject> versions = repository.listVersions();
        if (versions.isEmpty()) {
            throw new IOException("%s is not a complete backup: it has no manifest".formatted(source));
        }
        int version = selectedVersion == null ? versions.lastKey() : selectedVersion;
        StoredObject manifestObject = versions.get(version);
        if (manifestObject == null) {
            throw new IOException("%s has no version %s, but only %s".formatted(source, version, versions.keySet()));
        }
        if (selectedVersion == null && selection == null) {
            refuseIncompleteDefault(repository, versions);
        }
        BackupManifest manifest = repository.readManifest(manifestObject);
        manifest = skipsSnapshots ? manifest.withoutSnapshotCopies() : manifest;
        Map<FileId, StoredObject> objects = repository.findSegments(manifest);
        client.executeSql("SET idle_in_transaction_session_timeout = 0");
        client.executeSql("SET statement_timeout = 0");
        client.executeSql("SET default_transaction_read_only = off");
        connection.setAutoCommit(false);
        if (selection == null) {
            new FullRestore(client, new CommitResolver(server), repository, manifest, objects)
                    .restoreVersion(version, skipsQueryHistory);
            System.out.println("Restored version " + BackupCommand.describeVersion(version, manifest));
            return;
        }
        BackupTable table = selection.findTable(manifest);
        QualifiedName name = selection.getNewName(table);
        if (QueryHistoryRestore.isHistoryTable(table)
                && name.equals(table.definition().name())) {
            new QueryHistoryRestore(client, repository, manifest, objects).mergeTable(table);
            return;
        }
        new SingleTableRestore(client, new CommitResolver(server), repository, manifest, objects)
                .restoreTable(table, name);
        System.out.printf("Restored table %s from version %s%n", name, version);
    }

    /** An incomplete latest version lacks tables, and an earlier complete one lacks later changes, so neither is a safe default. */
    private void refuseIncompleteDefault(BackupRepository repository, NavigableMap<Integer, StoredObject> versions)
            throws IOException, SQLException {
        if (versions.size() == 1) {
            return;
        }
        Set<BackupRepository.SegmentIdentity> savedIdentities = repository.listSavedIdentities();
        BackupRepository.Version latest = repository.readVersion(versions.lastEntry(), savedIdentities);
        if (latest.isComplete()) {
            return;
        }
        for (Map.Entry<Integer, StoredObject> earlier :
                versions.headMap(latest.number(), false).descendingMap().entrySet()) {
            if (repository.readVersion(earlier, savedIdentities).isComplete()) {
                throw new IOException(
                        "nothing was restored from %s: the latest version lacks %s; pass --version %s for the latest complete one, or --version %s for the other tables' later rows"
                                .formatted(source, latest.describeDamagedTables(), earlier.getKey(), latest.number()));
            }
        }
    }

    /** Loads the rows of {@code table} into a new temporary table in the current transaction, and returns its name. */
    static QualifiedName stageRows(BackupClient client, BackupStore store, BackupTable table, List<SavedShard> shards)
            throws SQLException {
        QualifiedName stagedName =
                new QualifiedName("pg_temp", client.callFunction("gangway_stage_table(?)", encodeDefinition(table)));
        QualifiedName name = table.definition().name();
        long rowCount = store.loadTable(table, shards, stagedName);
        if (!table.isSnapshotCopy() && rowCount != table.rowCount()) {
            throw new SQLException(
                    "%s received %s rows, but the manifest lists %s".formatted(name, rowCount, table.rowCount()),
                    SqlState.DATA_CORRUPTED.getCode());
        }
        System.out.printf("%s: %,d rows%n", name, rowCount);
        return stagedName;
    }

    static String encodeDefinition(BackupTable table) {
        return DefinitionImport.encodeManifest(BackupManifest.fromTable(table.withoutSegments()));
    }
}
