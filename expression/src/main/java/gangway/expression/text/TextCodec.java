package gangway.expression.text;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;

/** Parses and formats the non-null values of one type. Not thread-safe, and cheap to create. */
@SuppressWarnings("DoNotCallSuggester")
public abstract class TextCodec {
    TextCodec() {}

    public static TextCodec forType(DataType type, SessionValues session) {
        throw SqlException.createUnsupported("forType");
    }

    /** Returns the boxed value of {@code text}, rounded and checked against the type's modifiers. */
    public abstract Object parseValue(String text);

    /** Appends the value of the valid UTF-8 text from {@code start} up to {@code end} to {@code target}. */
    public abstract void parseInto(byte[] bytes, int start, int end, VectorBuilder target);

    public abstract String formatValue(Object value);

    /** Writes the UTF-8 text of a non-null row to {@code output}. */
    public abstract void formatRow(Vector vector, int rowIndex, OutputBuffer output);
}
