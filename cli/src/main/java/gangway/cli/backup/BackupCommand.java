package gangway.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import gangway.cli.client.ConnectionOptions;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.FileId;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupOrigin;
import gangway.coordinator.backup.BackupRequest;
import gangway.coordinator.backup.BackupTable;
import gangway.coordinator.backup.SavedContents;
import gangway.plan.external.ExternalUnit.SegmentCopy;
import gangway.plan.external.StoredObject;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A {@code REPEATABLE READ} transaction pins the state that is being copied. If the pin is lost or a segment is unreadable,
 * the command moves on to the latest state, and copies only the segments that it does not have yet.
 */
@Command(
        name = "backup",
        description = "Adds one consistent version of all tables, views, teams and users to a backup.")
public final class BackupCommand implements Callable<Integer> {
    private static final int MAX_STATE_COUNT = 10;
    private static final int MAX_JOB_COUNT = 64;

    /** A state of the cluster, and what its copy has found. */
    private record CopiedState(BackupManifest manifest, BackupRequest.Copied outcome) {}

    @Mixin
    ConnectionOptions server = new ConnectionOptions();

    @ArgGroup(multiplicity = "1")
    StoreOptions destination = new StoreOptions();

    @Option(
            names = "--keep",
            paramLabel = "COUNT",
            description = "After a complete backup, deletes all but the latest COUNT complete versions.")
    @Nullable
    Integer keptCount;

    @Option(names = "--list", description = "Lists the versions instead of adding one.")
    boolean listsVersions;

    @Option(names = "--jobs", paramLabel = "COUNT", description = "Connections that copy to --directory. Default: 4.")
    int jobCount = 4;

    /**
     * Off by default, because damage in the store would then pass on to every later version. It saves the download of the whole
     * backup, so turn it on for frequent backups between verifying ones. See journal/incremental-backups.md.
     */
    @Option(
            names = "--skip-verification",
            description = "Reuses the objects of earlier versions in --location without reading them.")
    boolean skipsVerification;

    @Override
    public Integer call() throws IOException {
        if ((keptCount != null && keptCount < 1) || jobCount < 1 || jobCount > MAX_JOB_COUNT) {
            throw new IOException("--keep must be at least 1, and --jobs from 1 to " + MAX_JOB_COUNT);
        }
        if (listsVersions && keptCount != null) {
            throw new IOException("--keep applies to a new backup, so it cannot be combined with --list");
        }
        if (skipsVerification && destination.directory != null) {
            throw new IOException(
                    "--skip-verification applies to --location, so it cannot be combined with --directory");
        }
        try {
            server.runConnected(listsVersions ? this::printVersions : this::saveBackup);
            return 0;
        } catch (SqlException exception) {
            throw new IOException("%s: %s".formatted(destination, exception.getMessage()), exception);
        }
    }

    private void printVersions(Connection connection) throws IOException, SQLException {
        BackupRepository repository = destination.openRepository(server, new BackupClient(connection), jobCount);
        Map<Integer, StoredObject> versions = repository.listVersions();
        if (versions.isEmpty()) {
            throw new IOException(destination + " has no complete backup");
        }
        Set<BackupRepository.SegmentIdentity> savedIdentities = repository.listSavedIdentities();
        for (Map.Entry<Integer, StoredObject> version : versions.entrySet()) {
            try {
                BackupRepository.Version saved = repository.readVersion(version, savedIdentities);
                System.out.printf(
                        "Version %s%s%n",
                        describeVersion(saved.number(), saved.manifest()),
                        saved.isComplete() ? "" : "; INCOMPLETE, without " + saved.describeDamagedTables());
            } catch (SqlException exception) {
                System.out.printf("Version %s: %s%n", version.getKey(), exception.getMessage());
            }
        }
    }

