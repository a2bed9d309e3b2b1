package gangway.formats;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.expression.SessionValues;
import gangway.expression.text.ByteaText;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import gangway.expression.text.TextRows;
import gangway.expression.text.Utf8Text;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Numerics;
import gangway.expression.value.ValueErrors;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's binary representation of non-null values, without the length prefix. */
public final class BinaryCodec {
    /** PostgreSQL counts days and microseconds from 2000-01-01. */
    private static final long EPOCH_DATE = 10_957;

    private static final long EPOCH_TIMESTAMP = EPOCH_DATE * MICROS_PER_DAY;

    private static final int JSONB_VERSION = 1;

    private BinaryCodec() {}

    /** Returns the boxed value of the bytes from {@code start} up to {@code end}, or throws 22P03. */
    public static Object decodeValue(DataType type, byte[] bytes, int start, int end) {
        return decodeExactly(type, ByteBuffer.wrap(bytes, start, end - start));
    }

    public static void encodeRow(DataType type, Vector vector, int rowIndex, OutputBuffer output) {
        if (type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR) {
            TextRows.of(vector).writeRow(rowIndex, output);
        } else {
            encodeValue(type, requireNonNull(Values.getValue(type, vector, rowIndex)), output);
        }
    }

    /** Writes the length of {@code value}, which is -1 for NULL, and then the value. */
    static void encodeWithLength(DataType type, @Nullable Object value, OutputBuffer output) {
        output.writeInt(-1);
        if (value != null) {
            int start = output.getLength();
            encodeValue(type, value, output);
            output.setInt(start - Integer.BYTES, output.getLength() - start);
        }
    }

    static SqlException createFormatError(DataType type) {
        return new SqlException(
                SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type);
    }

    private static Object decodeExactly(DataType type, ByteBuffer input) {
        try {
            Object value = readValue(type, input);
            if (input.hasRemaining()) {
                throw createFormatError(type);
            }
            return value;
        } catch (BufferUnderflowException _) {
            throw createFormatError(type);
        }
    }

    private static Object readValue(DataType type, ByteBuffer input) {
        return switch (type.kind()) {
            case BOOLEAN -> input.get() != 0;
            case SMALLINT -> (long) input.getShort();
            case INTEGER -> (long) input.getInt();
            case BIGINT -> input.getLong();
            case OID -> Integer.toUnsignedLong(input.getInt());
            case REAL -> (double) input.getFloat();
            case DOUBLE -> input.getDouble();
            case NUMERIC -> Numerics.applyModifiers(BinaryNumerics.readNumeric(input), type);
            case DATE -> decodeDate(input.getInt());
            case TIME -> DateTimes.applyPrecision(checkTime(input.getLong()), type);
            case TIMESTAMP, TIMESTAMPTZ -> {
                long micros = input.getLong();
                yield DateTimes.isInfinite(micros)
                        ? micros
                        : DateTimes.applyPrecision(DateTimes.addMicros(EPOCH_TIMESTAMP, micros), type);
            }
            case INTERVAL -> {
                long micros = input.getLong();
                int days = input.getInt();
                yield new Interval(input.getInt(), days, micros);
            }
            case UUID -> parseText(type, HexFormat.of().formatHex(readBytes(input, 16)));
            case BYTEA -> ByteaText.formatBytes(readBytes(input, input.remaining()));
            case ARRAY -> readArray(type, input);
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR, JSON, JSONB, VOID, UNKNOWN -> {
                if (type.kind() == TypeKind.JSONB && input.get() != JSONB_VERSION) {
                    throw createFormatError(type);
                }
                byte[] bytes = readBytes(input, input.remaining());
                yield parseText(type, Utf8Text.decode(bytes, 0, bytes.length));
            }
        };
    }

