package gangway.cli.client;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.SqlQuoting;
import gangway.formats.ColumnarWriter;
import gangway.formats.CopyColumn;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Sends batches through one {@code COPY FROM STDIN}. The line number in a server's error counts its rows. */
public final class CopyStream {
    /** A page of one row can exceed the server's limit for one message. */
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    private final CopyIn copy;
    private final ColumnarWriter writer;
    private final OutputBuffer output = new OutputBuffer();

    /** Starts the copy into {@code columns} of the table whose name in SQL is {@code tableName}. */
    public CopyStream(Connection connection, String tableName, List<CopyColumn> columns, List<DataType> batchTypes)
            throws SQLException {
        String columnList =
                String.join(", ", Lists.transform(columns, column -> SqlQuoting.quoteIdentifier(column.name())));
        String target = columns.isEmpty() ? tableName : tableName + " (" + columnList + ")";
        copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY %s FROM STDIN (FORMAT columnar)".formatted(target));
        writer = new ColumnarWriter(batchTypes, Lists.transform(columns, CopyColumn::type));
        writer.writeHeader(output);
        sendOutput();
    }

    public void sendBatch(Batch batch) throws SQLException {
        for (int startRow = 0; startRow < batch.rowCount(); ) {
            startRow += writer.writePage(batch, startRow, output);
            sendOutput();
        }
    }

    /** Returns the number of rows that the server stored. */
    public long finishCopy() throws SQLException {
        return copy.endCopy();
    }

    private void sendOutput() throws SQLException {
        for (int offset = 0; offset < output.getLength(); offset += MAX_MESSAGE_BYTES) {
            copy.writeToCopy(output.getBytes(), offset, Math.min(MAX_MESSAGE_BYTES, output.getLength() - offset));
        }
        output.truncate(0);
    }
}
