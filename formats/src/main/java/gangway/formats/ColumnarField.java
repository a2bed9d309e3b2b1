package gangway.formats;

import gangway.columnar.Batch;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.VectorBuilder;
import gangway.expression.text.TextCodec;
import gangway.expression.text.Utf8Text;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Integers;
import gangway.expression.value.Numerics;
import java.math.BigDecimal;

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
