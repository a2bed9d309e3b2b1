package gangway.coordinator.pgwire;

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
    private final MessageWriter writer;
    private final Session session;
    private final ResultSender resultSender;
    private @Nullable SuspendedFetch suspendedFetch;

    /** The tag of the latest Execute message. If Sync follows, the commit may run the statement again. */
    private @Nullable String withheldTag;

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
        session.prepareStatement(name, sql, parameterTypes);
        writer.writeSignal(Signal.PARSE_COMPLETE);
    }

    void handleBind(ClientMessage message) {
        String portalName = message.readString();
        String statementName = message.readString();
        PreparedStatement statement = session.getPreparedStatements().getStatement(statementName);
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
        writer.writeSignal(Signal.BIND_COMPLETE);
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
                writer.writeParameterDescription(statement.parameterTypes());
                describeColumns(statement.columns(), ValueFormats.TEXT);
            }
            case 'P' -> {
                Portal portal = session.getPortals().getPortal(name);
                describeColumns(portal.getColumns(), portal.getFormats());
            }
            default ->
                throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid DESCRIBE message subtype " + (int) kind);
        }
    }

    private void describeColumns(@Nullable List<ResultColumn> columns, ValueFormats formats) {
        if (columns == null) {
            writer.writeSignal(Signal.NO_DATA);
        } else {
            writer.writeRowDescription(columns, formats);
        }
    }

    void handleExecute(ClientMessage message) {
        String name = message.readString();
        int rowLimit = message.readInt();
        message.requireEnd();
        Portal portal = session.getPortals().getPortal(name);
        long maxRowCount = rowLimit > 0 ? rowLimit : RowStream.ALL_ROWS;
        SuspendedFetch previousFetch = suspendedFetch;
        discardPrefetchedRows();
        StatementResult result = session.executePortal(portal);
        if (!(result instanceof StatementResult.Rows rows)) {
            withheldTag = resultSender.transferData(result);
            return;
        }
        long sentRowCount = previousFetch == null ? 0 : previousFetch.sendPrefetchedRows(portal, maxRowCount, writer);
        long rowCount = sentRowCount + resultSender.sendRows(rows, portal.getFormats(), maxRowCount - sentRowCount);
        if (rowCount == maxRowCount) {
            suspendedFetch = new SuspendedFetch(portal, rows, maxRowCount);
            writer.writeSignal(Signal.PORTAL_SUSPENDED);
        } else {
            resultSender.writeCompletion(rows.formatTag(rowCount));
        }
    }

    void handleSync() {
        String tag = withheldTag;
        withheldTag = null;
        String newTag = session.finishRequest();
        if (tag != null) {
            resultSender.writeCompletion(requireNonNullElse(newTag, tag));
        }
    }

    /** Must precede every message but Sync. */
    void sendWithheldTag() {
        if (withheldTag != null) {
            resultSender.writeCompletion(withheldTag);
            withheldTag = null;
            session.preventRetry();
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
