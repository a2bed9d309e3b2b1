package gangway.coordinator.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.base.Strings;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.User;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.activity.SessionDirectory;
import gangway.coordinator.audit.StatementRecorder;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.ddl.MaterializedViews;
import gangway.coordinator.ddl.RelationCreator;
import gangway.coordinator.ddl.SchemaStatements;
import gangway.coordinator.ddl.TemporarySchemas;
import gangway.coordinator.execution.Authorization;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.query.AnalyzedQuery;
import gangway.coordinator.query.QueryInvocation;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.result.ResultSource;
import gangway.coordinator.security.Identity;
import gangway.coordinator.security.StatementAuditLog;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.CoordinatorServices;
import gangway.coordinator.state.SessionClient;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.Settings;
import gangway.expression.SessionValues;
import gangway.plan.catalog.QualifiedName;
import gangway.planner.PreparedQuery;
import gangway.sql.analysis.OutputColumn;
import gangway.sql.syntax.SchemaStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens the sessions of a coordinator. Thread-safe. */
public final class SessionManager {
    private final CoordinatorServices services;
    private final SessionDirectory directory;
    private final TemporarySchemas temporarySchemas;

    public SessionManager(CoordinatorServices services, SessionDirectory directory) {
        this.services = services;
        this.directory = directory;
        temporarySchemas = new TemporarySchemas(services.getControlPlane());
        Thread.ofVirtual().name("temporary-schema-cleanup").start(temporarySchemas::dropAbandonedSchemas);
    }

    public CoordinatorServices getServices() {
        return services;
    }

    void stopCleanup() {
        temporarySchemas.stopCleanup();
    }

    /** Opens a session with the connection's {@code database}, {@code options} and settings as {@code parameters}. */
    public Session openSession(Identity identity, Map<String, String> parameters, SessionClient client) {
        User user = services.getControlPlane().getCatalog().users().get(identity.userName());
        Settings settings =
                StartupParameters.createSettings(identity, user == null ? Map.of() : user.settings(), parameters);
        String temporarySchema = temporarySchemas.allocateName();
        SessionDirectory.Registration registration = directory.registerSession(
                processId -> new SessionState(services, client, identity, settings, processId, temporarySchema));
        return new Session(registration, directory, () -> {
            directory.removeSession(registration.session().getProcessId());
            temporarySchemas.dropSchema(temporarySchema);
        });
    }

    /** Cancels the statement of a session on any coordinator, if {@code secretKey} is that session's. */
    public void cancelWithKey(int processId, int secretKey) {
        directory.cancelWithKey(processId, secretKey);
    }

