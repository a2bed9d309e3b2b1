package gangway.cli.backup;

import com.google.common.collect.Sets;
import gangway.cli.client.CommitResolver;
import gangway.columnar.SqlState;
import gangway.control.catalog.FileId;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupTable;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.external.ExternalUnit.SavedShard;
import gangway.plan.external.StoredObject;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Loads each table into a temporary one, with a commit of its own, and publishes them all in one last transaction. That transaction
 * holds only definitions, so its commit record does not grow with shards and statistics.
 */
final class FullRestore {
    private final BackupClient client;
    private final CommitResolver committer;
    private final BackupRepository repository;
    private final BackupManifest manifest;
    private final Map<FileId, StoredObject> objects;
    private final Set<QualifiedName> damagedNames = new LinkedHashSet<>();
    private final Set<QualifiedName> oversizedNames = new LinkedHashSet<>();
    private final Set<QualifiedName> refusedNames = new LinkedHashSet<>();
    private final StagedCopies stagedCopies;

    FullRestore(
            BackupClient client,
            CommitResolver committer,
            BackupRepository repository,
            BackupManifest manifest,
            Map<FileId, StoredObject> objects) {
        this.client = client;
        this.committer = committer;
        this.repository = repository;
        this.manifest = manifest;
        this.objects = objects;
        stagedCopies = new StagedCopies(client);
    }

    /** Throws after the commit if it has omitted something. */
    void restoreVersion(int version, boolean skipsQueryHistory) throws IOException, SQLException {
        QueryHistoryRestore history = new QueryHistoryRestore(client, repository, manifest, objects);
        // A restored view may read the history, whose tables this creates.
        boolean recordsHistory = history.isRecordedByTarget();
        requireUnusedTeamNames();
        // This finds a conflict before any row is loaded.
        var _ = DefinitionImport.importManifest(client, manifest);
        // A stopping coordinator would end the session between two transactions that are not chained.
        client.executeSql("ROLLBACK AND CHAIN");
        for (BackupTable table : manifest.tables()) {
            if (!QueryHistoryRestore.isHistoryTable(table)) {
                stageTable(table);
            }
        }
        // Pruning deletes the manifest before the segments.
        if (!damagedNames.isEmpty() && !repository.listVersions().containsKey(version)) {
            throw new IOException("nothing was restored from %s: version %s was pruned meanwhile"
                    .formatted(repository.store(), version));
        }
        publishEverything();
        reportOmissions(skipsQueryHistory ? List.of() : history.mergeTables(recordsHistory));
    }

    private void requireUnusedTeamNames() throws IOException, SQLException {
        for (String team : manifest.findDroppedTeams()) {
            if (client.callFunction("EXISTS (SELECT 1 FROM gangway.teams WHERE team = ?)::text", team)
                    .equals("true")) {
                throw new IOException(
                        "nothing was restored: the backup has objects or privileges of the dropped team \"%s\", which the target's team of that name would get; drop that team first"
                                .formatted(team));
            }
        }
    }

    /** Prints the reason unless the table was loaded. */
    private void stageTable(BackupTable table) throws SQLException {
        QualifiedName name = table.definition().name();
        List<SavedShard> shards = repository.findIntactShards(table, objects);
        if (shards == null) {
            damagedNames.add(name);
            return;
        }
        QualifiedName stagedName;
        try {
            stagedName = RestoreCommand.stageRows(client, repository.store(), table, shards);
        } catch (SQLException exception) {
            if (BackupClient.hasState(exception, SqlState.DATA_CORRUPTED)) {
                damagedNames.add(name);
                System.err.printf("Table %s is damaged: %s%n", name, exception.getMessage());
            } else if (BackupClient.hasState(exception, SqlState.OUT_OF_MEMORY)) {
                oversizedNames.add(name);
                System.err.printf("Table %s needs more memory than the target has: %s%n", name, exception.getMessage());
            } else if (DefinitionImport.isDefectOfObject(exception)) {
                refusedNames.add(name);
                System.err.printf("Table %s cannot be loaded: %s%n", name, exception.getMessage());
            } else {
                throw exception;
            }
            client.executeSql("ROLLBACK AND CHAIN");
            return;
        }
        if (!table.isSnapshotCopy()) {
            client.executeSql("COMMIT AND CHAIN");
        } else if (!stagedCopies.commitCopy(table, stagedName)) {
            stageTable(table);
        }
    }

