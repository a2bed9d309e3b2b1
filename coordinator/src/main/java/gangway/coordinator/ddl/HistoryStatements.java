package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CatalogHistory;
import gangway.control.catalog.NamedSnapshot;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Table;
import gangway.control.catalog.TableHistory;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.security.Identity;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.SettingValue;
import gangway.coordinator.state.Transaction;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.Option;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SqlText;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Runs the statements about snapshots, dropped tables and the retention of history. */
final class HistoryStatements {
    static final String RETENTION_OPTION = "history_retention";

    private static final Duration MAX_RETENTION = Duration.ofDays(36_500);

    private final SessionState session;
    private final Transaction transaction;
    private final CatalogView view;

    HistoryStatements(SessionState session) {
        this.session = session;
        transaction = session.getTransaction();
        view = session.getCatalogView();
    }

    /** Returns the command tag. */
    String executeStatement(SchemaStatement.HistoryStatement statement, QueryRunner queries) {
        return switch (statement) {
            case SchemaStatement.CreateSnapshot create -> createSnapshot(create);
            case SchemaStatement.DropSnapshot drop -> dropSnapshots(drop);
            case SchemaStatement.UndropTable(ObjectName name) -> undropTable(name);
            case SchemaStatement.RestoreTable restore -> new TableRestoration(session, queries).restoreTable(restore);
        };
    }

    void setRetention(TableDefinition table, Option option) {
        requirePermanent(table);
        view.requireOutsideSnapshot(table);
        long retentionMillis = new SettingValue(option.name(), option.requireValue()).parseIntervalMillis();
        if (retentionMillis < 0 || retentionMillis > MAX_RETENTION.toMillis()) {
            throw SqlText.createError(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s must be between 0 and %s days, got \"%s\""
                            .formatted(option.name(), MAX_RETENTION.toDays(), option.requireValue()),
                    option.position());
        }
        transaction.addChange(new CatalogChange.SetHistoryRetention(table.id(), retentionMillis));
    }

    /** Returns the user's dropped tables that had {@code name} in the first schema with any, starting with the latest drop. */
    List<Long> listDroppedTableIds(ObjectName name) {
        CatalogHistory history = view.getCatalog().history();
        for (String schema : name.getQualifier() == null ? view.getSearchPath() : List.of(name.getQualifier())) {
            List<Long> tableIds = history.listDroppedTableIds(new QualifiedName(schema, name.getName())).stream()
                    .filter(tableId -> view.getAccess()
                            .identity()
                            .canActFor(getHistory(tableId).owner()))
                    .toList();
            if (!tableIds.isEmpty()) {
                return tableIds;
            }
        }
        return List.of();
    }

    private String createSnapshot(SchemaStatement.CreateSnapshot statement) {
        if (statement.ifNotExists() && view.getCatalog().history().snapshots().containsKey(statement.name())) {
            session.sendNotice("snapshot \"%s\" already exists, skipping".formatted(statement.name()));
            return "CREATE SNAPSHOT";
        }
        if (statement.schemas().isEmpty() && statement.tables().isEmpty()) {
            view.getAccess().requireAdministrator("create a snapshot of all tables");
        }
        for (String schema : statement.schemas()) {
            view.requireSchema(schema);
            if (CatalogView.isTemporarySchema(schema) || !view.getCatalog().hasSchema(schema)) {
                throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "schema \"%s\" has no history".formatted(schema));
            }
            view.getAccess().requireSchemaPrivilege(schema, Privilege.USAGE);
        }
        List<TableDefinition> tables =
                statement.tables().stream().map(view::requireTable).toList();
        tables.forEach(HistoryStatements::requirePermanent);
        Identity identity = view.getAccess().identity();
        transaction.addChange(new CatalogChange.CreateSnapshot(
                statement.name(),
                identity.team(),
                identity.isAdministrator(),
                statement.schemas(),
                tables.stream().map(TableDefinition::id).toList()));
        return "CREATE SNAPSHOT";
    }

    private String dropSnapshots(SchemaStatement.DropSnapshot statement) {
        for (String name : Set.copyOf(statement.names())) {
            if (statement.ifExists() && !view.getCatalog().history().snapshots().containsKey(name)) {
                session.sendNotice("snapshot \"%s\" does not exist, skipping".formatted(name));
                continue;
            }
            NamedSnapshot snapshot = view.requireSnapshot(name);
            if (!view.getAccess().identity().canActFor(snapshot.owner())) {
                throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of snapshot " + name);
            }
            transaction.addChange(new CatalogChange.DropSnapshot(name, snapshot.owner()));
        }
        return "DROP SNAPSHOT";
    }

    private String undropTable(ObjectName name) {
        List<Long> tableIds = listDroppedTableIds(name);
        TableHistory history = tableIds.isEmpty() ? null : getHistory(tableIds.getFirst());
        Table dropped = history == null ? null : history.findDroppedTable();
        if (history == null || dropped == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "no dropped table \"%s\" of yours is kept".formatted(name),
                    "gangway.table_history lists the dropped tables.");
        }
        TableHistory.Drop drop = requireNonNull(history.drop());
        if (drop.timeMicros() > view.getCatalog().history().clock().timeMicros()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "table \"%s\" was dropped in this transaction".formatted(name),
                    "Roll the transaction back instead.");
        }
        view.requireSchema(drop.name().schema());
        view.getAccess().requireSchemaPrivilege(drop.name().schema(), Privilege.CREATE);
        transaction.addChange(new CatalogChange.UndropTable(
                view.getCatalog().planTableCreation(dropped.definition().applyRename(drop.name()), history.owner())));
        SequenceDefaults.bindUndropped(session, dropped.definition(), drop.timeMicros());
        return "UNDROP TABLE";
    }

    private TableHistory getHistory(long tableId) {
        return requireNonNull(view.getCatalog().history().tables().get(tableId));
    }

    private static void requirePermanent(TableDefinition table) {
        if (CatalogView.isTemporarySchema(table.name().schema())) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "temporary table %s has no history".formatted(table.name().name()));
        }
    }
}
