package gangway.coordinator.session;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.administration.AdministrationStatements;
import gangway.coordinator.ddl.SchemaStatements;
import gangway.coordinator.pgcatalog.PostgresTypes;
import gangway.coordinator.query.AnalyzedQuery;
import gangway.coordinator.query.CopyStatements;
import gangway.coordinator.query.ExplainStatement;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.query.ResultColumn;
import gangway.coordinator.query.RowStatement;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.security.StatementAuditLog;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.TransactionStatus;
import gangway.sql.syntax.AdministrationStatement;
import gangway.sql.syntax.DataStatement;
import gangway.sql.syntax.NestedStatement;
import gangway.sql.syntax.Query;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SessionStatement;
import gangway.sql.syntax.SqlParser;
import gangway.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prepares a statement of any kind, and passes each execution to the class that runs that kind. */
final class StatementDispatcher {
    private final SessionState session;
    private final QueryRunner queries;
    private final SessionStatements sessionStatements;
    private final TransactionControl transactionControl;
    private final WriteRecorder recorder;
    private final AutocommitRetry retry;

    StatementDispatcher(
            SessionState session,
            QueryRunner queries,
            SessionStatements sessionStatements,
            TransactionControl transactionControl,
            WriteRecorder recorder,
            AutocommitRetry retry) {
        this.transactionControl = transactionControl;
        this.retry = retry;
        this.recorder = recorder;
        this.session = session;
        this.queries = queries;
        this.sessionStatements = sessionStatements;
    }

    PreparedStatement prepareStatement(ParsedStatement statement, List<DataType> parameterTypes) {
        checkTransactionStatus(statement.syntax());
        try {
            return transactionControl
                    .retryAsRepeat(() -> analyzeStatement(statement, parameterTypes))
                    .withSentSql(statement.sentSql());
        } catch (SqlException exception) {
            if (session.getRequestIds().getLatestId().isEmpty()) {
                throw exception;
            }
            // A repeat skips its writes, whose tables the original may have renamed or dropped.
            Statement syntax = Objects.requireNonNullElseGet(
                    statement.syntax(),
                    () -> ParsedStatement.shiftErrorPosition(
                            statement.offset(), () -> SqlParser.parseStatement(statement.sql())));
            if (!WriteRecorder.isWrite(syntax) || !recorder.isRepeat()) {
                throw exception;
            }
            return new PreparedStatement(
                    statement.sql(),
                    syntax,
                    null,
                    parameterTypes,
                    inferFromOriginal(statement.sql(), parameterTypes),
                    null,
                    statement.sentSql());
        }
    }

    /** Completes {@code declaredTypes} as the original did, so that equal parameters have equal values and hashes. */
    private List<DataType> inferFromOriginal(String sql, List<DataType> declaredTypes) {
        int[] oids = session.getRequestIds().getOriginalParameterOids(sql, declaredTypes);
        List<DataType> types = new ArrayList<>();
        for (int index = 0; index < Math.max(declaredTypes.size(), oids.length); index++) {
            if (index < declaredTypes.size() && !declaredTypes.get(index).equals(DataType.UNKNOWN)) {
                types.add(declaredTypes.get(index));
            } else {
                types.add(
                        index < oids.length
                                ? PostgresTypes.findType(oids[index]).orElse(DataType.TEXT)
                                : DataType.TEXT);
            }
        }
        return types;
    }

    private PreparedStatement analyzeStatement(ParsedStatement statement, List<DataType> parameterTypes) {
        Statement syntax = statement.syntax();
        if (syntax == null) {
            AnalyzedQuery query = analyzeQuery(statement.sql(), statement.offset(), parameterTypes);
            return new PreparedStatement(
                    statement.sql(),
                    null,
                    query,
                    parameterTypes,
                    query.prepared().getParameterTypes(),
                    query.findColumns());
        }
        NestedStatement nested = switch (syntax) {
            case DataStatement.Explain explain -> explain.target();
            case DataStatement.CopyTo copy -> copy.query();
            case DataStatement.CopyToObjects copy -> copy.query();
            case SchemaStatement.CreateTableAs create -> create.query();
            case SessionStatement.DeclareCursor declare -> declare.query();
            default -> null;
        };
        AnalyzedQuery query = nested == null
                ? null
                : analyzeQuery(nested.text(), statement.offset() + nested.offset(), parameterTypes);
        return new PreparedStatement(
                statement.sql(),
                syntax,
                query,
                parameterTypes,
                query == null ? parameterTypes : query.prepared().getParameterTypes(),
                describeResult(syntax));
    }

