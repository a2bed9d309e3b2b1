package gangway.formats;

import gangway.columnar.Batch;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.TypeKind;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.text.TextCodec;
import gangway.expression.text.Utf8Text;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Integers;
import gangway.expression.value.Numerics;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** One column of a page that a {@link ColumnarWriter} wrote. It comes from a client, so every value is validated. */
final class ColumnarField {
    private final byte[] bytes;
    private final int end;
    private final TextCodec codec;
    private final VectorBuilder target;
    private final DataType type;
    private final int rowCount;
    private final boolean isText;
    private final int nullsStart;
    private final int valuesStart;

    /** Reads the field from {@code start} up to {@code end}. {@code codec} is that of the target's type. */
    ColumnarField(byte[] bytes, int start, int end, TextCodec codec, VectorBuilder target) {
        this.bytes = bytes;
        this.end = end;
        this.codec = codec;
        this.target = target;
        type = target.getType();
        rowCount = readInt(start);
        int typeOid = readInt(start + Integer.BYTES);
        int scale = readInt(start + 2 * Integer.BYTES);
        isText = typeOid == ColumnarWriter.TEXT_OID;
        nullsStart = start + ColumnarWriter.COLUMN_HEADER_LENGTH;
        valuesStart = nullsStart + rowCount;
        boolean isNumberType = type.hasFixedScale()
                || type.getRepresentation() == Representation.LONG
                || type.getRepresentation() == Representation.DOUBLE;
        if (rowCount < 1
                || rowCount > Batch.MAX_ROW_COUNT
                || end - valuesStart < rowCount * (isText ? Integer.BYTES : Long.BYTES)
                || !(isText || (isNumberType && typeOid == type.getOid() && scale == type.scale()))) {
            throw BinaryCodec.createFormatError(type);
        }
    }

    int getRowCount() {
        return rowCount;
    }

    boolean isNull(int rowIndex) {
        return bytes[nullsStart + rowIndex] != 0;
    }

    /** Appends all rows at once and returns true, if the column needs no conversion and all its values are plainly valid. */
    boolean tryAppendAll(boolean isNullable) {
        boolean[] nulls = new boolean[rowCount];
        boolean hasNulls = false;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            nulls[rowIndex] = isNull(rowIndex);
            hasNulls |= nulls[rowIndex];
        }
        Vector values = isText ? readAsciiTexts() : readPlainNumbers();
        if (values == null || (hasNulls && !isNullable)) {
            return false;
        }
        target.appendRange(values.withNulls(hasNulls ? nulls : null), 0, rowCount);
        return true;
    }

    private @Nullable Vector readAsciiTexts() {
        if (type.kind() != TypeKind.TEXT && type.kind() != TypeKind.VARCHAR) {
            return null;
        }
        int maxLength = type.precision() == DataType.UNSPECIFIED ? Integer.MAX_VALUE : type.precision();
        int[] offsets = new int[rowCount + 1];
        offsets[0] = valuesStart + rowCount * Integer.BYTES;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long offset = (long) offsets[0] + readInt(valuesStart + rowIndex * Integer.BYTES);
            if (offset < offsets[rowIndex] || offset > end || offset - offsets[rowIndex] > maxLength) {
                return null;
            }
            offsets[rowIndex + 1] = (int) offset;
        }
        int signs = 0;
        for (int offset = offsets[0]; offset < offsets[rowCount]; offset++) {
            signs |= bytes[offset] - 1;
        }
        return signs < 0 ? null : new TextVector(bytes, offsets, null);
    }

    private @Nullable Vector readPlainNumbers() {
        long maxMagnitude = switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT -> Integers.getMaxValue(type.kind());
            case NUMERIC -> Numerics.getMaxUnscaledValue(type);
            case DATE -> -DateTimes.MIN_DATE;
            case TIMESTAMP, TIMESTAMPTZ ->
                type.precision() == DataType.UNSPECIFIED ? -DateTimes.MIN_DATE * DateTimes.MICROS_PER_DAY : 0;
            default -> 0;
        };
        if (maxMagnitude == 0) {
            return null;
        }
        long[] values = new long[rowCount];
        ByteBuffer.wrap(bytes, valuesStart, rowCount * Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(values);
        for (long value : values) {
            if (value > maxMagnitude || value < -maxMagnitude) {
                return null;
            }
        }
        return new LongVector(values, null);
    }

    /** Appends a non-null row to the target. */
    void appendValue(int rowIndex) {
        if (isText) {
            appendText(rowIndex);
        } else {
            appendNumber(ByteWords.readWord(bytes, valuesStart + rowIndex * Long.BYTES));
        }
    }

    private void appendText(int rowIndex) {
        int textStart = valuesStart + rowCount * Integer.BYTES;
        int startOffset = rowIndex == 0 ? 0 : readInt(valuesStart + (rowIndex - 1) * Integer.BYTES);
        int endOffset = readInt(valuesStart + rowIndex * Integer.BYTES);
        if (startOffset < 0 || startOffset > endOffset || endOffset > end - textStart) {
            throw BinaryCodec.createFormatError(type);
        }
        Utf8Text.validate(bytes, textStart + startOffset, textStart + endOffset);
        codec.parseInto(bytes, textStart + startOffset, textStart + endOffset, target);
    }

    private void appendNumber(long value) {
        switch (type.kind()) {
            case DOUBLE -> target.appendDouble(Double.longBitsToDouble(value));
            case REAL -> target.appendDouble((float) Double.longBitsToDouble(value));
            case BOOLEAN -> target.appendLong(value == 0 ? 0 : 1);
            case DATE -> target.appendLong(DateTimes.isInfinite(value) ? value : DateTimes.checkDate(value));
            case TIME -> target.appendLong(DateTimes.applyPrecision(BinaryCodec.checkTime(value), type));
            case TIMESTAMP, TIMESTAMPTZ ->
                target.appendLong(
                        DateTimes.isInfinite(value)
                                ? value
                                : DateTimes.applyPrecision(DateTimes.checkTimestamp(value), type));
            case NUMERIC ->
                appendInRange(value, -Numerics.getMaxUnscaledValue(type), Numerics.getMaxUnscaledValue(type));
            default -> appendInRange(value, Integers.getMinValue(type.kind()), Integers.getMaxValue(type.kind()));
        }
    }

    /** Leaves a value outside the range to the codec, which reports it. */
    private void appendInRange(long value, long minValue, long maxValue) {
        if (value >= minValue && value <= maxValue) {
            target.appendLong(value);
        } else {
            target.appendValue(codec.parseValue(
                    BigDecimal.valueOf(value, Math.max(type.scale(), 0)).toPlainString()));
        }
    }

    private int readInt(int offset) {
        return (int) ByteWords.readWord(bytes, offset);
    }
}
