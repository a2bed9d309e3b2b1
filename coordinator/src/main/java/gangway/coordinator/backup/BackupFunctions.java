package gangway.coordinator.backup;

import gangway.control.catalog.FileId;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.pgcatalog.FunctionArguments;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.QualifiedName;
import gangway.rpc.query.ReadChunk;
import java.util.Base64;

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

    /** {@code gangway_export_manifest()}: the latest committed {@link BackupManifest}. */
    public String exportManifest() {
        return Base64.getEncoder()
                .encodeToString(
                        BackupManifest.fromCatalog(controlPlane.getCatalog()).toBytes());
    }

    /** {@code gangway_read_segment(table_id, shard, write_id, offset, attempt)}: the next bytes of a segment. */
    public String readSegment(FunctionArguments arguments) {
        FileId file = new FileId(arguments.getLong(0), arguments.getInt(1), arguments.getLong(2));
        ReadChunk.Chunk chunk = session.getCancellation()
                .awaitFuture(session.getServices()
                        .segmentFetcher()
                        .fetchChunk(
                                controlPlane.getCatalog(),
                                new ReadChunk(file, arguments.getLong(3)),
                                arguments.getInt(4)));
        return Base64.getEncoder().encodeToString(chunk.bytes());
    }

    /** {@code gangway_import_manifest(manifest)}: adds everything but the tables' rows to the current transaction. */
    public String importManifest(FunctionArguments arguments) {
        createImporter().importManifest(decodeManifest(arguments));
        return "";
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

    private ManifestImporter createImporter() {
        session.getTransaction().requireWritable("a restore");
        return new ManifestImporter(
                session.getTransaction(),
                controlPlane::allocateObjectId,
                session.getCatalogView().getAccess());
    }

    private static BackupManifest decodeManifest(FunctionArguments arguments) {
        return BackupManifest.fromBytes(Base64.getDecoder().decode(arguments.getString(0)));
    }
}
