package gangway.formats;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.Vector;
import gangway.expression.text.OutputBuffer;

/** PostgreSQL's binary representation of non-null values, without the length prefix. */
@SuppressWarnings("DoNotCallSuggester")
public final class BinaryCodec {
    private BinaryCodec() {}

    /** Returns the boxed value of the bytes from {@code start} up to {@code end}, or throws 22P03. */
    public static Object decodeValue(DataType type, byte[] bytes, int start, int end) {
        throw SqlException.createUnsupported("binary format");
    }

    public static void encodeRow(DataType type, Vector vector, int rowIndex, OutputBuffer output) {
        throw SqlException.createUnsupported("binary format");
    }
}
