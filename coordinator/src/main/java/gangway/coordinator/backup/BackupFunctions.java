package gangway.coordinator.backup;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.FileId;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.SnapshotPin;
import gangway.coordinator.pgcatalog.FunctionArguments;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.QualifiedName;
import gangway.rpc.query.ReadChunk;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Functions for administrators only. Binary values are Base64 text. */
public final class BackupFunctions {
    private final SessionState session;
    private final ControlPlane controlPlane;

    public BackupFunctions(SessionState session) {
        session.synchronizeCatalog();
        session.getCatalogView().getAccess().requireAdministrator("back up or restore the cluster");
        this.session = session;
        controlPlane = session.getServices().getControlPlane();
    }

    /** {@code gangway_export_manifest(start_index)}: one part of the {@link BackupManifest} of the saved version. */
    public String exportManifest(FunctionArguments arguments) {
        return Base64.getEncoder()
                .encodeToString(BackupManifest.fromCatalog(getSavedVersion())
                        .selectPart(Math.max(0, arguments.getInt(0)))
                        .toBytes());
    }

    /**
     * {@code gangway_read_segment(table_id, shard, write_id, offset, replica_index)}: the next bytes of a segment, or null
     * beyond the last replica. A failure of the replica has SQLSTATE 58030.
     */
    public @Nullable String readSegment(FunctionArguments arguments) {
        FileId file = new FileId(arguments.getLong(0), arguments.getInt(1), arguments.getLong(2));
        CompletableFuture<ReadChunk.Chunk> reply = session.getServices()
                .segmentFetcher()
                .fetchChunk(
                        getSavedVersion(),
                        controlPlane.getCatalog(),
                        new ReadChunk(file, arguments.getLong(3)),
                        arguments.getInt(4));
        if (reply == null) {
            return null;
        }
        try {
            return Base64.getEncoder()
                    .encodeToString(session.getCancellation().awaitFuture(reply).bytes());
        } catch (SqlException exception) {
            session.getCancellation().throwIfCanceled();
            throw new SqlException(SqlState.IO_ERROR, exception.getError().message(), exception);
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

    /** {@code gangway_import_table(manifest, table_id, schema, name)}: adds one empty table to the current transaction. */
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
