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
        copy.writeToCopy(output.getBytes(), 0, output.getLength());
        output.truncate(0);
    }
}
