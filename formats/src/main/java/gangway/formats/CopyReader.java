package gangway.formats;

import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.expression.SessionValues;
import java.util.List;
import java.util.function.Consumer;

/** Parses a {@code COPY FROM} stream into batches, in input order. Errors name the line and column. Not thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class CopyReader {
    /** Creates a reader that passes borrowed batches of at most {@link Batch#MAX_ROW_COUNT} rows to {@code consumer}. */
    public CopyReader(
            String tableName,
            List<CopyColumn> columns,
            CopyOptions options,
            SessionValues session,
            Consumer<Batch> consumer) {}

    /** Consumes the next chunk, which may end anywhere. */
    public void readChunk(byte[] bytes, int offset, int length) {
        throw SqlException.createUnsupported("COPY");
    }

    /** Ends the input, emits the last batch, and returns the total row count. */
    public long finish() {
        throw SqlException.createUnsupported("COPY");
    }
}
