package gangway.formats.file;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;
import static java.util.Objects.requireNonNull;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import gangway.expression.value.DateTimes;
import gangway.formats.BinaryCodec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maps one SQL column to Parquet, and converts its values. A type that Parquet or its common readers cannot hold exactly is written
 * as text: an interval, and a numeric without a fixed scale or with more than 38 digits.
 */
final class ExportedColumn {
    private static final int MAX_LONG_PRECISION = 18;
    private static final int MAX_DECIMAL_PRECISION = 38;
    private static final int FIXED_BYTES = 16;

    private final int index;
    private final String name;
    private final DataType type;

    /** The element type of an array, and otherwise {@link #type}. */
    private final DataType leafType;

    private final @Nullable LogicalType logicalType;
    private final PhysicalType physicalType;

    ExportedColumn(int index, String name, DataType type) {
        this.index = index;
        this.name = name;
        this.type = type;
        leafType = Objects.requireNonNullElse(type.elementType(), type);
        logicalType = chooseLogicalType(leafType);
        physicalType = switch (leafType.kind()) {
            case BOOLEAN -> PhysicalType.BOOLEAN;
            case SMALLINT, INTEGER, DATE -> PhysicalType.INT32;
            case BIGINT, OID, TIME, TIMESTAMP, TIMESTAMPTZ -> PhysicalType.INT64;
            case REAL -> PhysicalType.FLOAT;
            case DOUBLE -> PhysicalType.DOUBLE;
            case UUID -> PhysicalType.FIXED_LEN_BYTE_ARRAY;
            default ->
                !(logicalType instanceof LogicalType.DecimalType decimal)
                        ? PhysicalType.BYTE_ARRAY
                        : decimal.precision() <= MAX_LONG_PRECISION
                                ? PhysicalType.INT64
                                : PhysicalType.FIXED_LEN_BYTE_ARRAY;
        };
    }

    private static @Nullable LogicalType chooseLogicalType(DataType type) {
        // A sum has a scale and no precision.
        int precision = type.precision() == DataType.UNSPECIFIED ? MAX_DECIMAL_PRECISION : type.precision();
        return switch (type.kind()) {
            case BOOLEAN, INTEGER, BIGINT, OID, REAL, DOUBLE, BYTEA -> null;
            case SMALLINT -> LogicalType.intType(Short.SIZE, true);
            case DATE -> LogicalType.date();
            case TIME -> LogicalType.time(false, LogicalType.TimeUnit.MICROS);
            case TIMESTAMP, TIMESTAMPTZ ->
                LogicalType.timestamp(type.kind() == TypeKind.TIMESTAMPTZ, LogicalType.TimeUnit.MICROS);
            case UUID -> LogicalType.uuid();
            case JSON, JSONB -> LogicalType.json();
            case NUMERIC ->
                type.hasFixedScale() && Math.max(precision, type.scale()) <= MAX_DECIMAL_PRECISION
                        ? LogicalType.decimal(Math.max(precision, type.scale()), type.scale())
                        : LogicalType.string();
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR, INTERVAL, VOID, UNKNOWN, ARRAY -> LogicalType.string();
        };
    }

    void declareColumn(FileSchema.Builder schema) {
        if (type.kind() == TypeKind.ARRAY) {
            schema.list(name, OPTIONAL, element -> {
                if (logicalType == null) {
                    element.primitive(physicalType, OPTIONAL);
                } else {
                    element.primitive(logicalType, OPTIONAL, this::declareStorage);
                }
            });
        } else if (logicalType == null) {
            schema.primitive(name, physicalType, OPTIONAL);
        } else {
            schema.primitive(name, logicalType, OPTIONAL, this::declareStorage);
        }
    }

    private void declareStorage(FileSchema.AnnotatedPrimitiveBuilder column) {
        column.physicalType(physicalType);
        if (physicalType == PhysicalType.FIXED_LEN_BYTE_ARRAY) {
            column.typeLength(FIXED_BYTES);
        }
    }

