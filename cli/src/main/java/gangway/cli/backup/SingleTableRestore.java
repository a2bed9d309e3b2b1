package gangway.cli.backup;

import com.google.common.collect.Iterables;
import gangway.cli.client.CommitResolver;
import gangway.control.catalog.FileId;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupTable;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.plan.external.ExternalUnit.SavedShard;
import gangway.plan.external.StoredObject;
import gangway.sql.syntax.SqlText;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Restores one table. Like a full restore, it loads a temporary table, so that no rule for new rows applies to the saved ones. */
record SingleTableRestore(
        BackupClient client,
        CommitResolver committer,
        BackupRepository repository,
        BackupManifest manifest,
        Map<FileId, StoredObject> objects) {
    void restoreTable(BackupTable table, QualifiedName name) throws IOException, SQLException {
        if (Iterables.any(
                manifest.views(),
                view -> view.definition().id() == table.getId()
                        && view.definition().materialization() == ViewDefinition.Materialization.UNPOPULATED)) {
            throw new IOException("nothing was restored: the materialized view %s had not been populated"
                    .formatted(table.definition().name()));
        }
        // This finds a conflict before any row is loaded.
        publishTable(table, name);
        client.executeSql("ROLLBACK AND CHAIN");
        List<SavedShard> shards = repository.findIntactShards(table, objects);
        if (shards == null) {
            throw new IOException("nothing was restored from %s: the table is damaged".formatted(repository.store()));
        }
        QualifiedName stagedName = RestoreCommand.stageRows(client, repository.store(), table, shards);
        client.executeSql("COMMIT AND CHAIN");
        publishTable(table, name);
        // A coordinator of release 0.6.0 ignores the staged table, and creates an empty one.
        if (client.callFunction("to_regclass(?)::text", Identifiers.quoteName(stagedName)) != null) {
            throw new IOException("nothing was restored: upgrade the coordinator, or use the command of its release");
        }
        for (TableConstraint.ForeignKey key :
                Iterables.filter(table.definition().constraints(), TableConstraint.ForeignKey.class)) {
            for (BackupTable referenced : manifest.tables()) {
                if (referenced.getId() == key.referencedTableId()
                        && referenced.getId() != table.getId()
                        && referenced
                                .definition()
                                .getTypesByColumnId()
                                .keySet()
                                .containsAll(key.referencedColumnIds())) {
                    addForeignKey(table.definition(), name, key, referenced.definition());
                }
            }
        }
        committer.commitTransaction(client.connection());
    }

    private void publishTable(BackupTable table, QualifiedName name) throws SQLException {
        client.callFunction(
                "gangway_import_table(?, ?, ?, ?)",
                RestoreCommand.encodeDefinition(table),
                table.getId(),
                name.schema(),
                name.name());
    }

    /** Makes {@code key} refer to the target's table with the name of {@code referenced}, or prints why it cannot. */
    private void addForeignKey(
            TableDefinition saved, QualifiedName name, TableConstraint.ForeignKey key, TableDefinition referenced)
            throws SQLException {
        String reason;
        client.executeSql("SAVEPOINT foreign_key");
        try (Statement statement = client.connection().createStatement()) {
            statement.execute("ALTER TABLE %s ADD CONSTRAINT %s FOREIGN KEY (%s) REFERENCES %s (%s) NOT ENFORCED"
                    .formatted(
                            Identifiers.quoteName(name),
                            SqlText.quoteIdentifier(key.name()),
                            formatColumns(saved, key.columnIds()),
                            Identifiers.quoteName(referenced.name()),
                            formatColumns(referenced, key.referencedColumnIds())));
            reason = statement.getWarnings() == null
                    ? null
                    : statement.getWarnings().getMessage();
        } catch (SQLException exception) {
            if (!DefinitionImport.isDefectOfObject(exception)) {
                throw exception;
            }
            client.executeSql("ROLLBACK TO SAVEPOINT foreign_key");
            reason = exception.getMessage();
        }
        if (reason != null) {
            System.out.printf("Omitted the foreign key %s: %s%n", key.name(), reason);
        }
    }

    private static String formatColumns(TableDefinition table, List<Integer> columnIds) {
        return columnIds.stream()
                .map(columnId ->
                        SqlText.quoteIdentifier(table.getColumn(columnId).name()))
                .collect(Collectors.joining(", "));
    }
}
