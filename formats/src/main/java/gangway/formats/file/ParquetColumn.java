package gangway.formats.file;

import com.google.common.math.LongMath;
import com.google.common.primitives.Shorts;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Intervals;
import gangway.expression.value.ValueErrors;
import gangway.formats.BinaryCodec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Maps one Parquet column to a SQL type, and converts its values. Nanoseconds are rounded down to microseconds. */
final class ParquetColumn {
    /** NumPy's missing timestamp. In nanoseconds, it is also an instant of the year 1677. */
    private static final long NOT_A_TIME = Long.MIN_VALUE;

    private static final long NANOS_PER_DAY = TimeUnit.DAYS.toNanos(1);

    final String name;
    final DataType type;
    private final ColumnSchema schema;
    /** The element type of a list, and otherwise {@link #type}. */
    final DataType leafType;
    /** Null unless the values are durations. */
    private final @Nullable TimeUnit durationUnit;

    private final WriterCalendar calendar;
    private final LoadContext context;
    /** The text of {@code --null}, if any. */
    private final byte @Nullable [] nullText;

    ParquetColumn(ColumnSchema schema, @Nullable TimeUnit durationUnit, WriterCalendar calendar, LoadContext context)
            throws LoadException {
        this.calendar = calendar;
        this.context = context;
        nullText = context.options.nullText() == null
                ? null
                : context.options.nullText().getBytes(StandardCharsets.UTF_8);
        this.schema = schema;
        this.durationUnit = schema.type() == PhysicalType.INT64 ? durationUnit : null;
        name = schema.fieldPath().topLevelName();
        leafType = this.durationUnit == null ? mapType(schema) : DataType.INTERVAL;
        type = schema.maxRepetitionLevel() == 0
                ? leafType
                : DataType.ofArray(leafType.equals(DataType.UNKNOWN) ? DataType.TEXT : leafType);
    }

    /** Returns the column's index among the leaves of its file. */
    int getIndex() {
        return schema.columnIndex();
    }

    void reserveBytes(long byteCount) {
        context.reserveValues(byteCount);
    }

    /** INT96 does not say whether it has a zone. Writers store an instant in UTC, so {@code --time-zone} does not apply. */
    DataType getTypeFor(DataType targetType) {
        boolean isInstant = schema.type() == PhysicalType.INT96
                && Objects.requireNonNullElse(targetType.elementType(), targetType)
                                .kind()
                        == TypeKind.TIMESTAMPTZ;
        if (!isInstant) {
            return type;
        }
        return type.equals(leafType) ? DataType.TIMESTAMPTZ : DataType.ofArray(DataType.TIMESTAMPTZ);
    }

    /** Returns the reader's current batch. {@code locator} describes a row index. */
    Vector convertBatch(ColumnReader reader, IntFunction<String> locator) throws LoadException {
        if (type.equals(leafType)) {
            return convertLeaves(reader, locator);
        }
        int[] offsets = reader.getLayerOffsets(0);
        reserveBytes((long) Long.BYTES * reader.getValueCount());
        Vector elements = convertLeaves(
                reader,
                index -> locator.apply((int) Arrays.stream(offsets)
                        .skip(1)
                        .takeWhile(end -> end <= index)
                        .count()));
        VectorBuilder lists = new VectorBuilder(type);
        for (int rowIndex = 0; rowIndex < reader.getRecordCount(); rowIndex++) {
            List<@Nullable Object> list = new ArrayList<>();
            for (int index = offsets[rowIndex]; index < offsets[rowIndex + 1]; index++) {
                list.add(Values.getValue(leafType, elements, index));
            }
            lists.appendValue(reader.getLayerValidity(0).isNull(rowIndex) ? null : list);
        }
        return lists.build();
    }

    /** Returns the values of the reader's current batch without their lists and structs. {@code locator} describes a value's index. */
    Vector convertLeaves(ColumnReader reader, IntFunction<String> locator) throws LoadException {
        Vector identicalVector = wrapIdenticalValues(reader);
        if (identicalVector != null) {
            return identicalVector;
        }
        VectorBuilder builder = new VectorBuilder(leafType);
        IntConsumer appender = createAppender(reader, builder);
        var validity = reader.getLeafValidity();
        int rowCount = reader.getValueCount();
        builder.reserveRows(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            try {
                if (validity.isNull(rowIndex)) {
                    builder.appendNull();
                } else {
                    appender.accept(rowIndex);
                }
            } catch (SqlException exception) {
                throw new LoadException(
                        "%s, column \"%s\": %s".formatted(locator.apply(rowIndex), name, exception.getMessage()),
                        exception);
            }
        }
        return builder.build();
    }

