package gangway.formats;

import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import java.util.List;

/** Formats rows for {@code COPY TO}. Not thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class CopyWriter {
    public CopyWriter(List<CopyColumn> columns, CopyOptions options, SessionValues session) {}

    /** Writes what precedes the first row, which may be nothing. */
    public void writeHeader(OutputBuffer output) {
        throw SqlException.createUnsupported("COPY");
    }

    /** Writes one row with its terminator. */
    public void writeRow(Batch batch, int rowIndex, OutputBuffer output) {
        throw SqlException.createUnsupported("COPY");
    }

    /** Writes what follows the last row, which may be nothing. */
    public void writeTrailer(OutputBuffer output) {
        throw SqlException.createUnsupported("COPY");
    }
}