    void fillBatch(Vector vector, int rowCount, ColumnBatch target) {
        if (type.kind() != TypeKind.ARRAY) {
            fillLeaves(vector, rowCount, target);
            return;
        }
        VectorBuilder elements = new VectorBuilder(leafType);
        int[] offsets = new int[rowCount + 1];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            List<?> list = Values.getValue(type, vector, rowIndex) instanceof List<?> values ? values : List.of();
            list.forEach(elements::appendValue);
            offsets[rowIndex + 1] = offsets[rowIndex] + list.size();
        }
        target.list(name, offsets, getValidity(vector, rowCount));
        fillLeaves(elements.build(), offsets[rowCount], target);
    }

    private static Validity getValidity(Vector vector, int count) {
        return vector.nulls() == null ? Validity.NO_NULLS : Validity.ofNulls(Arrays.copyOf(vector.nulls(), count));
    }

    private void fillLeaves(Vector vector, int count, ColumnBatch target) {
        Validity validity = getValidity(vector, count);
        switch (physicalType) {
            case BOOLEAN -> {
                boolean[] values = new boolean[count];
                for (int row = 0; row < count; row++) {
                    values[row] = !vector.isNull(row) && getLong(vector, row) != 0;
                }
                target.booleans(index, values, validity);
            }
            case INT32 -> {
                int[] values = new int[count];
                Arrays.setAll(values, row -> vector.isNull(row) ? 0 : Math.toIntExact(getLong(vector, row)));
                target.ints(index, values, validity);
            }
            case INT64 -> {
                long[] values = new long[count];
                Arrays.setAll(values, row -> vector.isNull(row) ? 0 : getLong(vector, row));
                target.longs(index, values, validity);
            }
            case FLOAT -> {
                float[] values = new float[count];
                for (int row = 0; row < count; row++) {
                    values[row] = (float) ((DoubleVector) vector).values()[row];
                }
                target.floats(index, values, validity);
            }
            case DOUBLE -> target.doubles(index, Arrays.copyOf(((DoubleVector) vector).values(), count), validity);
            case FIXED_LEN_BYTE_ARRAY -> target.fixed(index, encodeValues(vector, count), validity);
            default -> target.bytes(index, encodeValues(vector, count), validity);
        }
    }

    /** An infinite date or timestamp becomes the greatest integer or its negation, as in DuckDB. */
    private long getLong(Vector vector, int row) {
        if (!(vector instanceof LongVector longs)) {
            return getUnscaledValue(vector, row).longValueExact();
        }
        long value = longs.values()[row];
        if (leafType.kind() == TypeKind.TIME && value == DateTimes.MICROS_PER_DAY) {
            throw new SqlException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "column \"%s\" has the time 24:00:00, which Parquet cannot hold".formatted(name),
                    "Cast the column to text.");
        }
        if (leafType.kind().hasDate() && DateTimes.isInfinite(value)) {
            return Long.signum(value) * (leafType.kind() == TypeKind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE);
        }
        return value;
    }

    private BigInteger getUnscaledValue(Vector vector, int row) {
        BigDecimal value =
                ((BigDecimal) requireNonNull(Values.getValue(leafType, vector, row))).setScale(leafType.scale());
        if (value.precision() > MAX_DECIMAL_PRECISION) {
            throw new SqlException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "column \"%s\" has a value of %s digits, but a Parquet decimal has at most %s"
                            .formatted(name, value.precision(), MAX_DECIMAL_PRECISION),
                    "Cast the column to text.");
        }
        return value.unscaledValue();
    }

    private byte[][] encodeValues(Vector vector, int count) {
        TextCodec codec = TextCodec.forType(leafType, SessionValues.DEFAULT);
        OutputBuffer buffer = new OutputBuffer();
        byte[][] values = new byte[count][];
        for (int row = 0; row < count; row++) {
            if (vector.isNull(row)) {
                continue;
            }
            buffer.truncate(0);
            if (logicalType instanceof LogicalType.DecimalType) {
                BigInteger unscaled = getUnscaledValue(vector, row);
                buffer.writeLong(unscaled.shiftRight(Long.SIZE).longValue());
                buffer.writeLong(unscaled.longValue());
            } else if (leafType.kind() == TypeKind.UUID || leafType.kind() == TypeKind.BYTEA) {
                BinaryCodec.encodeRow(leafType, vector, row, buffer);
            } else {
                codec.formatRow(vector, row, buffer);
            }
            values[row] = buffer.toByteArray();
        }
        return values;
    }
}
