package gangway.cli.load;

import com.google.common.base.CharMatcher;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;
import gangway.expression.kernel.Casts;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.TextCodec;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Integers;
import gangway.expression.value.ValueErrors;
import gangway.formats.CopyColumn;
import gangway.formats.RecordScanner;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Converts the text of one column to the type of a table's column. It refuses to round or to drop a time. */
final class FieldConverter {
    private final CopyColumn target;
    private final TextCodec codec;
    private final VectorBuilder builder;
    private final @Nullable Convention convention;
    private final boolean isVerbatim;
    private final boolean isString;

    /** With {@code isVerbatim}, fields go to the type's codec without being trimmed or normalized. */
    FieldConverter(CopyColumn target, @Nullable Convention convention, boolean isVerbatim, FileOptions options) {
        this.target = target;
        this.convention = convention;
        this.isVerbatim = isVerbatim;
        isString = Casts.isString(target.type().kind());
        codec = TextCodec.forType(target.type(), new SessionValues(options.timeZone, 0, 0, "", "", List.of(), 0));
        builder = new VectorBuilder(target.type());
    }

    /** Returns the most fractional digits that {@code type} holds. */
    static int getMaxScale(DataType type) {
        return type.hasFixedScale() || Integers.isInteger(type.kind()) ? Math.max(type.scale(), 0) : Integer.MAX_VALUE;
    }

    VectorBuilder getBuilder() {
        return builder;
    }

    void appendField(CsvRecords records, int fieldIndex) throws LoadException {
        RecordScanner scanner = records.getScanner();

        try {
            if (records.isMissing(fieldIndex)) {
                appendEmpty();
            } else if (isVerbatim) {
                codec.parseInto(scanner.getBytes(), scanner.getStart(fieldIndex), scanner.getEnd(fieldIndex), builder);
            } else {
                appendText(records.getField(fieldIndex));
            }
        } catch (SqlException exception) {
            throw createValueError(records.getLocation(), records.getField(fieldIndex), exception);
        }
    }

    /** Converts the text form of each value, and returns a borrowed vector. {@code locator} describes a row index. */
    Vector convertVector(DataType type, Vector vector, int rowCount, IntFunction<String> locator) throws LoadException {
        TextCodec sourceCodec = TextCodec.forType(type, SessionValues.DEFAULT);
        OutputBuffer field = new OutputBuffer();
        builder.clear();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            field.truncate(0);
            if (!vector.isNull(rowIndex)) {
                sourceCodec.formatRow(vector, rowIndex, field);
            }
            try {
                appendText(field.toString());
            } catch (SqlException exception) {
                throw createValueError(locator.apply(rowIndex), field.toString(), exception);
            }
        }
        return builder.build();
    }

    private LoadException createValueError(String location, String field, SqlException exception) {
        String reason = exception.getError().message().replaceFirst("(?s):? \".*\"", "");
        return new LoadException(
                "%s, column \"%s\": %s: %s".formatted(location, target.name(), reason, LoadException.quoteText(field)),
                exception);
    }

    private void appendEmpty() {
        if (!target.isNullable() && !isString) {
            throw new SqlException(SqlState.NOT_NULL_VIOLATION, "the column is NOT NULL, but the value is missing");
        }
        builder.appendValue(target.isNullable() ? null : "");
    }

    private void appendText(String field) {
        String text = CharMatcher.whitespace().trimFrom(field);
        if (isString ? text.isEmpty() : ColumnProfile.NULL_MARKERS.contains(text)) {
            appendEmpty();
            return;
        }
        String normalized = convention == null ? text : convention.normalizeText(text);
        if (normalized != null) {
            builder.appendValue(codec.parseValue(requireLossless(normalized)));
        } else if (convention instanceof DateOrder
                ? text.matches("\\d{8}|\\d{4,}-\\d\\d-\\d\\d.*")
                : ColumnProfile.NON_FINITE.matcher(text).matches()) {
            builder.appendValue(codec.parseValue(text));
        } else {
            throw ValueErrors.createInvalidText(target.type().kind(), text);
        }
    }

    private String requireLossless(String text) {
        DataType type = target.type();
        if (type.kind() == TypeKind.DATE
                && text.contains(":")
                && DateTimes.getTimeOfDay((Long) TextCodec.forType(DataType.TIMESTAMP, SessionValues.DEFAULT)
                                .parseValue(text))
                        != 0) {
            throw ValueErrors.createInvalidParameter("type date cannot hold the time of day");
        }
        if (getMaxScale(type) == Integer.MAX_VALUE) {
            return text;
        }
        BigDecimal number = new BigDecimal(text).stripTrailingZeros();
        if (number.scale() > getMaxScale(type)) {
            throw ValueErrors.createInvalidParameter(
                    "type %s cannot hold %s fractional digits".formatted(type, number.scale()));
        }
        return number.toPlainString();
    }
}
