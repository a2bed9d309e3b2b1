package gangway.coordinator.pgwire;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.pgcatalog.PostgresTypes;
import gangway.coordinator.pgwire.MessageWriter.Signal;
import gangway.coordinator.query.ResultColumn;
import gangway.coordinator.query.RowStream;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.session.Portal;
import gangway.coordinator.session.PreparedStatement;
import gangway.coordinator.session.Session;
import gangway.coordinator.session.StatementBatch;
import gangway.coordinator.session.ValueFormats;
import gangway.expression.text.TextCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Handles the messages of the extended query protocol.
 *
 * <pre>
 * Parse     -> ParseComplete
 * Bind      -> BindComplete
 * Describe  -> [ParameterDescription] RowDescription | NoData
 * Execute   -> DataRow... CommandComplete | PortalSuspended | EmptyQueryResponse
 * Close     -> CloseComplete
 * </pre>
 */
final class ExtendedQueryHandler {
    /** After this many statements of a batch, the JDBC driver sends a Sync, which in autocommit mode ends their transaction. */
    private static final int JDBC_STATEMENT_COUNT_PER_SYNC = 255;

    private final MessageWriter writer;
    private final Session session;
    private final ResultSender resultSender;
    private @Nullable SuspendedFetch suspendedFetch;

    /** The outcome of the latest Execute message. If Sync follows, the commit may run the statement again. */
    private @Nullable WithheldResult withheldResult;

    /** The writes that wait for the client's next statements. While there is one, no result is withheld. */
    private @Nullable PipelinedBatch batch;

    /** The statements since the last Sync that the JDBC driver may have sent. */
    private int jdbcStatementCount;

    private record WithheldResult(Portal portal, StatementResult result, long maxRowCount) {}

    ExtendedQueryHandler(MessageWriter writer, Session session, ResultSender resultSender) {
        this.writer = writer;
        this.session = session;
        this.resultSender = resultSender;
    }

    void handleParse(ClientMessage message) {
        String name = message.readString();
        String sql = message.readString();
        List<DataType> parameterTypes = new ArrayList<>();
        for (int count = message.readUnsignedShort(); count > 0; count--) {
            int oid = message.readInt();
            parameterTypes.add(
                    oid == 0
                            ? DataType.UNKNOWN
                            : PostgresTypes.findType(oid)
                                    .orElseThrow(
                                            () -> SqlException.createUnsupported("parameter type with OID " + oid)));
        }
        message.requireEnd();
        if (!name.isEmpty()) {
            // The statement must not exist if an earlier one fails.
            finishPendingWrites();
        }
        session.prepareStatement(name, sql, parameterTypes);
        sendReply(() -> writer.writeSignal(Signal.PARSE_COMPLETE));
    }