    /** Any team can multiply its definitions by snapshots, so their copies get further transactions if one cannot hold all. */
    private void publishEverything() throws IOException, SQLException {
        BackupManifest copies = manifest.selectSnapshotCopies().withoutSegments();
        try {
            publishObjects(manifest);
        } catch (SQLException exception) {
            if (copies.tables().isEmpty() || !BackupClient.hasState(exception, SqlState.PROGRAM_LIMIT_EXCEEDED)) {
                throw exception;
            }
            client.executeSql("ROLLBACK AND CHAIN");
            publishWithinLimit(manifest.withoutSnapshotCopies());
            System.out.println("Restored all but the tables of snapshots, which follow in further transactions");
            for (int objectCount = 0; objectCount < copies.countObjects(); ) {
                BackupManifest part = copies.selectPart(objectCount);
                publishWithinLimit(part);
                objectCount += part.countObjects();
            }
        }
    }

    /** Takes metadata from the unpublished copies until the target accepts {@code part}. */
    private void publishWithinLimit(BackupManifest part) throws IOException, SQLException {
        while (true) {
            try {
                publishObjects(part);
                return;
            } catch (SQLException exception) {
                if (stagedCopies.isEmpty() || !BackupClient.hasState(exception, SqlState.PROGRAM_LIMIT_EXCEEDED)) {
                    throw exception;
                }
                client.executeSql("ROLLBACK AND CHAIN");
                stagedCopies.reduceMetadata();
            }
        }
    }

    /** A table without its rows is created and dropped, which also drops the views that read it. */
    private void publishObjects(BackupManifest objectsWithOmittedCopies) throws IOException, SQLException {
        BackupManifest part = objectsWithOmittedCopies.withTables(objectsWithOmittedCopies.tables().stream()
                .filter(table ->
                        !stagedCopies.omittedNames.contains(table.definition().name()))
                .toList());
        DefinitionImport result = DefinitionImport.importManifest(client, part);
        Set<QualifiedName> viewNames = new HashSet<>();
        part.views().forEach(view -> viewNames.add(view.definition().name()));
        for (BackupTable table : part.tables()) {
            QualifiedName name = table.definition().name();
            boolean isRefused = result.refusedNames.contains(name);
            if (!QueryHistoryRestore.isHistoryTable(table)
                    && (isRefused
                            || damagedNames.contains(name)
                            || oversizedNames.contains(name)
                            || refusedNames.contains(name))) {
                // An earlier drop may have cascaded to a materialized view.
                client.executeSql("DROP %s IF EXISTS %s CASCADE"
                        .formatted(
                                viewNames.contains(name) && !isRefused ? "MATERIALIZED VIEW" : "TABLE",
                                Identifiers.quoteName(name)));
            }
        }
        committer.commitTransaction(client.connection());
        part.tables()
                .forEach(table -> stagedCopies.markPublished(table.definition().name()));
        result.notes.forEach(System.out::println);
        refusedNames.addAll(Sets.difference(result.refusedNames, damagedNames));
    }

    private void reportOmissions(List<QualifiedName> omittedHistoryNames) throws IOException {
        List<String> omissions = new ArrayList<>();
        if (!damagedNames.isEmpty()) {
            omissions.add("the damaged tables " + damagedNames);
        }
        if (!oversizedNames.isEmpty()) {
            omissions.add("the tables %s that need more memory".formatted(oversizedNames));
        }
        if (!refusedNames.isEmpty()) {
            omissions.add("the objects %s that the target refuses".formatted(refusedNames));
        }
        List<String> exceptions = new ArrayList<>();
        if (!omissions.isEmpty()) {
            exceptions.add(String.join(", ", omissions) + " and the views that read them");
        }
        if (!stagedCopies.omittedNames.isEmpty()) {
            exceptions.add(
                    "the tables of snapshots %s, which exceed the target's metadata limit, and which --table can add later"
                            .formatted(stagedCopies.omittedNames));
        }
        if (!omittedHistoryNames.isEmpty()) {
            exceptions.add("the history in %s, which --table can add later".formatted(omittedHistoryNames));
        }
        if (!exceptions.isEmpty()) {
            throw new IOException("everything was restored except " + String.join(", and ", exceptions));
        }
    }
}
