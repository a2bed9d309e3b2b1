package gangway.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.FileId;
import gangway.control.ticket.Ticket;
import gangway.coordinator.audit.AuditTables;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupTable;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.external.ExternalUnit.SavedShard;
import gangway.plan.external.StoredObject;
import gangway.storage.UnreadableSegmentException;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Adds the rows of a backup's query and login history to those of the target. It skips the rows that the target has, so it can be repeated.
 * It follows the restore of the teams and users, because their new ids decide who sees a row.
 */
final class QueryHistoryRestore {
    /** For each of the columns {@code team_key} and {@code user_key}, the values of the teams or users by their names. */
    private record Keys(Map<String, String> byTeam, Map<String, String> byUser) {
        static Keys fromManifest(BackupManifest manifest) {
            Keys keys = new Keys(new HashMap<>(), new HashMap<>());
            manifest.teams()
                    .forEach(team -> keys.byTeam.put(
                            team.name(), AuditTables.formatTeamKey(team.name(), team.creationVersion())));
            manifest.users()
                    .forEach(user -> keys.byUser.put(user.name(), AuditTables.formatUserKey(user.name(), user.id())));
            return keys;
        }
    }

    /** Makes concurrent restores conflict. Neither sees the other's rows, so both would add them. */
    private static final String CONFLICT_SQL =
            "UPDATE %1$s SET statement_id = statement_id WHERE statement_id = (SELECT min(statement_id) FROM %1$s)"
                    .formatted(AuditSchema.STATEMENTS);

    /** Ids follow the clock, so a cluster that ran at the same time has given some to other statements. Such a saved id is negated. */
    private static final String NEW_ID_SQL =
            "CASE WHEN saved.statement_id IN (SELECT statement_id FROM %s) THEN -saved.statement_id ELSE saved.statement_id END"
                    .formatted(AuditSchema.STATEMENTS);

    private static final String SAME_STATEMENT_SQL = """
            abs(stored.statement_id) = abs(saved.statement_id) AND stored.submitted_at = saved.submitted_at
            AND (stored.coordinator, stored.backend_pid, stored.user_name)
                IS NOT DISTINCT FROM (saved.coordinator, saved.backend_pid, saved.user_name)
            AND (stored.sql IS NOT DISTINCT FROM saved.sql OR '%s' IN (stored.sql, saved.sql))""".formatted(Ticket.ERASED_TEXT);

    private final BackupClient client;
    private final BackupManifest manifest;
    private final BackupRepository repository;
    private final Map<FileId, StoredObject> objects;

    QueryHistoryRestore(
            BackupClient client,
            BackupRepository repository,
            BackupManifest manifest,
            Map<FileId, StoredObject> objects) {
        this.client = client;
        this.repository = repository;
        this.manifest = manifest;
        this.objects = objects;
    }

    static boolean isHistoryTable(BackupTable table) {
        return AuditSchema.isHistoryRelation(table.definition().name());
    }

    /** Returns whether the target records a history. The query creates its tables if they are missing. */
    boolean isRecordedByTarget() throws SQLException {
        try {
            client.executeSql("SELECT FROM %s LIMIT 0".formatted(AuditSchema.STATEMENTS));
            return true;
        } catch (SQLException exception) {
            if (!BackupClient.hasState(exception, SqlState.UNDEFINED_TABLE)) {
                throw exception;
            }
            return false;
        } finally {
            client.executeSql("ROLLBACK AND CHAIN");
        }
    }

    /** Adds the rows of both tables if the target {@code recordsHistory}. Prints why it could not add a table, and returns those. */
    List<QualifiedName> mergeTables(boolean recordsHistory) {
        List<QualifiedName> failedNames = new ArrayList<>();
        for (BackupTable table : Iterables.filter(manifest.tables(), QueryHistoryRestore::isHistoryTable)) {
            QualifiedName name = table.definition().name();
            if (!recordsHistory) {
                System.out.printf("Omitted %s, because the target records no query history%n", name);
                continue;
            }
            try {
                client.connection().rollback();
                mergeTable(table);
            } catch (IOException | SQLException | SqlException | UnreadableSegmentException exception) {
                System.err.printf("Cannot add the rows of %s: %s%n", name, exception.getMessage());
                failedNames.add(name);
            }
        }
        return failedNames;
    }