    void handleBind(ClientMessage message) {
        String portalName = message.readString();
        String statementName = message.readString();
        PreparedStatement statement = session.getPreparedStatements().getStatement(statementName);
        if (!portalName.isEmpty() || !canJoinBatch(statement)) {
            finishPendingWrites();
        }
        session.startBinding(statement);
        List<DataType> types = statement.parameterTypes();
        ValueFormats parameterFormats = readFormats(message);
        int parameterCount = message.readUnsignedShort();
        if (parameterCount != types.size()) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message supplies %s parameters, but prepared statement \"%s\" requires %s"
                            .formatted(parameterCount, statementName, types.size()));
        }
        parameterFormats.requireValueCount(parameterCount);
        List<@Nullable Object> parameters = new ArrayList<>(parameterCount);
        for (int index = 0; index < parameterCount; index++) {
            try {
                parameters.add(readParameter(message, types.get(index), parameterFormats.isBinary(index)));
            } catch (SqlException exception) {
                throw new SqlException(exception.getError().withContext("parameter $" + (index + 1)), exception);
            }
        }
        ValueFormats resultFormats = readFormats(message);
        message.requireEnd();

        session.bindPortal(portalName, statementName, parameters, resultFormats);
        sendReply(() -> writer.writeSignal(Signal.BIND_COMPLETE));
    }

    private @Nullable Object readParameter(ClientMessage message, DataType type, boolean isBinary) {
        int length = message.readInt();
        if (length == -1) {
            return null;
        }
        byte[] bytes = message.readBytes(length);
        session.reserveParameter(type, length);
        return isBinary
                ? message.decodeBinary(type, bytes)
                : TextCodec.forType(type, session.getValues()).parseValue(message.decodeText(bytes));
    }

    private static ValueFormats readFormats(ClientMessage message) {
        List<Boolean> binaryFlags = new ArrayList<>();
        for (int count = message.readUnsignedShort(); count > 0; count--) {
            int formatCode = message.readUnsignedShort();
            if (formatCode > 1) {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + formatCode);
            }
            binaryFlags.add(formatCode == 1);
        }
        return new ValueFormats(binaryFlags);
    }

    void handleDescribe(ClientMessage message) {
        char kind = message.readChar();
        String name = message.readString();
        message.requireEnd();
        switch (kind) {
            case 'S' -> {
                PreparedStatement statement = session.describeStatement(name);
                sendReply(() -> writer.writeParameterDescription(statement.parameterTypes()));
                describeColumns(statement.columns(), ValueFormats.TEXT);
            }
            case 'P' -> {
                Portal portal = session.getPortals().getPortal(name);
                describeColumns(portal.describeResult(), portal.getFormats());
            }
            default ->
                throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid DESCRIBE message subtype " + (int) kind);
        }
    }

    private void describeColumns(@Nullable List<ResultColumn> columns, ValueFormats formats) {
        sendReply(
                columns == null
                        ? () -> writer.writeSignal(Signal.NO_DATA)
                        : () -> writer.writeRowDescription(columns, formats));
    }

    void handleExecute(ClientMessage message) {
        String name = message.readString();
        int rowLimit = message.readInt();
        message.requireEnd();
        Portal portal = session.getPortals().getPortal(name);
        // The JDBC driver limits the rows of a statement that returns none to 1.
        long maxRowCount = rowLimit > 0 && portal.getColumns() != null ? rowLimit : RowStream.ALL_ROWS;
        if (rowLimit == 1 && portal.getColumns() == null) {
            jdbcStatementCount++;
        }
        boolean canWait = name.isEmpty()
                && maxRowCount == RowStream.ALL_ROWS
                && !portal.isStarted()
                && !(batch != null && batch.endsWithPortal(portal));
        if (!canWait || !canJoinBatch(portal.getStatement())) {
            finishPendingWrites();
        }
        if (canWait && (batch != null || StatementBatch.canStartWith(portal.getStatement()))) {
            if (batch == null) {
                batch = new PipelinedBatch(session.openBatch(), resultSender);
            }
            batch.addPortal(portal);
        } else {
            executePortal(portal, maxRowCount);
        }
    }

    private void executePortal(Portal portal, long maxRowCount) {
        SuspendedFetch previousFetch = suspendedFetch;
        discardPrefetchedRows();
        StatementResult result = session.executePortal(portal);
        if (!(result instanceof StatementResult.Rows rows)) {
            withheldResult = new WithheldResult(
                    portal, new StatementResult.Command(resultSender.transferData(result)), maxRowCount);
        } else if (rows.canBeWithheld() && session.canRetry()) {
            withheldResult = new WithheldResult(portal, rows, maxRowCount);
        } else {
            session.preventRetry();
            sendRows(
                    portal,
                    rows,
                    maxRowCount,
                    previousFetch == null ? 0 : previousFetch.sendPrefetchedRows(portal, maxRowCount, writer));
        }
    }

    private void sendRows(Portal portal, StatementResult.Rows rows, long maxRowCount, long sentRowCount) {
        long rowCount = sentRowCount + resultSender.sendRows(rows, portal.getFormats(), maxRowCount - sentRowCount);
        if (rowCount == maxRowCount) {
            suspendedFetch = new SuspendedFetch(portal, rows, maxRowCount);
            writer.writeSignal(Signal.PORTAL_SUSPENDED);
        } else {
            resultSender.writeCompletion(rows.formatTag(rowCount));
        }
    }

    private void sendResult(WithheldResult withheld, StatementResult result) {
        if (result instanceof StatementResult.Rows rows) {
            sendRows(withheld.portal(), rows, withheld.maxRowCount(), 0);
        } else {
            resultSender.writeCompletion(result.getWriteTag());
        }
    }

    void handleSync() {
        boolean mayContinueBatch = jdbcStatementCount == JDBC_STATEMENT_COUNT_PER_SYNC;
        jdbcStatementCount = 0;
        if (mayContinueBatch && session.hasImplicitRequestId()) {
            finishPendingWrites();
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "gangway.request_id cannot cover this batch, because in autocommit mode the JDBC driver commits it in parts",
                    "Call setAutoCommit(false), and commit after the batch.");
        }
        if (batch != null && !batch.isSingleMessage()) {
            takeBatch().runAndReply(statements -> {
                session.executeBatch(statements);
                var _ = session.finishRequest();
            });
            return;
        }

        startOnlyPortal();
        WithheldResult withheld = withheldResult;
        withheldResult = null;
        if (withheld == null) {
            var _ = session.finishRequest();
            return;
        }
        if (withheld.result() instanceof StatementResult.Rows) {
            // The commit closes the portal.
            withheld.portal().releaseResult();
        }
        try (StatementResult result = withheld.result();
                StatementResult newResult = session.finishRequest()) {
            sendResult(withheld, requireNonNullElse(newResult, result));
        }
    }

    /** Must precede every message. Sync completes the pending writes itself, and Parse, Bind and Execute may extend them. */
    void prepareForMessage(char type) {
        if (type != 'S' && (batch == null || "PBDE".indexOf(type) < 0 || batch.hasTooManyReplies())) {
            finishPendingWrites();
        }
    }

    /** Returns {@code failure}, that of the latest message, unless a statement that precedes it in a batch fails. */
    Throwable findFirstFailure(Throwable failure) {
        try {
            if (batch != null) {
                session.runEarlierStatements(this::finishPendingWrites);
            }
            return failure;
        } catch (SqlException earlierFailure) {
            return earlierFailure;
        }
    }

    /** Runs the batch, and sends all replies so far. Their statements must not run again. */
    private void finishPendingWrites() {
        if (batch != null) {
            takeBatch().runAndReply(session::executeBatch);
            session.preventRetry();
        }
        WithheldResult withheld = withheldResult;
        if (withheld != null) {
            withheldResult = null;
            session.preventRetry();
            sendResult(withheld, withheld.result());
        }
    }

    /** A statement that has no others to wait for runs like any other. */
    private void startOnlyPortal() {
        if (batch != null) {
            executePortal(takeBatch().takeOnlyPortal(), RowStream.ALL_ROWS);
        }
    }

    private boolean canJoinBatch(PreparedStatement statement) {
        return batch != null && batch.canAdd(statement);
    }

    private PipelinedBatch takeBatch() {
        PipelinedBatch taken = requireNonNull(batch);
        batch = null;
        return taken;
    }

    /** Sends a reply now or, during a batch, after the replies of its statements so far. */
    private void sendReply(Runnable reply) {
        if (batch == null) {
            reply.run();
        } else {
            batch.addReply(reply);
        }
    }

    /** Uses the time until the client's next request, which probably continues a suspended portal. */
    void prefetchRows() {
        if (suspendedFetch != null) {
            suspendedFetch.prefetchRows(session.getValues(), writer.getEncoding());
        }
    }

    /** Must precede every statement. */
    void discardPrefetchedRows() {
        suspendedFetch = null;
    }

    void handleClose(ClientMessage message) {
        char kind = message.readChar();
        String name = message.readString();
        message.requireEnd();
        switch (kind) {
            case 'S' -> session.getPreparedStatements().removeStatement(name);
            case 'P' -> session.getPortals().closePortal(name);
            default ->
                throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid CLOSE message subtype " + (int) kind);
        }
        writer.writeSignal(Signal.CLOSE_COMPLETE);
    }
}
