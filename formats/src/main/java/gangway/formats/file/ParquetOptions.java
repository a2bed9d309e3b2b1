package gangway.formats.file;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.SessionValues;
import gangway.expression.text.TextCodec;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@code COPY} with object storage.
 *
 * @param requiresAllColumns whether a file must have every column, as with a column list
 */
public record ParquetOptions(
        boolean skipsUnknownColumns,
        boolean requiresAllColumns,
        @Nullable String nullText,
        @Nullable DateOrder dateOrder,
        @Nullable DecimalMark decimalMark,
        ParquetWriter.Codec codec) {
    private static final Set<String> INPUT_NAMES =
            Set.of("format", "skip_unknown_columns", "null", "date_order", "decimal_mark");
    private static final Set<String> OUTPUT_NAMES = Set.of("format", "compression");

    /** {@code options} has the arguments of each lower-case name, and {@code isInput} tells {@code COPY FROM} from {@code COPY TO}. */
    public static ParquetOptions parse(Map<String, List<String>> options, boolean isInput, boolean hasColumnList) {
        if (!Ascii.equalsIgnoreCase("parquet", requireNonNullElse(findValue(options, "format"), ""))) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "COPY with object storage needs the option FORMAT parquet",
                    "Load CSV files with gangway load, or with psql's \\copy.");
        }
        for (String name : options.keySet()) {
            if (!(isInput ? INPUT_NAMES : OUTPUT_NAMES).contains(name)) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        "option \"%s\" cannot be used with COPY %s in the format parquet"
                                .formatted(name, isInput ? "FROM" : "TO"));
            }
        }
        List<String> skip = options.getOrDefault("skip_unknown_columns", List.of("false"));
        return new ParquetOptions(
                skip.isEmpty() || parseBoolean(skip.getFirst()),
                hasColumnList,
                findValue(options, "null"),
                parseEnum(options, "date_order", DateOrder.class),
                parseEnum(options, "decimal_mark", DecimalMark.class),
                requireNonNullElse(
                        parseEnum(options, "compression", ParquetWriter.Codec.class), ParquetWriter.Codec.SNAPPY));
    }

    private static boolean parseBoolean(String text) {
        return (Boolean)
                TextCodec.forType(DataType.BOOLEAN, SessionValues.DEFAULT).parseValue(text);
    }

    private static @Nullable String findValue(Map<String, List<String>> options, String name) {
        List<String> values = options.get(name);
        if (values != null && values.size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "option \"%s\" requires one value".formatted(name));
        }
        return values == null ? null : values.getFirst();
    }

    private static <E extends Enum<E>> @Nullable E parseEnum(
            Map<String, List<String>> options, String name, Class<E> type) {
        String text = findValue(options, name);
        return text == null
                ? null
                : Enums.getIfPresent(type, Ascii.toUpperCase(text))
                        .toJavaUtil()
                        .orElseThrow(() -> new SqlException(
                                SqlState.INVALID_PARAMETER_VALUE,
                                "option \"%s\" must be one of %s, got \"%s\""
                                        .formatted(name, List.of(type.getEnumConstants()), text)));
    }

    FileOptions toFileOptions(String timeZone) {
        return new FileOptions(
                null, null, false, false, dateOrder, decimalMark, nullText, false, StandardCharsets.UTF_8, timeZone);
    }
}