    /** Adds the rows of {@code table} in one transaction. */
    void mergeTable(BackupTable table) throws IOException, SQLException {
        if (!isRecordedByTarget()) {
            throw new IOException("the target records no query history; --as restores the rows as an ordinary table");
        }
        List<SavedShard> shards = repository.findIntactShards(table, objects);
        if (shards == null) {
            throw new IOException(
                    "the backup of %s is damaged".formatted(table.definition().name()));
        }
        BackupManifest target = BackupCommand.fetchManifest(client);
        QualifiedName stagedName = RestoreCommand.stageRows(client, repository.store(), table, shards);
        client.executeSql(CONFLICT_SQL);
        // In the same cluster, a team that was dropped and created again since must not get its predecessor's rows.
        boolean keepsKeys = requireNonNull(manifest.origin()).clusterId()
                == requireNonNull(target.origin()).clusterId();
        try (PreparedStatement insert =
                client.connection().prepareStatement(formatInsert(table, stagedName, keepsKeys))) {
            Keys savedKeys = Keys.fromManifest(manifest);
            Keys targetKeys = Keys.fromManifest(target);
            setKeyPairs(insert, 1, savedKeys.byTeam(), targetKeys.byTeam());
            setKeyPairs(insert, 3, savedKeys.byUser(), targetKeys.byUser());
            long rowCount = insert.executeLargeUpdate();
            client.executeSql("DROP TABLE " + Identifiers.quoteName(stagedName));
            client.connection().commit();
            System.out.printf(
                    "Added %,d rows to %s%n", rowCount, table.definition().name());
        }
    }

    /** A key without a counterpart becomes NULL, so that only administrators see the row or its message. Users that are not stored have id 0. */
    private static String formatInsert(BackupTable table, QualifiedName stagedName, boolean keepsKeys) {
        QualifiedName name = table.definition().name();
        List<String> columns = Lists.transform(table.definition().columns(), ColumnDefinition::name);
        List<String> values = Lists.transform(columns, column -> switch (column) {
            case "statement_id" -> NEW_ID_SQL;
            case "team_key" -> keepsKeys ? "saved.team_key" : "teams.new_key";
            case "user_key" ->
                keepsKeys
                        ? "saved.user_key"
                        : "coalesce(users.new_key, CASE WHEN saved.user_key LIKE '0:%' THEN saved.user_key END)";
            default -> "saved." + Identifiers.quoteIfNeeded(column);
        });
        boolean isStatements = name.equals(AuditSchema.STATEMENTS);
        return """
                INSERT INTO %1$s (%2$s) SELECT %3$s FROM %4$s saved
                LEFT JOIN unnest(?::text[], ?::text[]) AS teams (saved_key, new_key) ON teams.saved_key = saved.team_key
                LEFT JOIN unnest(?::text[], ?::text[]) AS users (saved_key, new_key) ON users.saved_key = %5$s
                WHERE NOT EXISTS (SELECT FROM %1$s stored WHERE %6$s)""".formatted(
                        name,
                        Joiner.on(", ").join(Lists.transform(columns, Identifiers::quoteIfNeeded)),
                        Joiner.on(", ").join(values),
                        Identifiers.quoteName(stagedName),
                        isStatements ? "saved.user_key" : "NULL",
                        isStatements
                                ? SAME_STATEMENT_SQL
                                : "stored.logged_at = saved.logged_at AND stored.coordinator = saved.coordinator AND stored.user_name IS NOT DISTINCT FROM saved.user_name");
    }

    /** Sets the parameter {@code index} to the saved keys whose names the target has, and the next one to their keys there. */
    private void setKeyPairs(
            PreparedStatement insert, int index, Map<String, String> savedKeys, Map<String, String> targetKeys)
            throws SQLException {
        Map<String, String> newKeysBySavedKey = new TreeMap<>();
        savedKeys.forEach((name, savedKey) -> newKeysBySavedKey.compute(savedKey, (_, _) -> targetKeys.get(name)));
        insert.setArray(
                index,
                client.connection()
                        .createArrayOf("text", newKeysBySavedKey.keySet().toArray()));
        insert.setArray(
                index + 1,
                client.connection()
                        .createArrayOf("text", newKeysBySavedKey.values().toArray()));
    }
}
