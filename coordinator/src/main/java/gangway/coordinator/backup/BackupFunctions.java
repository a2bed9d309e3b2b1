package gangway.coordinator.backup;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.FileId;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.SegmentFetcher;
import gangway.coordinator.cluster.SnapshotPin;
import gangway.coordinator.pgcatalog.FunctionArguments;
import gangway.coordinator.query.ExternalTickets;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.QualifiedName;
import gangway.rpc.query.ReadChunk;
import gangway.rpc.query.ReadFingerprints;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Functions for administrators only. Binary values are Base64 text. */
public final class BackupFunctions {
    /** Each part of a manifest needs the whole, whose snapshots take long to describe. */
    private static final Cache<Catalog, BackupManifest> MANIFESTS = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .maximumSize(2)
            .executor(Runnable::run)
            .build();

    private final SessionState session;
    private final ControlPlane controlPlane;

    public BackupFunctions(SessionState session) {
        session.synchronizeCatalog();
        requireAdministrator(session.getCatalogView().getAccess());
        this.session = session;
        controlPlane = session.getServices().getControlPlane();
    }

    static void requireAdministrator(AccessControl access) {
        access.requireAdministrator("back up or restore the cluster");
    }

    /** {@code gangway_export_manifest(start_index)}: one part of the {@link BackupManifest} of the saved version. */
    public String exportManifest(FunctionArguments arguments) {
        Catalog catalog = getSavedVersion();
        ReadResult.Generation generation = session.getCancellation()
                .awaitFuture(controlPlane.readState(new ReadRequest.GetGeneration(), ReadResult.Generation.class));
        BackupOrigin origin = new BackupOrigin(
                generation.clusterId(),
                generation.recoveryIndex(),
                catalog.version(),
                session.getLatestStatement().transactionTimeMicros());
        return Base64.getEncoder()
                .encodeToString(MANIFESTS
                        .get(catalog, BackupManifest::fromCatalog)
                        .selectPart(Math.max(0, arguments.getInt(0)))
                        .withOrigin(origin)
                        .toBytes());
    }

    /** {@code gangway_run_backup_request(request)}: the reply to a {@link BackupRequest}. */
    public String runRequest(FunctionArguments arguments, QueryRunner queries) {
        var _ = getSavedVersion();
        BackupRequest.Reply reply =
                switch (BackupRequest.CODEC.decode(Base64.getDecoder().decode(arguments.getString(0)))) {
                    case BackupRequest.ExtendSnapshot() -> new BackupRequest.Done(true);
                    case BackupRequest.ReadSegment read -> readSegment(read);
                    case BackupRequest.FetchFingerprints(var groupIdsByFile) -> fetchFingerprints(groupIdsByFile);
                    case BackupRequest.RecordBackup(BackupOrigin origin) -> {
                        session.getTransaction().requireWritable("a backup");
                        session.getTransaction().addChange(new CatalogChange.RecordBackup(origin.timeMicros()));
                        yield new BackupRequest.Done(true);
                    }
                    case BackupRequest.ImportForeignKeys keys -> {
                        createImporter().importForeignKeys(keys.saved(), keys.namesBySavedId());
                        yield new BackupRequest.Done(true);
                    }
                    case BackupRequest.AtLocation(String path, BackupRequest.Action action) ->
                        new LocationBackups(session, new ExternalTickets(session, queries), path).performAction(action);
                };
        return Base64.getEncoder().encodeToString(BackupRequest.Reply.CODEC.encode(reply));
    }

    private BackupRequest.Reply readSegment(BackupRequest.ReadSegment read) {
        CompletableFuture<ReadChunk.Chunk> reply = session.getServices()
                .segmentFetcher()
                .fetchChunk(
                        controlPlane.getCatalog(),
                        read.groupId(),
                        new ReadChunk(read.file(), read.offset()),
                        read.replicaIndex());
        if (reply == null) {
            return new BackupRequest.Done(false);
        }
        try {
            return new BackupRequest.Bytes(
                    session.getCancellation().awaitFuture(reply).bytes());
        } catch (SqlException exception) {
            session.getCancellation().throwIfCanceled();
            throw new SqlException(SqlState.IO_ERROR, exception.getError().message(), exception);
        }
    }