    /**
     * Analyzes and authorizes a statement that has no connection: a query, a write or a schema change. Any
     * other statement is refused before it has a ticket, so a password never reaches one.
     */
    public QuerySpecification analyzeDetached(QueryRequest request, @Nullable Catalog fixedCatalog) {
        SessionState session = openDetachedState(request);
        session.getTransaction()
                .setFixedReplica(requireNonNullElseGet(fixedCatalog, services.getControlPlane()::getCatalog));
        try (SessionMemory.Allocation allocation = session.getMemory().openAllocation()) {
            ParsedStatement statement = ParsedStatement.parseSingleStatement(request.sql(), allocation);
            if (statement == null) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "the SQL text contains no statement");
            }
            session.startStatement(statement.sql());
            if (request.statementTimeMicros() != 0) {
                session.restoreTimes(request.transactionTimeMicros(), request.statementTimeMicros());
            }
            Settings settings = session.getSettings();
            QueryRunner queries = new QueryRunner(session, directory);
            String sql = statement.sql();
            if (statement.syntax() instanceof SchemaStatement) {
                StatementAuditLog.logStatement(session.getLatestIdentity(), statement.syntax(), sql);
            }
            AnalyzedQuery query;
            switch (statement.syntax()) {
                case null -> query = queries.analyzeQuery(sql, request.parameterTypes());
                case SchemaStatement.CreateTableAs create
                when create.withData() && !create.ifNotExists() ->
                    query = new RelationCreator(session, queries).createTableForQuery(create, request.parameterTypes());
                case SchemaStatement.RefreshMaterializedView refresh
                when refresh.withData() -> query = new MaterializedViews(session, queries).prepareRefresh(refresh);
                case SchemaStatement change -> {
                    var _ = new SchemaStatements(session, queries)
                            .executeStatement(change, request.parameterTypes(), request.parameterValues());
                    return createSpecification(
                            noteTables(request, List.of(), listChangedNames(session)),
                            session,
                            /* isWrite= */ true,
                            List.of(),
                            List.of(),
                            session.getValues(session.getCatalogView().getExplicitSearchPath()),
                            new QuerySpecification.LocalWork(List::of),
                            /* analysisBytes= */ 0,
                            _ -> false);
                }
                default ->
                    throw SessionState.createConnectionRequired(
                            "a statement other than a query, a write or a schema change");
            }
            if (query.prepared().getParameterTypes().size()
                    > request.parameterValues().size()) {
                throw new SqlException(
                        SqlState.UNDEFINED_PARAMETER,
                        "there is no parameter $"
                                + query.prepared().getParameterTypes().size());
            }
            QueryInvocation invocation = queries.bindQuery(query, request.parameterValues());
            PreparedQuery prepared = invocation.query().prepared();
            PreparedQuery.WriteTarget target = prepared.findWriteTarget();
            if (target != null) {
                session.getTransaction().requireWritable(target.operation().name());
                // A refresh must not remove the rows of one that commits while it runs.
                session.getTransaction().recordUse(List.of(target.table()));
                session.getTransaction()
                        .requireWritePrivileges(
                                target.table().id(), invocation.query().listWritePrivileges());
            }
            return createSpecification(
                    noteTables(
                            request,
                            StatementRecorder.listTablesRead(invocation.view(), prepared),
                            StatementRecorder.listTablesWritten(prepared)),
                    session,
                    target != null,
                    prepared.getColumns(),
                    invocation.describeReadRelations(),
                    invocation.context().getSession(),
                    invocation.createDetachedWork(settings),
                    prepared.estimateAnalysisBytes(),
                    catalog -> checkQuery(
                            invocation,
                            statement.syntax() instanceof SchemaStatement.CreateTableAs,
                            invocation.query().selectView(session, session.createCatalogView(catalog, settings))));
        } finally {
            session.endRequest();
            session.getTransaction().releaseMemory();
        }
    }

    private static QueryRequest noteTables(QueryRequest request, List<String> tablesRead, List<String> tablesWritten) {
        return request.details() == null
                ? request
                : request.withDetails(request.details().withTables(tablesRead, tablesWritten));
    }

    private static List<String> listChangedNames(SessionState session) {
        Catalog committed = session.getServices().getControlPlane().getCatalog();
        return session.getTransaction().captureView().changes().stream()
                .flatMap(change -> Stream.ofNullable(StatementRecorder.findChangedName(change, committed)))
                .map(QualifiedName::toString)
                .distinct()
                .toList();
    }

    private static boolean checkQuery(QueryInvocation invocation, boolean createsTable, CatalogView view) {
        if (!invocation.isCurrent(view)) {
            return false;
        }
        AnalyzedQuery query = invocation.query();
        query.checkPrivileges(view);
        if (createsTable) {
            String schema = requireNonNull(query.prepared().findWriteTarget())
                    .table()
                    .name()
                    .schema();
            view.getAccess().requireSchemaPrivilege(schema, Privilege.CREATE);
        }
        return true;
    }

    private SessionState openDetachedState(QueryRequest request) {
        Identity identity = services.authenticator()
                .getIdentity(
                        Blocking.awaitFuture(services.getControlPlane().synchronizeCatalog()),
                        Identity.fromRequest(request),
                        null);
        Map<String, String> settings = new HashMap<>(request.settings());
        settings.put(Setting.REQUEST_ID.getSqlName(), Strings.nullToEmpty(request.requestId()));
        if (!request.team().equals(identity.team()) || (identity.isAdministrator() && !request.isPrivileged())) {
            settings.put(Setting.ROLE.getSqlName(), request.team());
        }
        return new SessionState(
                services,
                SessionClient.DETACHED,
                identity,
                Settings.create(identity, settings),
                request.backendPid(),
                temporarySchemas.allocateName());
    }

    private static QuerySpecification createSpecification(
            QueryRequest request,
            SessionState session,
            boolean isWrite,
            List<OutputColumn> columns,
            List<ResultSource.ReadRelation> readRelations,
            SessionValues values,
            QuerySpecification.Work work,
            long analysisBytes,
            Authorization authorization) {
        CatalogView view = session.getCatalogView();
        if (view.hasSchema(view.getTemporarySchema())) {
            throw SessionState.createConnectionRequired("a temporary relation");
        }
        session.checkDefinitionLimits();

        QueryRequest analyzedRequest = request.toDetached()
                .withWrite(isWrite)
                .withTimes(values.transactionTimeMicros(), values.statementTimeMicros());
        Settings settings = session.getSettings();
        return new QuerySpecification(
                analyzedRequest,
                values,
                columns,
                readRelations,
                session.getTransaction().captureView(),
                settings.getStatementTimeoutMillis(),
                work,
                authorization,
                null,
                () -> analysisBytes + session.getMemory().getTotalStatementBytes());
    }
}