    void saveBackup(Connection connection) throws IOException, SQLException {
        BackupClient client = new BackupClient(connection);
        client.executeSql("SET idle_in_transaction_session_timeout = 0");
        client.executeSql("SET statement_timeout = 0");
        client.sendRequest(new BackupRequest.ExtendSnapshot());
        BackupRepository repository = destination.openRepository(server, client, jobCount);
        Map.Entry<Integer, StoredObject> previous = repository.listVersions().lastEntry();
        int version = previous == null ? 1 : previous.getKey() + 1;
        CopyProgress progress = new CopyProgress();

        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        connection.setAutoCommit(false);
        CopiedState state =
                copyStates(client, repository, version, previous == null ? null : previous.getValue(), progress);
        connection.setAutoCommit(true);

        System.out.println(progress.describeCopies());
        BackupManifest manifest = removeUnusedMissingValues(state);
        Set<Long> damagedTableIds = findDamagedTables(repository, manifest);
        repository.commitVersion(
                version,
                manifest.withContents(
                        new SavedContents(requireNonNull(manifest.contents()).fingerprintsByFile(), damagedTableIds)));
        if (!damagedTableIds.isEmpty()) {
            throw new IOException(
                    "%s of %s tables are damaged or unreadable, so version %s is incomplete, and only the others can be restored from it"
                            .formatted(damagedTableIds.size(), manifest.tables().size(), version));
        }
        recordBackup(client, requireNonNull(manifest.origin()));
        System.out.println("Saved version " + describeVersion(version, manifest));
        if (keptCount != null) {
            System.out.printf("Deleted %s earlier versions%n", repository.pruneVersions(keptCount));
        }
    }

    /** The version is complete, so a read-only user's backup succeeds without this write. */
    private static void recordBackup(BackupClient client, BackupOrigin origin) throws SQLException {
        try {
            client.executeSql("SET default_transaction_read_only = off");
            client.sendRequest(new BackupRequest.RecordBackup(origin));
        } catch (SQLException exception) {
            if (!BackupClient.hasState(exception, SqlState.READ_ONLY_SQL_TRANSACTION)) {
                throw exception;
            }
            System.err.println("Cannot update gangway_backup_age_seconds: " + exception.getMessage());
        }
    }

    /** Returns the state that the store now holds, except for segments that have failed twice. */
    private CopiedState copyStates(
            BackupClient client,
            BackupRepository repository,
            int version,
            @Nullable StoredObject previous,
            CopyProgress progress)
            throws IOException, SQLException {
        Set<FileId> failedFiles = new HashSet<>();
        for (int stateCount = 1; ; stateCount++) {
            boolean isLastState = stateCount == MAX_STATE_COUNT;
            try {
                BackupManifest manifest = fetchManifest(client);
                repository.store().prepareForBackup();
                BackupRequest.Fingerprints found = client.fetchFingerprints(manifest);
                Map<FileId, Long> fingerprints = found.fingerprintsByFile();
                manifest = manifest.withContents(new SavedContents(fingerprints, Set.of()));
                List<SegmentCopy> copies =
                        listCopies(manifest, version, repository.findReusableSegments(manifest, version, previous));
                progress.startVersion(copies);
                BackupRequest.Copied outcome = repository.store().saveSegments(copies, progress);
                outcome.errorsByFile().putAll(found.errorsByFile());
                client.connection().rollback();
                if (!failedFiles.addAll(outcome.errorsByFile().keySet()) || isLastState) {
                    Set.copyOf(outcome.errorsByFile().values()).stream()
                            .limit(MAX_STATE_COUNT)
                            .forEach(error -> System.err.println("Cannot copy a segment: " + error));
                    Map<FileId, Long> savedFingerprints = Map.copyOf(Maps.filterKeys(
                            fingerprints, file -> !outcome.errorsByFile().containsKey(file)));
                    return new CopiedState(
                            manifest.withContents(new SavedContents(savedFingerprints, Set.of())), outcome);
                }
            } catch (NoSuchFileException exception) {
                // The backup that takes a version's number deletes the temporary files under it.
                throw repository.listVersions().ceilingKey(version) == null
                        ? exception
                        : repository.createOvertakenError();
            } catch (SQLException exception) {
                if (isLastState || !BackupClient.hasState(exception, SqlState.SERIALIZATION_FAILURE)) {
                    throw exception;
                }
                client.connection().rollback();
            }
        }
    }