    /** Each round asks all workers at once, for the segments that their earlier replicas could not read. */
    private BackupRequest.Fingerprints fetchFingerprints(Map<FileId, Long> groupIdsByFile) {
        Catalog latest = controlPlane.getCatalog();
        Map<FileId, Long> fingerprints = new HashMap<>();
        Map<FileId, String> errors =
                new HashMap<>(Maps.transformValues(groupIdsByFile, _ -> "no replica is available"));
        for (int replicaIndex = 0; ; replicaIndex++) {
            ListMultimap<Integer, FileId> filesByWorker = ArrayListMultimap.create();
            for (FileId file : errors.keySet()) {
                List<Integer> replicas =
                        SegmentFetcher.listReplicas(latest, requireNonNull(groupIdsByFile.get(file)), file);
                if (replicaIndex < replicas.size()) {
                    filesByWorker.put(replicas.get(replicaIndex), file);
                }
            }
            if (filesByWorker.isEmpty()) {
                return new BackupRequest.Fingerprints(fingerprints, errors);
            }
            List<CompletableFuture<ReadFingerprints.Fingerprints>> replies = new ArrayList<>();
            Multimaps.asMap(filesByWorker)
                    .forEach((worker, files) -> replies.add(session.getServices()
                            .segmentFetcher()
                            .fetchFingerprints(latest, worker, files)
                            .exceptionally(failure -> new ReadFingerprints.Fingerprints(
                                    Map.of(), Maps.toMap(files, _ -> String.valueOf(failure.getMessage()))))));
            for (CompletableFuture<ReadFingerprints.Fingerprints> future : replies) {
                ReadFingerprints.Fingerprints reply = session.getCancellation().awaitFuture(future);
                fingerprints.putAll(reply.fingerprintsByFile());
                reply.fingerprintsByFile().keySet().forEach(errors::remove);
                errors.putAll(reply.errorsByFile());
            }
        }
    }

    /**
     * {@code gangway_import_manifest(manifest)}: adds the definitions and their staged tables to the current transaction.
     * Returns a line for each setting that it had to change.
     */
    public String importManifest(FunctionArguments arguments) {
        return String.join("\n", createImporter().importManifest(decodeManifest(arguments)));
    }

    /** {@code gangway_stage_table(manifest)}: creates the temporary table for the manifest's only table, and returns its name. */
    public String stageTable(FunctionArguments arguments) {
        return createImporter()
                .stageTable(Iterables.getOnlyElement(decodeManifest(arguments).tables()));
    }

    /** {@code gangway_import_table(manifest, table_id, schema, name)}: adds one table, with its staged rows if any, to the current transaction. */
    public String importTable(FunctionArguments arguments) {
        createImporter()
                .importSingleTable(
                        decodeManifest(arguments),
                        arguments.getLong(1),
                        new QualifiedName(arguments.getString(2), arguments.getString(3)));
        return "";
    }

    /** Returns the transaction's snapshot, or else the latest version. A backup may last as long as it keeps reading. */
    private Catalog getSavedVersion() {
        SnapshotPin pin = session.getTransaction().captureView().snapshot();
        if (pin == null) {
            return controlPlane.getCatalog();
        }
        pin.restartTimeout();
        return pin.catalog.resultNow();
    }

    private ManifestImporter createImporter() {
        session.getTransaction().requireWritable("a restore");
        return new ManifestImporter(
                session.getTransaction(),
                controlPlane::allocateObjectId,
                session.getCatalogView().getAccess(),
                session.getServices().authenticator(),
                session.getTemporarySchema());
    }

    private static BackupManifest decodeManifest(FunctionArguments arguments) {
        return BackupManifest.fromBytes(Base64.getDecoder().decode(arguments.getString(0)));
    }
}
