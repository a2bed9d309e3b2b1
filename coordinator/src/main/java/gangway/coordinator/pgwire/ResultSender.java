package gangway.coordinator.pgwire;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.query.RowStream;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.session.Session;
import gangway.coordinator.session.ValueFormats;
import gangway.expression.text.OutputBuffer;
import gangway.formats.CopyWriter;
import java.util.List;

/** Completes a statement on the wire: its rows, its {@code COPY} data in either direction, and its command tag. */
final class ResultSender {
    private final MessageReader reader;
    private final MessageWriter writer;
    private final Session session;

    ResultSender(MessageReader reader, MessageWriter writer, Session session) {
        this.reader = reader;
        this.writer = writer;
        this.session = session;
    }

    /** Transfers all data of {@code result}, with rows as text, and returns its command tag. */
    String transferData(StatementResult result) {
        return switch (result) {
            case StatementResult.Command(String tag) -> tag;
            case StatementResult.Rows rows ->
                rows.formatTag(sendRows(rows, new ValueFormats(List.of(rows.isBinary())), RowStream.ALL_ROWS));
            case StatementResult.CopyIn copy -> "COPY " + receiveCopyData(copy);
            case StatementResult.CopyOut copy -> "COPY " + sendCopyData(copy);
        };
    }

    /** Sends the next rows and returns their number. */
    long sendRows(StatementResult.Rows rows, ValueFormats formats, long maxRowCount) {
        return rows.stream()
                .readRows(maxRowCount, new RowEncoder(writer, rows.columns(), formats, session.getValues()));
    }

    void writeCompletion(String tag) {
        if (tag.isEmpty()) {
            writer.writeSignal(MessageWriter.Signal.EMPTY_QUERY);
        } else {
            writer.writeCommandComplete(tag);
        }
    }

    private long receiveCopyData(StatementResult.CopyIn copy) {
        writer.writeCopyInResponse(copy.columnCount(), copy.isBinary());
        writer.flush();
        while (true) {
            ClientMessage message = reader.readMessage(MessageReader.MAX_MESSAGE_BYTES);
            switch (message.getType()) {
                case 'd' -> message.transferRemainingBytes(copy.target());
                case 'c' -> {
                    return copy.target().finishInput();
                }
                case 'f' ->
                    throw new SqlException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
                case 'H', 'S' -> {
                    // A client may send Flush and Sync before it learns that the statement is a COPY.
                }
                default ->
                    throw new FatalException(
                            SqlState.PROTOCOL_VIOLATION,
                            "unexpected message type 0x%02X during COPY from stdin".formatted((int) message.getType()));
            }
        }
    }

    private long sendCopyData(StatementResult.CopyOut copy) {
        CopyWriter formatter = copy.formatter();
        writer.writeCopyOutResponse(copy.columnCount(), copy.isBinary());
        OutputBuffer pendingData = new OutputBuffer();
        formatter.writeHeader(pendingData);
        // Clients take each message for a row, so the binary header shares one with the first row or the trailer.
        if (!copy.isBinary()) {
            sendUnlessEmpty(pendingData);
        }
        long rowCount = copy.stream().readRows(RowStream.ALL_ROWS, (batch, rowIndex) -> {
            formatter.writeRow(batch, rowIndex, beginCopyData(pendingData));
            writer.endMessage();
        });
        formatter.writeTrailer(pendingData);
        sendUnlessEmpty(pendingData);
        writer.writeSignal(MessageWriter.Signal.COPY_DONE);
        return rowCount;
    }

    /** Begins a CopyData message, and moves {@code pendingData} into it. */
    @CanIgnoreReturnValue
    private OutputBuffer beginCopyData(OutputBuffer pendingData) {
        OutputBuffer message = writer.beginMessage('d');
        message.writeBytes(pendingData.getBytes(), 0, pendingData.getLength());
        pendingData.truncate(0);
        return message;
    }

    private void sendUnlessEmpty(OutputBuffer pendingData) {
        if (pendingData.getLength() > 0) {
            beginCopyData(pendingData);
            writer.endMessage();
        }
    }
}
