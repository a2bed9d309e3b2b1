package gangway.expression.text;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;

/**
 * Parses and formats the non-null values of one type. Not thread-safe, and cheap to create.
 *
 * <p>The boxed methods define the behavior. A subclass overrides the byte methods to handle common forms without
 * allocation, and leaves every other form and every error to the boxed ones.
 */
public abstract class TextCodec {
    final DataType type;

    TextCodec(DataType type) {
        this.type = type;
    }

    public static TextCodec forType(DataType type, SessionValues session) {
        return switch (type.kind()) {
            case BOOLEAN -> new BooleanCodec();
            case SMALLINT, INTEGER, BIGINT, OID -> new IntegerCodec(type);
            case REAL, DOUBLE -> new FloatCodec(type, session.textStyle().extraFloatDigits());
            case NUMERIC -> new NumericCodec(type);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> new DateTimeCodec(type, session);
            case INTERVAL -> new IntervalCodec(session.textStyle().usesIsoIntervals());
            case ARRAY -> new ArrayCodec(type, forType(type.requireElementType(), session));
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR, VOID, UNKNOWN, UUID, BYTEA, JSON, JSONB ->
                new StringCodec(type);
        };
    }

    /** Returns the boxed value of {@code text}, rounded and checked against the type's modifiers. */
    public abstract Object parseValue(String text);

    /** Appends the value of the valid UTF-8 text from {@code start} up to {@code end} to {@code target}. */
    public void parseInto(byte[] bytes, int start, int end, VectorBuilder target) {
        target.appendValue(parseValue(Utf8Text.decodeValid(bytes, start, end)));
    }

    public abstract String formatValue(Object value);

    /** Writes the UTF-8 text of a non-null row to {@code output}. */
    public void formatRow(Vector vector, int rowIndex, OutputBuffer output) {
        output.writeUtf8(formatValue(requireNonNull(Values.getValue(type, vector, rowIndex))));
    }
}
