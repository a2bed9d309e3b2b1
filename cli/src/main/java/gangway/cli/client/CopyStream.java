package gangway.cli.client;

import gangway.columnar.Batch;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.formats.CopyColumn;
import gangway.formats.CopyOptions;
import gangway.formats.CopyWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Sends batches through one {@code COPY FROM STDIN}. */
public final class CopyStream {
    private static final int CHUNK_BYTES = 256 << 10;

    private final CopyIn copy;
    private final CopyWriter writer;
    private final OutputBuffer output = new OutputBuffer();

    /**
     * Starts the copy into {@code target}, which is the SQL text of a table name with an optional column list.
     *
     * @param convertsTypes whether the table's types differ from those of the batches, which needs the slower text format
     */
    public CopyStream(Connection connection, String target, List<CopyColumn> batchColumns, boolean convertsTypes) throws SQLException {
        String format = convertsTypes ? "text" : "binary";
        copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY %s FROM STDIN (FORMAT %s)".formatted(target, format));
        writer = new CopyWriter(batchColumns, CopyOptions.parse(Map.of("format", List.of(format)), false), SessionValues.DEFAULT);
        writer.writeHeader(output);
    }

    public void sendBatch(Batch batch) throws SQLException {
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            writer.writeRow(batch, rowIndex, output);
            if (output.getLength() >= CHUNK_BYTES) {
                sendChunk();
            }
        }
    }

    /** Returns the number of rows that the server stored. */
    public long finishCopy() throws SQLException {
        writer.writeTrailer(output);
        sendChunk();
        return copy.endCopy();
    }

    private void sendChunk() throws SQLException {
        copy.writeToCopy(output.getBytes(), 0, output.getLength());
        output.truncate(0);
    }
}