    private static DataType mapType(ColumnSchema schema) throws LoadException {
        return switch (schema.logicalType()) {
            case null ->
                switch (schema.type()) {
                    case BOOLEAN -> DataType.BOOLEAN;
                    case INT32 -> DataType.INTEGER;
                    case INT64 -> DataType.BIGINT;
                    case INT96 -> DataType.TIMESTAMP;
                    case FLOAT -> DataType.REAL;
                    case DOUBLE -> DataType.DOUBLE;
                    case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> DataType.of(TypeKind.BYTEA);
                };
            case LogicalType.IntType(int bitWidth, boolean isSigned) ->
                switch (isSigned ? bitWidth : bitWidth * 2) {
                    case 8, 16 -> DataType.SMALLINT;
                    case 32 -> DataType.INTEGER;
                    case 64 -> DataType.BIGINT;
                    default -> DataType.ofNumeric(20, 0);
                };
            case LogicalType.DecimalType decimal -> DataType.ofNumeric(decimal.precision(), decimal.scale());
            case LogicalType.StringType _, LogicalType.EnumType _ -> DataType.TEXT;
            case LogicalType.JsonType _ -> DataType.of(TypeKind.JSON);
            case LogicalType.Float16Type _ -> DataType.REAL;
            case LogicalType.BsonType _, LogicalType.GeometryType _, LogicalType.GeographyType _ ->
                DataType.of(TypeKind.BYTEA);
            case LogicalType.UuidType _ -> DataType.UUID;
            case LogicalType.DateType _ -> DataType.DATE;
            case LogicalType.TimeType _ -> DataType.TIME;
            case LogicalType.TimestampType timestamp ->
                timestamp.isAdjustedToUTC() ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
            case LogicalType.IntervalType _ -> DataType.INTERVAL;
            case LogicalType.NullType _ -> DataType.UNKNOWN;
            default ->
                throw new LoadException(
                        "type %s of column \"%s\" is not supported".formatted(schema.logicalType(), schema.name()));
        };
    }

    /** Returns the reader's integers, or null if the batch has NULLs or values that need a conversion. */
    private @Nullable Vector wrapIdenticalValues(ColumnReader reader) {
        if (reader.getLeafValidity().hasNulls()) {
            return null;
        }
        boolean isUnconvertedLong =
                leafType.kind() == TypeKind.BIGINT || schema.logicalType() instanceof LogicalType.DecimalType;
        if (schema.type() == PhysicalType.INT32
                && (leafType.kind() == TypeKind.INTEGER || leafType.kind() == TypeKind.NUMERIC)) {
            int[] values = reader.getInts();
            long[] widened = new long[reader.getValueCount()];
            for (int index = 0; index < widened.length; index++) {
                widened[index] = values[index];
            }
            return new LongVector(widened, null);
        }
        return schema.type() == PhysicalType.INT64 && isUnconvertedLong
                ? new LongVector(reader.getLongs(), null)
                : null;
    }

