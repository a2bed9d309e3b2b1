package gangway.formats;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;
import gangway.expression.kernel.Casts;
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

    /** Like {@link #decodeValue}, without boxing the common types. {@code textCodec} is that of the target's type. */
    static void decodeInto(byte[] bytes, int start, int end, TextCodec textCodec, VectorBuilder target) {
        DataType type = target.getType();
        if (type.getRepresentation() == Representation.LONG && end - start == getWidth(type)) {
            target.appendLong(decodeLong(type, bytes, start));
        } else if (type.kind() == TypeKind.DOUBLE && end - start == Double.BYTES) {
            target.appendDouble(Double.longBitsToDouble(ByteWords.readBigEndian(bytes, start, Double.BYTES)));
        } else if (Casts.isString(type.kind())) {
            Utf8Text.validate(bytes, start, end);
            textCodec.parseInto(bytes, start, end, target);
        } else if (!type.hasFixedScale() || !BinaryNumerics.tryReadUnscaled(bytes, start, end, target)) {
            target.appendValue(decodeValue(type, bytes, start, end));
        }
    }

    public static void encodeRow(DataType type, Vector vector, int rowIndex, OutputBuffer output) {
        if (type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR) {
            TextRows.of(vector).writeRow(rowIndex, output);
        } else if (!(vector instanceof LongVector longs)) {
            encodeValue(type, requireNonNull(Values.getValue(type, vector, rowIndex)), output);
        } else if (type.hasFixedScale()) {
            BinaryNumerics.writeUnscaled(longs.values()[rowIndex], type.scale(), output);
        } else {
            encodeLong(type, longs.values()[rowIndex], output);
        }
    }

    /** Writes the length of {@code value}, which is -1 for NULL, and then the value. */
    private static void encodeWithLength(DataType type, @Nullable Object value, OutputBuffer output) {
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
            case SMALLINT, INTEGER, BIGINT, OID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
                decodeLong(type, readBytes(input, getWidth(type)), 0);
            case REAL -> (double) input.getFloat();
            case DOUBLE -> input.getDouble();
            case NUMERIC -> Numerics.applyModifiers(BinaryNumerics.readNumeric(input), type);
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

    /** Returns the byte count of a type that is represented as a long. */
    private static int getWidth(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Byte.BYTES;
            case SMALLINT -> Short.BYTES;
            case INTEGER, OID, DATE -> Integer.BYTES;
            default -> Long.BYTES;
        };
    }

    private static long decodeLong(DataType type, byte[] bytes, int start) {
        long value = ByteWords.readBigEndian(bytes, start, getWidth(type));
        return switch (type.kind()) {
            case BOOLEAN -> value == 0 ? 0 : 1;
            case OID -> Integer.toUnsignedLong((int) value);
            case DATE -> decodeDate((int) value);
            case TIME -> DateTimes.applyPrecision(checkTime(value), type);
            case TIMESTAMP, TIMESTAMPTZ ->
                DateTimes.isInfinite(value)
                        ? value
                        : DateTimes.applyPrecision(DateTimes.addMicros(EPOCH_TIMESTAMP, value), type);
            default -> value;
        };
    }

    private static void encodeLong(DataType type, long value, OutputBuffer output) {
        switch (type.kind()) {
            case BOOLEAN -> output.writeByte((int) value);
            case SMALLINT -> output.writeShort((int) value);
            case INTEGER, OID -> output.writeInt((int) value);
            case DATE -> output.writeInt(Ints.saturatedCast(subtractEpoch(value, EPOCH_DATE)));
            case TIMESTAMP, TIMESTAMPTZ -> output.writeLong(subtractEpoch(value, EPOCH_TIMESTAMP));
            default -> output.writeLong(value);
        }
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

    static long checkTime(long micros) {
        if (micros < 0 || micros > MICROS_PER_DAY) {
            throw ValueErrors.createDateTimeOverflow("time");
        }
        return micros;
    }

    private static void encodeValue(DataType type, Object value, OutputBuffer output) {
        switch (type.kind()) {
            case BOOLEAN -> output.writeByte((Boolean) value ? 1 : 0);
            case SMALLINT, INTEGER, BIGINT, OID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
                encodeLong(type, (Long) value, output);
            case REAL -> output.writeInt(Float.floatToIntBits(((Double) value).floatValue()));
            case DOUBLE -> output.writeLong(Double.doubleToLongBits((Double) value));
            case NUMERIC -> BinaryNumerics.writeNumeric(Numerics.applyModifiers((BigDecimal) value, type), output);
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
