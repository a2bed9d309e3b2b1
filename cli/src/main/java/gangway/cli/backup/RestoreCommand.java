package gangway.cli.backup;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.cli.client.CommitResolver;
import gangway.cli.client.ConnectionOptions;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.FileId;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupRequest;
import gangway.coordinator.backup.BackupTable;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.external.ExternalUnit.SavedShard;
import gangway.plan.external.StoredObject;
import gangway.storage.UnreadableSegmentException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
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

/**
 * A full restore loads each table into a temporary one, with a commit of its own, and publishes them all in one last
 * transaction. That transaction holds only definitions, so its commit record does not grow with shards and statistics.
 */
@Command(name = "restore", description = "Restores a backup, in one transaction, into a cluster of any size.")
public final class RestoreCommand implements Callable<Integer> {
    private enum StagingOutcome {
        LOADED,
        DAMAGED,
        OVERSIZED
    }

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
        connection.setAutoCommit(false);
        QueryHistoryRestore history = new QueryHistoryRestore(client, repository, manifest, objects);
        if (selection == null) {
            restoreEverything(client, repository, version, manifest, objects, history);
            System.out.println("Restored version " + BackupCommand.describeVersion(version, manifest));
            return;
        }
        BackupTable table = selection.findTable(manifest);
        QualifiedName name = selection.getNewName(table);
        if (QueryHistoryRestore.isHistoryTable(table)
                && name.equals(table.definition().name())) {
            history.mergeTable(table);
            return;
        }
        client.callFunction(
                "gangway_import_table(?, ?, ?, ?)", encodeDefinition(table), table.getId(), name.schema(), name.name());
        List<SavedShard> shards = repository.findIntactShards(table, objects);
        if (shards == null) {
            throw new IOException("nothing was restored from %s: the table is damaged".formatted(source));
        }
        restoreRows(repository.store(), table, shards, name);
        new CommitResolver(server).commitTransaction(connection);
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

    private void restoreEverything(
            BackupClient client,
            BackupRepository repository,
            int version,
            BackupManifest wholeManifest,
            Map<FileId, StoredObject> objects,
            QueryHistoryRestore history)
            throws IOException, SQLException {
        BackupManifest manifest = wholeManifest.withTables(wholeManifest.tables().stream()
                .filter(table -> !QueryHistoryRestore.isHistoryTable(table))
                .toList());
        // A restored view may read the history, whose tables this creates.
        boolean recordsHistory = history.isRecordedByTarget();
        requireUnusedTeamNames(client, manifest.findDroppedTeams());
        // This finds a conflict before any row is loaded.
        importDefinitions(client, manifest);
        // A stopping coordinator would end the session between two transactions that are not chained.
        client.executeSql("ROLLBACK AND CHAIN");
        List<QualifiedName> damagedNames = new ArrayList<>();
        List<QualifiedName> oversizedNames = new ArrayList<>();
        for (BackupTable table : manifest.tables()) {
            List<SavedShard> shards = repository.findIntactShards(table, objects);
            switch (shards == null ? StagingOutcome.DAMAGED : stageTable(client, repository.store(), table, shards)) {
                case LOADED -> {}
                case DAMAGED -> damagedNames.add(table.definition().name());
                case OVERSIZED -> oversizedNames.add(table.definition().name());
            }
        }
        // Pruning deletes the manifest before the segments.
        if (!damagedNames.isEmpty() && !repository.listVersions().containsKey(version)) {
            throw new IOException("nothing was restored from %s: version %s was pruned meanwhile"
                    .formatted(repository.store(), version));
        }
        importDefinitions(client, manifest).forEach(System.out::println);
        for (QualifiedName name : Iterables.concat(damagedNames, oversizedNames)) {
            boolean isView = Iterables.any(
                    manifest.views(), view -> view.definition().name().equals(name));
            client.executeSql("DROP %s %s CASCADE"
                    .formatted(isView ? "MATERIALIZED VIEW" : "TABLE", Identifiers.quoteName(name)));
        }
        new CommitResolver(server).commitTransaction(client.connection());
        List<QualifiedName> omittedHistoryNames = skipsQueryHistory ? List.of() : history.mergeTables(recordsHistory);
        List<String> omissions = new ArrayList<>();
        if (!damagedNames.isEmpty()) {
            omissions.add("the damaged tables " + damagedNames);
        }
        if (!oversizedNames.isEmpty()) {
            omissions.add("the tables %s that need more memory".formatted(oversizedNames));
        }
        List<String> exceptions = new ArrayList<>();
        if (!omissions.isEmpty()) {
            exceptions.add(String.join(", ", omissions) + " and the views that read them");
        }
        if (!omittedHistoryNames.isEmpty()) {
            exceptions.add("the history in %s, which --table can add later".formatted(omittedHistoryNames));
        }
        if (!exceptions.isEmpty()) {
            throw new IOException("everything was restored except " + String.join(", and ", exceptions));
        }
    }