    private AnalyzedQuery analyzeQuery(String sql, int offset, List<DataType> parameterTypes) {
        return ParsedStatement.shiftErrorPosition(offset, () -> {
            AnalyzedQuery query = queries.analyzeQuery(sql, parameterTypes);
            boolean hasInferredTypes = !query.prepared().getParameterTypes().equals(parameterTypes);
            return hasInferredTypes ? queries.refreshQuery(query, parameterTypes) : query;
        });
    }

    /** Returns {@code statement} with result columns that reflect every commit that preceded this call. */
    PreparedStatement refreshColumns(PreparedStatement statement) {
        return statement.readsStoredRelations()
                ? statement.withColumns(queries.refreshQuery(statement.requireQuery(), statement.parameterTypes())
                        .findColumns())
                : statement;
    }

    /** Returns the columns of the next execution. Those of a {@code FETCH} depend on the cursor that has the name now. */
    @Nullable
    List<ResultColumn> describeExecution(PreparedStatement statement) {
        return statement.syntax() == null ? statement.columns() : describeResult(statement.syntax());
    }

    private @Nullable List<ResultColumn> describeResult(Statement syntax) {
        return switch (syntax) {
            case DataStatement.Explain _ -> ExplainStatement.COLUMNS;
            case SessionStatement statement -> sessionStatements.describeResult(statement);
            default -> null;
        };
    }

    StatementResult executeStatement(PreparedStatement prepared, List<@Nullable Object> parameters) {
        Supplier<StatementResult> execution = () -> dispatchStatement(prepared, parameters);
        if (isSensitive(prepared.syntax())) {
            session.getRecorder().markSensitive();
        }
        StatementResult result;
        if (prepared.isWrite()) {
            result = retry.executeWrite(prepared, () -> recorder.executeWrite(prepared, parameters, execution));
        } else if (prepared.syntax() instanceof SessionStatement) {
            // These change the session, so only their parts that have tickets can run again.
            if (!endsTransaction(prepared.syntax())) {
                transactionControl.flushInserts();
            }
            result = execution.get();
        } else if (prepared.syntax() instanceof SchemaStatement.Maintain) {
            result = retry.executeWrite(prepared, () -> transactionControl.retryAsRepeat(execution));
        } else {
            result = recorder.executeRead(prepared, parameters, () -> transactionControl.retryAsRepeat(execution));
        }
        if (prepared.syntax() instanceof SchemaStatement || prepared.syntax() instanceof AdministrationStatement) {
            StatementAuditLog.logStatement(session.getLatestIdentity(), prepared.syntax(), prepared.sql());
        }
        session.getRecorder()
                .markExecuted(
                        (result instanceof StatementResult.Command || result instanceof StatementResult.Rows)
                                ? result.getWriteTag()
                                : null);
        return result;
    }

    void executeBatch(StatementBatch batch) {
        var _ = retry.executeWrite(batch.getPortals().getFirst().getStatement(), () -> {
            batch.runStatements();
            return new StatementResult.Command("");
        });
    }

    /** Runs one statement of a batch alone. */
    StatementResult executeBatchMember(Portal portal) {
        PreparedStatement prepared = portal.getStatement();
        StatementResult result = recorder.executeWrite(
                prepared, portal.getParameters(), () -> dispatchStatement(prepared, portal.getParameters()));
        session.getRecorder().markExecuted(result.getWriteTag());
        return result;
    }

    /** See {@link BatchRunner#tryRunBatch}. */
    @Nullable
    List<StatementResult> tryExecuteTogether(List<Portal> portals) {
        return recorder.executeBatch(portals, () -> {
            session.startDataAccess();
            return queries.getBatches()
                    .tryRunBatch(portals.stream()
                            .map(portal ->
                                    new RowStatement(portal.getStatement().requireQuery(), portal.getParameters()))
                            .toList());
        });
    }