    private IntConsumer createAppender(ColumnReader reader, VectorBuilder builder) {
        return switch (schema.type()) {
            case BOOLEAN -> {
                boolean[] values = reader.getBooleans();
                yield rowIndex -> builder.appendLong(values[rowIndex] ? 1 : 0);
            }
            case INT32 -> {
                int[] values = reader.getInts();
                boolean isUnsigned = leafType.kind() == TypeKind.BIGINT;
                yield rowIndex -> appendInteger(
                        isUnsigned ? Integer.toUnsignedLong(values[rowIndex]) : values[rowIndex], builder);
            }
            case INT64 -> {
                long[] values = reader.getLongs();
                yield rowIndex -> appendInteger(values[rowIndex], builder);
            }
            case FLOAT -> {
                float[] values = reader.getFloats();
                yield rowIndex -> builder.appendDouble(values[rowIndex]);
            }
            case DOUBLE -> {
                double[] values = reader.getDoubles();
                yield rowIndex -> builder.appendDouble(values[rowIndex]);
            }
            case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
                BinaryValues values = reader.getBinaryValues();
                reserveBytes(BoundedColumnReaders.measureBinaryValues(reader).getSum());
                yield rowIndex ->
                        appendBinary(values.buffer(rowIndex), values.start(rowIndex), values.end(rowIndex), builder);
            }
        };
    }

    private void appendInteger(long value, VectorBuilder builder) {
        LogicalType logicalType = schema.logicalType();
        if (durationUnit != null) {
            long micros = durationUnit.toMicros(value);
            if (micros == Long.MAX_VALUE || micros == Long.MIN_VALUE) {
                throw ValueErrors.createDateTimeOverflow("interval");
            }
            builder.appendValue(Intervals.create(0, 0, micros));
        } else if (isInfinity(value)) {
            builder.appendLong(value < 0 ? DateTimes.NEGATIVE_INFINITY : DateTimes.INFINITY);
        } else if (logicalType instanceof LogicalType.TimestampType timestamp) {
            if (value == NOT_A_TIME) {
                throw createNotATimeError();
            }
            builder.appendLong(
                    calendar.rebaseTimestamp(DateTimes.checkTimestamp(convertToMicros(value, timestamp.unit()))));
        } else if (logicalType instanceof LogicalType.TimeType time) {
            builder.appendLong(convertToMicros(value, time.unit()));
        } else if (value < 0 && logicalType instanceof LogicalType.IntType && leafType.kind() == TypeKind.NUMERIC) {
            builder.appendValue(new BigDecimal(Long.toUnsignedString(value)));
        } else {
            builder.appendLong(
                    leafType.kind() == TypeKind.DATE ? DateTimes.checkDate(calendar.rebaseDate(value)) : value);
        }
    }

    private static SqlException createNotATimeError() {
        return ValueErrors.createInvalidParameter(
                "NaT is stored as a timestamp instead of NULL; write the file with has_nulls=True");
    }

    /** DuckDB writes an infinite date or timestamp as the greatest integer or its negation. */
    private boolean isInfinity(long value) {
        return schema.logicalType() instanceof LogicalType.TimestampType
                ? Math.abs(value) == Long.MAX_VALUE
                : leafType.kind() == TypeKind.DATE && Math.abs(value) == Integer.MAX_VALUE;
    }

    private void appendBinary(byte[] bytes, int start, int end, VectorBuilder builder) {
        if (schema.type() == PhysicalType.INT96) { // The nanosecond of the day, then the Julian day.
            ByteBuffer fields = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
            long date = fields.getInt(start + Long.BYTES) + DateTimes.MIN_DATE;
            if (date == Math.floorDiv(NOT_A_TIME, NANOS_PER_DAY)
                    && fields.getLong(start) == Math.floorMod(NOT_A_TIME, NANOS_PER_DAY)) {
                throw createNotATimeError();
            }
            long timeMicros = Math.floorDiv(fields.getLong(start), 1000);
            // Spark's microseconds since Julian day 0 overflow after the year 287000. The same overflow reverses that.
            builder.appendLong(calendar.rebaseTimestamp(
                    date < DateTimes.MIN_DATE
                            ? DateTimes.checkTimestamp(date * DateTimes.MICROS_PER_DAY + timeMicros)
                            : DateTimes.createTimestamp(date, timeMicros)));
            return;
        }
        if (nullText != null
                && leafType.kind() == TypeKind.TEXT
                && Arrays.equals(bytes, start, end, nullText, 0, nullText.length)) {
            builder.appendNull();
            return;
        }
        switch (leafType.kind()) {
            case NUMERIC ->
                builder.appendValue(new BigDecimal(new BigInteger(bytes, start, end - start), leafType.scale()));
            case UUID, BYTEA -> builder.appendValue(BinaryCodec.decodeValue(leafType, bytes, start, end));
            case REAL -> builder.appendDouble(Float.float16ToFloat(Shorts.fromBytes(bytes[start + 1], bytes[start])));
            case TIMESTAMP, TIMESTAMPTZ ->
                throw ValueErrors.createInvalidParameter("a timestamp of 12 bytes is not supported; write it as INT64");
            case INTERVAL -> {
                ByteBuffer fields = ByteBuffer.wrap(bytes, start, end - start).order(ByteOrder.LITTLE_ENDIAN);
                builder.appendValue(Intervals.create(
                        Integer.toUnsignedLong(fields.getInt()),
                        Integer.toUnsignedLong(fields.getInt()),
                        Integer.toUnsignedLong(fields.getInt()) * 1000));
            }
            default -> builder.appendText(bytes, start, end - start);
        }
    }

    private static long convertToMicros(long value, LogicalType.TimeUnit unit) {
        return switch (unit) {
            case MILLIS -> LongMath.saturatedMultiply(value, 1000);
            case MICROS -> value;
            case NANOS -> Math.floorDiv(value, 1000);
        };
    }
}