    static BackupManifest fetchManifest(BackupClient client) throws SQLException {
        List<BackupManifest> parts = new ArrayList<>();
        int objectCount = 0;
        do {
            parts.add(BackupManifest.fromBytes(
                    Base64.getDecoder().decode(client.callFunction("gangway_export_manifest(?)", objectCount))));
            objectCount += parts.getLast().countObjects();
        } while (parts.getLast().countObjects() > 0);
        return BackupManifest.mergeParts(parts);
    }

    /** Returns each readable segment once, although a table and its snapshots share most, in the order of the writes. */
    private List<SegmentCopy> listCopies(
            BackupManifest manifest, int version, Map<FileId, StoredObject> reusableObjects) {
        Map<FileId, Long> fingerprints = requireNonNull(manifest.contents()).fingerprintsByFile();
        SetMultimap<Long, Integer> defaultColumnIdsByTable = LinkedHashMultimap.create();
        manifest.tables()
                .forEach(table -> defaultColumnIdsByTable.putAll(
                        table.getStoredTableId(), table.listColumnIdsWithMissingValue()));
        Map<FileId, SegmentCopy> copies = new HashMap<>();
        for (BackupTable table : manifest.tables()) {
            List<Integer> defaultColumnIds = List.copyOf(defaultColumnIdsByTable.get(table.getStoredTableId()));
            table.forEachSegment((file, byteCount) -> {
                Long fingerprint = fingerprints.get(file);
                if (fingerprint == null) {
                    return;
                }
                StoredObject savedObject = reusableObjects.get(file);
                boolean isTrusted = skipsVerification && savedObject != null && savedObject.byteCount() == byteCount;
                copies.putIfAbsent(
                        file,
                        new SegmentCopy(
                                requireNonNull(table.source()).groupId(),
                                file.tableId(),
                                file.shard(),
                                file.writeId(),
                                byteCount,
                                fingerprint,
                                isTrusted
                                        ? null
                                        : BackupRepository.formatSegmentKey(manifest, version, file, fingerprint),
                                savedObject,
                                defaultColumnIds));
            });
        }
        return copies.values().stream()
                .sorted(Comparator.comparingLong(SegmentCopy::writeId).thenComparingInt(SegmentCopy::shard))
                .toList();
    }

    /** The catalog keeps the value of {@code ADD COLUMN ... DEFAULT} even after it has been erased from every row. */
    private static BackupManifest removeUnusedMissingValues(CopiedState state) {
        return state.manifest()
                .withTables(state.manifest().tables().stream()
                        .map(table -> table.retainMissingValues(
                                state.outcome().lackedColumnIds().getOrDefault(table.getStoredTableId(), Set.of())
                                        ::contains))
                        .toList());
    }

    private static Set<Long> findDamagedTables(BackupRepository repository, BackupManifest manifest)
            throws IOException, SQLException {
        Map<FileId, StoredObject> objects = repository.findSegments(manifest);
        return manifest.tables().parallelStream()
                .filter(table -> repository.findIntactShards(table, objects) == null)
                .map(BackupTable::getId)
                .collect(Collectors.toSet());
    }

    static String describeVersion(int version, BackupManifest manifest) {
        List<BackupTable> tables = manifest.withoutSnapshotCopies().tables();
        int copyCount = manifest.tables().size() - tables.size();
        BackupOrigin origin = manifest.origin();
        return "%s%s: %,d rows in %s tables, %s%s views, %s teams and %s users"
                .formatted(
                        version,
                        origin == null
                                ? ""
                                : " of %s (cluster %s, recovery generation %s)"
                                        .formatted(
                                                Instant.EPOCH
                                                        .plus(origin.timeMicros(), ChronoUnit.MICROS)
                                                        .truncatedTo(ChronoUnit.SECONDS),
                                                origin.clusterId(),
                                                origin.recoveryIndex()),
                        tables.stream().mapToLong(BackupTable::rowCount).sum(),
                        tables.size(),
                        copyCount == 0 ? "" : copyCount + " tables of snapshots, ",
                        manifest.views().stream()
                                .filter(view -> !AuditSchema.isHistoryRelation(
                                        view.definition().name()))
                                .count(),
                        manifest.teams().size(),
                        manifest.users().size());
    }
}
