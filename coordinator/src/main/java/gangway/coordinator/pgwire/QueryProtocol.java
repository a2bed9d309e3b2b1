package gangway.coordinator.pgwire;

import static java.util.Objects.requireNonNullElse;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.session.Session;
import gangway.coordinator.session.ValueFormats;
import gangway.coordinator.state.TransactionStatus;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Dispatches the messages of an authenticated connection.
 *
 * <p>A request is one Query or FunctionCall message, or the extended-query messages up to a Sync. It ends with ReadyForQuery, and
 * outside a transaction block it is one transaction. After an error in an extended query, every message up to the next
 * Sync is discarded.
 */
final class QueryProtocol {

    private final MessageReader reader;
    private final MessageWriter writer;
    private final Session session;
    private final ResultSender resultSender;
    private final ExtendedQueryHandler extendedQueries;
    private boolean isSkippingToSync;

    QueryProtocol(MessageReader reader, MessageWriter writer, Session session) {
        this.reader = reader;
        this.writer = writer;
        this.session = session;
        resultSender = new ResultSender(reader, writer, session);
        extendedQueries = new ExtendedQueryHandler(writer, session, resultSender);
    }

    /** Returns when the client sends Terminate. */
    void serveRequests() {
        sendReadyForQuery();
        while (true) {
            boolean isPipelined = reader.hasBufferedBytes();
            ClientMessage message = reader.readMessage(MessageReader.MAX_MESSAGE_BYTES);
            if (isPipelined) {
                TeamCarriers.yieldIfDue();
            }
            if (message.getType() == 'X') {
                return;
            }
            if (!isSkippingToSync || message.getType() == 'S') {
                handleMessage(message);
            }
        }
    }

    private void handleMessage(ClientMessage message) {
        boolean isDispatched = false;
        try {
            message.setEncoding(writer.getEncoding());
            extendedQueries.prepareForMessage(message.getType());
            isDispatched = true;
            dispatchMessage(message);
        } catch (FatalException | ClientDisconnectedException exception) {
            throw exception;
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError | AssertionError failure) {
            SqlError error = session.failRequest(extendedQueries.findFirstFailure(failure));
            if (session.isTerminated()) {
                throw new FatalException(error.state(), error.message());
            }
            writer.writeError(error);
            isSkippingToSync = true;
        }
        session.suspendRequest();
        if (isDispatched && (message.getType() == 'Q' || message.getType() == 'F' || message.getType() == 'S')) {
            isSkippingToSync = false;
            sendReadyForQuery();
        } else if (isSkippingToSync) {
            // The client may be waiting after a Flush, which is now discarded.
            writer.flush();
        }
    }

    private void dispatchMessage(ClientMessage message) {

        switch (message.getType()) {
            case 'Q' -> handleQuery(message);
            case 'P' -> extendedQueries.handleParse(message);
            case 'B' -> extendedQueries.handleBind(message);
            case 'D' -> extendedQueries.handleDescribe(message);
            case 'E' -> extendedQueries.handleExecute(message);
            case 'C' -> extendedQueries.handleClose(message);
            case 'H' -> writer.flush();
            case 'S' -> extendedQueries.handleSync();
            case 'd', 'c', 'f' -> {
                // The rest of a COPY that has already failed.
            }
            case 'F' ->
                throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "the FunctionCall message is not supported");
            default ->
                throw new FatalException(
                        SqlState.PROTOCOL_VIOLATION, "invalid frontend message type " + (int) message.getType());
        }
    }

    private void handleQuery(ClientMessage message) {
        extendedQueries.discardPrefetchedRows();
        String sql = message.readString();
        message.requireEnd();
        Iterator<Supplier<StatementResult>> statements =
                session.parseScript(sql).iterator();
        while (statements.hasNext()) {
            try (StatementResult result = statements.next().get()) {
                if (statements.hasNext()) {
                    resultSender.writeCompletion(transferData(result));
                } else {
                    finishQuery(result);
                }
            }
            if (statements.hasNext()) {
                TeamCarriers.yieldIfDue();
            }
        }
    }

    /** The last tag confirms the commit, so it must follow it. So do the rows of a write that a conflict may repeat. */
    private void finishQuery(StatementResult result) {
        if (result.canBeWithheld() && session.canRetry()) {
            try (StatementResult newResult = session.finishRequest()) {
                resultSender.writeCompletion(transferData(requireNonNullElse(newResult, result)));
            }
            return;
        }
        String tag = transferData(result);
        session.preventRetry();
        var _ = session.finishRequest();
        resultSender.writeCompletion(tag);
    }

    private String transferData(StatementResult result) {
        if (result instanceof StatementResult.Rows rows) {
            writer.writeRowDescription(rows.columns(), new ValueFormats(List.of(rows.isBinary())));
        }
        return resultSender.transferData(result);
    }

    private void sendReadyForQuery() {
        session.reportChangedSettings(writer::writeParameterStatus);
        writer.writeReadyForQuery(session.getTransactionStatus());
        writer.flush();
        reader.shrinkBuffer();
        if (session.getTransactionStatus() != TransactionStatus.IN_BLOCK) {
            writer.shrinkBuffer();
            extendedQueries.discardPrefetchedRows();
        } else if (!reader.hasBufferedBytes()) {
            extendedQueries.prefetchRows();
        }
    }
}