    /** Prints the reason unless the table was loaded. */
    private static StagingOutcome stageTable(
            BackupClient client, BackupStore store, BackupTable table, List<SavedShard> shards) throws SQLException {
        String stagedName = client.callFunction("gangway_stage_table(?)", encodeDefinition(table));
        try {
            restoreRows(store, table, shards, new QualifiedName("pg_temp", stagedName));
        } catch (SQLException exception) {
            boolean isDamaged = BackupClient.hasState(exception, SqlState.DATA_CORRUPTED);
            if (!isDamaged && !BackupClient.hasState(exception, SqlState.OUT_OF_MEMORY)) {
                throw exception;
            }
            System.err.printf(
                    "Table %s %s: %s%n",
                    table.definition().name(),
                    isDamaged ? "is damaged" : "needs more memory than the target has",
                    exception.getMessage());
            client.executeSql("ROLLBACK AND CHAIN");
            return isDamaged ? StagingOutcome.DAMAGED : StagingOutcome.OVERSIZED;
        }
        client.executeSql("COMMIT AND CHAIN");
        return StagingOutcome.LOADED;
    }

    private static void requireUnusedTeamNames(BackupClient client, Set<String> droppedTeams)
            throws IOException, SQLException {
        for (String team : droppedTeams) {
            if (client.callFunction("EXISTS (SELECT 1 FROM gangway.teams WHERE team = ?)::text", team)
                    .equals("true")) {
                throw new IOException(
                        "nothing was restored: the backup has objects or privileges of the dropped team \"%s\", which the target's team of that name would get; drop that team first"
                                .formatted(team));
            }
        }
    }

    static void restoreRows(BackupStore store, BackupTable table, List<SavedShard> shards, QualifiedName target)
            throws SQLException {
        QualifiedName name = table.definition().name();
        long rowCount = store.loadTable(table, shards, target);
        verify(
                table.isSnapshotCopy() || rowCount == table.rowCount(),
                "%s received %s rows, but the manifest lists %s",
                name,
                rowCount,
                table.rowCount());
        System.out.printf("%s: %,d rows%n", name, rowCount);
    }

    /** Returns the server's notes on the settings that it had to change. */
    @CanIgnoreReturnValue
    private static List<String> importDefinitions(BackupClient client, BackupManifest manifest) throws SQLException {
        BackupManifest definitions = manifest.withoutSegments();
        List<String> notes = new ArrayList<>();
        for (int objectCount = 0; objectCount < definitions.countObjects(); ) {
            BackupManifest part = definitions.selectPart(objectCount);
            client.callFunction("gangway_import_manifest(?)", encodeManifest(part))
                    .lines()
                    .forEach(notes::add);
            objectCount += part.countObjects();
        }
        for (BackupRequest request : definitions.listForeignKeyImports()) {
            client.sendRequest(request);
        }
        return notes;
    }

    static String encodeDefinition(BackupTable table) {
        return encodeManifest(BackupManifest.fromTable(table.withoutSegments()));
    }

    private static String encodeManifest(BackupManifest manifest) {
        return Base64.getEncoder().encodeToString(manifest.toBytes());
    }
}