    private static boolean isSensitive(@Nullable Statement syntax) {
        return syntax instanceof SchemaStatement
                || syntax instanceof AdministrationStatement
                || (syntax instanceof SessionStatement.SetSetting set
                        && !set.values().isEmpty()
                        && Setting.findSetting(set.name()) == Setting.ROLE);
    }

    private StatementResult dispatchStatement(PreparedStatement prepared, List<@Nullable Object> parameters) {
        Statement syntax = prepared.syntax();
        if ((prepared.query() != null || syntax != null) && !(syntax instanceof SessionStatement)) {
            session.startDataAccess();
        }
        if (syntax == null) {
            return prepared.query() == null
                    ? new StatementResult.Command("")
                    : queries.runStatement(prepared.query(), parameters);
        }
        if (!(syntax instanceof SessionStatement)) {
            queries.flushInserts();
        }
        return switch (syntax) {
            case SessionStatement statement ->
                sessionStatements.executeStatement(statement, prepared, parameters, this);
            case SchemaStatement.Maintain maintain
            when maintain.options().contains("analyze") && recorder.isRepeat() -> {
                session.getRequestIds().recordSkippedAnalyze();
                yield new StatementResult.Command(maintain.commandTag());
            }
            case SchemaStatement statement ->
                new StatementResult.Command(new SchemaStatements(session, queries)
                        .executeStatement(statement, prepared.parameterTypes(), parameters));
            case AdministrationStatement statement ->
                new StatementResult.Command(new AdministrationStatements(session, queries).executeStatement(statement));
            case DataStatement.CopyFromObjects copy ->
                new CopyStatements(session, queries).copyFromObjects(prepared.sql(), copy);
            case DataStatement.CopyToObjects copy ->
                new CopyStatements(session, queries)
                        .copyToObjects(prepared.sql(), prepared.requireQuery(), parameters, copy);
            case DataStatement.CopyFrom copy ->
                new CopyStatements(session, queries).startCopyFrom(prepared.sql(), copy);
            case DataStatement.CopyTo copy ->
                new CopyStatements(session, queries).startCopyTo(prepared.requireQuery(), parameters, copy.options());
            case DataStatement.Explain explain ->
                new ExplainStatement(session, queries)
                        .explainQuery(prepared.requireQuery(), parameters, explain.options());
            case Query _,
                    DataStatement.Insert _,
                    DataStatement.Update _,
                    DataStatement.Delete _,
                    DataStatement.Merge _ -> queries.runStatement(analyzeSkippedWrite(prepared), parameters);
        };
    }

    /** Analyzes a write that was prepared in a repeat, with parameter types that were inferred from an earlier table. */
    private AnalyzedQuery analyzeSkippedWrite(PreparedStatement prepared) {
        AnalyzedQuery query = analyzeQuery(prepared.sql(), 0, prepared.declaredTypes());
        if (!Lists.transform(query.prepared().getParameterTypes(), DataType::getOid)
                .equals(Lists.transform(prepared.parameterTypes(), DataType::getOid))) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the parameter types of the statement have changed since it was prepared in a repeat",
                    "Prepare it again.");
        }
        return query;
    }

    /** Throws 25P02 if the transaction block has failed and {@code statement} does not end it. */
    void checkTransactionStatus(PreparedStatement statement) {
        if (!statement.sql().isEmpty()) {
            checkTransactionStatus(statement.syntax());
        }
    }

    private void checkTransactionStatus(@Nullable Statement syntax) {
        if (session.getTransaction().getStatus() == TransactionStatus.FAILED && !endsTransaction(syntax)) {
            throw new SqlException(
                    SqlState.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    private static boolean endsTransaction(@Nullable Statement syntax) {
        return syntax instanceof SessionStatement.Commit
                || syntax instanceof SessionStatement.Rollback
                || syntax instanceof SessionStatement.RollbackToSavepoint;
    }
}
