package gangway.cli.client;

import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.formats.CopyColumn;
import gangway.formats.CopyOptions;
import gangway.formats.CopyWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Sends batches through one {@code COPY FROM STDIN}. */
public final class CopyStream {
    /** The rows of a larger batch are encoded in parallel. */
    private static final int SLICE_ROW_COUNT = 2048;

    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private final CopyIn copy;
    private final Supplier<CopyWriter> writerFactory;

    /**
     * Starts the copy into {@code target}, which is the SQL text of a table name with an optional column list.
     *
     * @param convertsTypes whether the table's types differ from those of the batches, which needs the slower text format
     */
    public CopyStream(Connection connection, String target, List<CopyColumn> batchColumns, boolean convertsTypes)
            throws SQLException {
        String format = convertsTypes ? "text" : "binary";
        copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY %s FROM STDIN (FORMAT %s)".formatted(target, format));
        CopyOptions options = CopyOptions.parse(Map.of("format", List.of(format)), false);
        writerFactory = () -> new CopyWriter(batchColumns, options, SessionValues.DEFAULT);
        sendOutput(writerFactory.get()::writeHeader);
    }

    public void sendBatch(Batch batch) throws SQLException {
        List<List<byte[]>> chunksBySlice = IntStream.range(0, Math.ceilDiv(batch.rowCount(), SLICE_ROW_COUNT))
                .parallel()
                .mapToObj(sliceIndex -> encodeSlice(batch, sliceIndex * SLICE_ROW_COUNT))
                .toList();
        for (byte[] chunk : Iterables.concat(chunksBySlice)) {
            copy.writeToCopy(chunk, 0, chunk.length);
        }
    }

    /** Returns the number of rows that the server stored. */
    public long finishCopy() throws SQLException {
        sendOutput(writerFactory.get()::writeTrailer);
        return copy.endCopy();
    }

    private List<byte[]> encodeSlice(Batch batch, int startRow) {
        CopyWriter writer = writerFactory.get();
        OutputBuffer output = new OutputBuffer();
        List<byte[]> chunks = new ArrayList<>();
        int endRow = Math.min(batch.rowCount(), startRow + SLICE_ROW_COUNT);
        for (int rowIndex = startRow; rowIndex < endRow; rowIndex++) {
            writer.writeRow(batch, rowIndex, output);
            if (output.getLength() >= MAX_CHUNK_BYTES || rowIndex == endRow - 1) {
                chunks.add(output.toByteArray());
                output.truncate(0);
            }
        }
        return chunks;
    }

    private void sendOutput(Consumer<OutputBuffer> producer) throws SQLException {
        OutputBuffer output = new OutputBuffer();
        producer.accept(output);
        copy.writeToCopy(output.getBytes(), 0, output.getLength());
    }
}