    private static List<@Nullable Object> readArray(DataType type, ByteBuffer input) {
        DataType elementType = type.requireElementType();
        int dimensionCount = input.getInt();
        int flags = input.getInt();
        if (input.getInt() != elementType.getOid() || dimensionCount < 0 || (flags & ~1) != 0) {
            throw createFormatError(type);
        }
        List<@Nullable Object> elements = new ArrayList<>();
        if (dimensionCount == 0) {
            return elements;
        }
        int elementCount = input.getInt();
        if (dimensionCount > 1 || input.getInt() != 1) {
            throw SqlException.createUnsupported("an array with several dimensions or explicit bounds");
        }
        while (elements.size() != elementCount) {
            int length = input.getInt();
            elements.add(length == -1 ? null : decodeExactly(elementType, ByteBuffer.wrap(readBytes(input, length))));
        }
        return elements;
    }

    private static byte[] readBytes(ByteBuffer input, int length) {
        if (length < 0 || length > input.remaining()) {
            throw new BufferUnderflowException();
        }
        byte[] bytes = new byte[length];
        input.get(bytes);
        return bytes;
    }

    private static Object parseText(DataType type, String text) {
        return TextCodec.forType(type, SessionValues.DEFAULT).parseValue(text);
    }

    private static long decodeDate(int days) {
        return switch (days) {
            case Integer.MAX_VALUE -> DateTimes.INFINITY;
            case Integer.MIN_VALUE -> DateTimes.NEGATIVE_INFINITY;
            default -> DateTimes.checkDate(days + EPOCH_DATE);
        };
    }

    private static long subtractEpoch(long value, long epoch) {
        return DateTimes.isInfinite(value) ? value : value - epoch;
    }

    private static long checkTime(long micros) {
        if (micros < 0 || micros > MICROS_PER_DAY) {
            throw ValueErrors.createDateTimeOverflow("time");
        }
        return micros;
    }

    private static void encodeValue(DataType type, Object value, OutputBuffer output) {
        switch (type.kind()) {
            case BOOLEAN -> output.writeByte((Boolean) value ? 1 : 0);
            case SMALLINT -> output.writeShort(((Long) value).intValue());
            case INTEGER, OID -> output.writeInt(((Long) value).intValue());
            case BIGINT, TIME -> output.writeLong((Long) value);
            case REAL -> output.writeInt(Float.floatToIntBits(((Double) value).floatValue()));
            case DOUBLE -> output.writeLong(Double.doubleToLongBits((Double) value));
            case NUMERIC -> BinaryNumerics.writeNumeric(Numerics.applyModifiers((BigDecimal) value, type), output);
            case DATE -> output.writeInt(Ints.saturatedCast(subtractEpoch((Long) value, EPOCH_DATE)));
            case TIMESTAMP, TIMESTAMPTZ -> output.writeLong(subtractEpoch((Long) value, EPOCH_TIMESTAMP));
            case INTERVAL -> {
                Interval interval = (Interval) value;
                output.writeLong(interval.micros());
                output.writeInt(interval.days());
                output.writeInt(interval.months());
            }
            case UUID -> output.writeBytes(HexFormat.of().parseHex(((String) value).replace("-", "")));
            case BYTEA -> output.writeBytes(ByteaText.parseBytes((String) value));
            case JSONB -> {
                output.writeByte(JSONB_VERSION);
                output.writeUtf8((String) value);
            }
            case ARRAY -> encodeArray(type.requireElementType(), (List<?>) value, output);
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR, JSON, VOID, UNKNOWN ->
                output.writeUtf8(TextCodec.forType(type, SessionValues.DEFAULT).formatValue(value));
        }
    }

    private static void encodeArray(DataType elementType, List<?> elements, OutputBuffer output) {
        output.writeInt(elements.isEmpty() ? 0 : 1);
        output.writeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0);
        output.writeInt(elementType.getOid());
        if (!elements.isEmpty()) {
            output.writeInt(elements.size());
            output.writeInt(1);
        }
        for (Object element : elements) {
            encodeWithLength(elementType, element, output);
        }
    }
}
