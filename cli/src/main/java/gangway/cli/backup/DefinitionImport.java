package gangway.cli.backup;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.SqlState;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupRequest;
import gangway.plan.catalog.QualifiedName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Adds the definitions of a manifest to the connection's transaction, without the tables and views that the target refuses. */
final class DefinitionImport {
    /** The classes of errors that one definition or its rows can cause, as opposed to the connection, the user or the cluster. */
    private static final ImmutableSet<String> DEFECT_CLASSES =
            ImmutableSet.of("0A", "22", "23", "2B", "3F", "42", "54", "55", "XX");

    private static final ImmutableSet<SqlState> TARGET_STATES = ImmutableSet.of(
            SqlState.INSUFFICIENT_PRIVILEGE,
            SqlState.DUPLICATE_TABLE,
            SqlState.DUPLICATE_OBJECT,
            SqlState.DUPLICATE_FUNCTION);

    /** The settings that the server had to change, and why it has refused each of {@link #refusedNames}. */
    final List<String> notes = new ArrayList<>();

    final Set<QualifiedName> refusedNames = new LinkedHashSet<>();

    private final BackupClient client;

    private DefinitionImport(BackupClient client) {
        this.client = client;
    }

    static DefinitionImport importManifest(BackupClient client, BackupManifest manifest) throws SQLException {
        DefinitionImport result = new DefinitionImport(client);
        BackupManifest definitions = manifest.withoutSegments();
        for (int objectCount = 0; objectCount < definitions.countObjects(); ) {
            BackupManifest part = definitions.selectPart(objectCount);
            result.importObjects(part.listObjects());
            objectCount += part.countObjects();
        }
        for (BackupRequest request : definitions
                .withTables(definitions.tables().stream()
                        .filter(table ->
                                !result.refusedNames.contains(table.definition().name()))
                        .toList())
                .listForeignKeyImports()) {
            client.sendRequest(request);
        }
        return result;
    }

    /** Returns whether {@code exception} concerns only the object that was being restored. */
    static boolean isDefectOfObject(SQLException exception) {
        return exception.getSQLState() != null
                && DEFECT_CLASSES.contains(exception.getSQLState().substring(0, 2))
                && !Iterables.any(TARGET_STATES, state -> BackupClient.hasState(exception, state));
    }

    static String encodeManifest(BackupManifest manifest) {
        return Base64.getEncoder().encodeToString(manifest.toBytes());
    }

    /** Bisects {@code objects} after an error. A view of a refused relation is refused in turn. */
    private void importObjects(List<BackupManifest> objects) throws SQLException {
        BackupManifest part = BackupManifest.mergeParts(objects);
        client.executeSql("SAVEPOINT definitions");
        try {
            client.callFunction("gangway_import_manifest(?)", encodeManifest(part))
                    .lines()
                    .forEach(notes::add);
        } catch (SQLException exception) {
            if (!isDefectOfObject(exception)
                    || (part.tables().isEmpty() && part.views().isEmpty())) {
                throw exception;
            }
            client.executeSql("ROLLBACK TO SAVEPOINT definitions");
            if (objects.size() > 1) {
                for (List<BackupManifest> half : Lists.partition(objects, Math.ceilDiv(objects.size(), 2))) {
                    importObjects(half);
                }
            } else {
                QualifiedName name = part.tables().isEmpty()
                        ? part.views().getFirst().definition().name()
                        : part.tables().getFirst().definition().name();
                refusedNames.add(name);
                notes.add("Cannot restore %s: %s".formatted(name, exception.getMessage()));
            }
        }
        client.executeSql("RELEASE SAVEPOINT definitions");
    }
}
