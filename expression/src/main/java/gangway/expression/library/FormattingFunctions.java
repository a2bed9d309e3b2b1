package gangway.expression.library;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Checkpoints;
import gangway.expression.Volatility;
import gangway.expression.kernel.Casts;
import gangway.expression.kernel.Row;
import gangway.expression.template.CalendarFields;
import gangway.expression.template.DateTimeReader;
import gangway.expression.template.DateTimeTemplate;
import gangway.expression.template.DateTimeWriter;
import gangway.expression.template.NumberReader;
import gangway.expression.template.NumberTemplate;
import gangway.expression.template.NumberWriter;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.SqlQuoting;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Texts;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Conversion by templates, {@code format}, and the quoting functions. */
final class FormattingFunctions {
    private static final CharMatcher RECORD_DELIMITERS = CharMatcher.anyOf("\"\\(), \t\n\r\f\013");

    private FormattingFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        library.defineUnboxedText("to_char(timestamp,text) text", (row, output) -> writeTimestamp(row, null, output))
                .setCacheableVolatility(Volatility.STABLE)
                .markTotalIn(0);
        library.defineUnboxedText(
                        "to_char(timestamptz,text) text", (row, output) -> writeTimestamp(row, row.getZone(), output))
                .setCacheableVolatility(Volatility.STABLE)
                .markTotalIn(0);
        library.defineUnboxedText(
                        "to_char(interval,text) text",
                        (row, output) -> writeFields(row, CalendarFields.fromInterval(row.getInterval(0)), output))
                .setCacheableVolatility(Volatility.STABLE);
        library.define("to_date(text,text) date", row -> readFields(row).getDate())
                .setCacheableVolatility(Volatility.STABLE);
        library.define(
                        "to_timestamp(text,text) timestamptz",
                        row -> readFields(row).getTimestamp(row.getZone()))
                .setCacheableVolatility(Volatility.STABLE);
        for (TypeKind kind :
                List.of(TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC, TypeKind.REAL, TypeKind.DOUBLE)) {
            library.define(
                    ArithmeticFunctions.declareFor(kind, "to_char(T,text) text"),
                    row -> NumberWriter.formatNumber(
                            getNumberTemplate(row), (Number) requireNonNull(row.getValue(0)), kind));
        }
        library.define(
                "to_number(text,text) numeric",
                row -> row.getText(1).isEmpty()
                        ? null
                        : NumberReader.parseNumber(getNumberTemplate(row), row.getText(0)));
        library.defineUnboxedText("format(text,any?...) text", FormatTemplate::writeCall)
                .acceptNulls()
                .setCacheableVolatility(Volatility.STABLE);
        library.define("record_out(any...) text", FormattingFunctions::formatRecord)
                .acceptNulls()
                .setCacheableVolatility(Volatility.STABLE);
        library.define("quote_ident(text) text", row -> SqlQuoting.quoteIdentifier(row.getText(0)));
        library.define("quote_literal(any) text", FormattingFunctions::quoteArgument)
                .setCacheableVolatility(Volatility.STABLE);
        library.define("quote_nullable(any) text", row -> row.isNull(0) ? "NULL" : quoteArgument(row))
                .acceptNulls()
                .setCacheableVolatility(Volatility.STABLE);
    }

    private static String formatRecord(Row row) {
        StringJoiner record = new StringJoiner(",", "(", ")");
        for (int index = 0; index < row.getCount(); index++) {
            String field = row.isNull(index) ? "" : row.formatValue(index);
            boolean needsQuotes = !row.isNull(index)
                    && (field.isEmpty() || RECORD_DELIMITERS.matchesAnyOf(Checkpoints.wrapText(field)));
            record.add(needsQuotes ? '"' + SqlQuoting.escapeByDoubling(field, "\"") + '"' : field);
            Texts.checkResultLength(record.length());
        }
        return record.toString();
    }

    private static String quoteArgument(Row row) {
        return SqlQuoting.quoteLiteral((String) row.getCompiled(
                        row.getType(0), type -> Casts.createConverter(type, DataType.TEXT, true, row.getSession()))
                .apply(requireNonNull(row.getValue(0))));
    }

    private static void writeTimestamp(Row row, @Nullable ZoneId zone, OutputBuffer output) {
        if (DateTimes.isInfinite(row.getLong(0))) {
            row.setResultNull();
        } else {
            writeFields(row, CalendarFields.fromTimestamp(row.getLong(0), zone), output);
        }
    }

    private static void writeFields(Row row, CalendarFields fields, OutputBuffer output) {
        if (row.getText(1).isEmpty()) {
            row.setResultNull();
        } else {
            row.getCompiled(row.getText(1), row.getSession().timeZone(), DateTimeWriter::new)
                    .writeFields(fields, output);
        }
    }

    private static DateTimeReader readFields(Row row) {
        return new DateTimeReader(
                row.getCompiled(row.getText(1), DateTimeTemplate::parse),
                row.getText(0),
                row.getSession().timeZone());
    }

    private static NumberTemplate getNumberTemplate(Row row) {
        return row.getCompiled(row.getText(1), NumberTemplate::new);
    }
}
