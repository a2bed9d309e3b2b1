package gangway.coordinator.audit;

import com.google.common.collect.Lists;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.User;
import gangway.coordinator.activity.SessionDirectory;
import gangway.coordinator.ddl.SchemaStatements;
import gangway.coordinator.local.VirtualTable;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.security.Identity;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.CoordinatorServices;
import gangway.coordinator.state.SessionClient;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Settings;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SqlParser;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A session in which the coordinator runs its own SQL, under tickets like any other. The history does not record it. Confined to one thread. */
final class InternalSession implements AutoCloseable {
    private static final Identity ADMINISTRATOR =
            new Identity(User.ADMINISTRATOR_NAME, 0, User.ADMINISTRATOR_NAME, true);

    private static final class Client implements SessionClient {
        @Override
        public void sendNotice(SqlError notice) {}

        @Override
        public void disconnect(SqlError error) {}

        @Override
        public void disconnectAfterResponse(SqlError error) {}
    }

    private final SessionState state;
    private final QueryRunner queries;

    /** Opens a session of the built-in administrator. */
    InternalSession(
            CoordinatorServices services, SessionDirectory directory, Map<String, String> settings, int processId) {
        state = new SessionState(
                services,
                new Client(),
                ADMINISTRATOR,
                Settings.create(ADMINISTRATOR, settings),
                processId,
                CatalogView.TEMPORARY_SCHEMA + "_internal");
        queries = new QueryRunner(state, directory);
    }

    SessionState getState() {
        return state;
    }

    /** Runs a write in the current transaction, and returns its row count. */
    long runWrite(String sql) {
        state.startStatement(sql);
        return queries.runWrite(queries.analyzeQuery(sql, List.of()), List.of());
    }

    List<List<@Nullable Object>> queryRows(String sql) {
        state.startStatement(sql);
        return queries.queryRows(sql);
    }

    void runSchemaStatement(String sql) {
        state.startStatement(sql);
        var _ = new SchemaStatements(state, queries)
                .executeStatement((SchemaStatement) SqlParser.parseStatement(sql), List.of(), List.of());
    }

    <T> void insertRows(VirtualTable<T> layout, List<T> rows) {
        if (!rows.isEmpty()) {
            QualifiedName name = AuditTables.getName(layout);
            String sql = "-- %s rows for %s".formatted(rows.size(), name);
            state.startStatement(sql);
            if (!(state.getCatalogView().findRelation(name) instanceof TableDefinition table)
                    || !table.getColumnTypes()
                            .equals(Lists.transform(layout.getColumns(), VirtualTable.Column::type))) {
                throw new SqlException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "table %s has been altered; drop it with CASCADE".formatted(name));
            }
            queries.insertRows(sql, table, layout.createBatch(rows));
        }
    }

    void commit(List<CatalogChange> auditChanges) {
        state.getTransaction().commit(null, auditChanges);
    }

    @Override
    public void close() {
        state.getTransaction().rollback();
        state.endRequest();
        state.getMemory().close();
    }
}
