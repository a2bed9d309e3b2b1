package gangway.cli.load;

import com.google.common.math.LongMath;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.TextVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Intervals;
import gangway.formats.BinaryCodec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Maps one Parquet column to a SQL type, and converts its values. Nanoseconds are rounded down to microseconds. */
final class ParquetColumn {
    final String name;
    final DataType type;
    private final ColumnSchema schema;
    private final VectorBuilder builder;

    ParquetColumn(ColumnSchema schema) throws LoadException {
        this.schema = schema;
        name = SourceFile.normalizeName(schema.name());
        type = mapType(schema);
        builder = new VectorBuilder(type);
    }

    /** Returns the reader's current batch as a borrowed vector. {@code locator} describes a row index. */
    Vector convertBatch(ColumnReader reader, IntFunction<String> locator) throws LoadException {
        Vector identicalVector = wrapIdenticalValues(reader);
        if (identicalVector != null) {
            return identicalVector;
        }
        builder.clear();
        IntConsumer appender = createAppender(reader);
        var validity = reader.getLeafValidity();
        int rowCount = reader.getRecordCount();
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

    /** Returns a view of the reader's arrays, or null if the batch has NULLs or values that need a conversion. */
    private @Nullable Vector wrapIdenticalValues(ColumnReader reader) {
        if (reader.getLeafValidity().hasNulls()) {
            return null;
        }
        if (type.kind() == TypeKind.TEXT) {
            return new TextVector(reader.getBinaryValues(), reader.getBinaryOffsets(), null);
        }
        boolean isUnconvertedLong =
                type.kind() == TypeKind.BIGINT || schema.logicalType() instanceof LogicalType.DecimalType;
        return schema.type() == PhysicalType.INT64 && isUnconvertedLong
                ? new LongVector(reader.getLongs(), null)
                : null;
    }

    private IntConsumer createAppender(ColumnReader reader) {
        return switch (schema.type()) {
            case BOOLEAN -> {
                boolean[] values = reader.getBooleans();
                yield rowIndex -> builder.appendLong(values[rowIndex] ? 1 : 0);
            }
            case INT32 -> {
                int[] values = reader.getInts();
                boolean isUnsigned = type.kind() == TypeKind.BIGINT;
                yield rowIndex ->
                        appendInteger(isUnsigned ? Integer.toUnsignedLong(values[rowIndex]) : values[rowIndex]);
            }
            case INT64 -> {
                long[] values = reader.getLongs();
                yield rowIndex -> appendInteger(values[rowIndex]);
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
                byte[] bytes = reader.getBinaryValues();
                int[] offsets = reader.getBinaryOffsets();
                yield rowIndex -> appendBinary(bytes, offsets[rowIndex], offsets[rowIndex + 1]);
            }
        };
    }

    private void appendInteger(long value) {
        LogicalType logicalType = schema.logicalType();
        if (logicalType instanceof LogicalType.TimestampType timestamp) {
            builder.appendLong(DateTimes.checkTimestamp(convertToMicros(value, timestamp.unit())));
        } else if (logicalType instanceof LogicalType.TimeType time) {
            builder.appendLong(convertToMicros(value, time.unit()));
        } else if (value < 0 && logicalType instanceof LogicalType.IntType && type.kind() == TypeKind.NUMERIC) {
            builder.appendValue(new BigDecimal(Long.toUnsignedString(value)));
        } else {
            builder.appendLong(type.kind() == TypeKind.DATE ? DateTimes.checkDate(value) : value);
        }
    }

    private void appendBinary(byte[] bytes, int start, int end) {
        if (schema.type() == PhysicalType.INT96) { // The nanosecond of the day, then the Julian day.
            ByteBuffer fields = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
            builder.appendLong(DateTimes.createTimestamp(
                    fields.getInt(start + Long.BYTES) + DateTimes.MIN_DATE,
                    Math.floorDiv(fields.getLong(start), 1000)));
            return;
        }
        switch (type.kind()) {
            case NUMERIC ->
                builder.appendValue(new BigDecimal(new BigInteger(bytes, start, end - start), type.scale()));
            case UUID, BYTEA -> builder.appendValue(BinaryCodec.decodeValue(type, bytes, start, end));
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
