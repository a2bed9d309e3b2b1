package gangway.formats.file;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import gangway.columnar.DataType;
import gangway.expression.text.JsonText;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** pandas keeps some values, and the meaning of others, only in a Parquet file's metadata. */
final class PandasMetadata {
    /** Python writes NaN and Infinity in JSON. The first alternative skips strings. */
    private static final Pattern STRING_OR_NON_NUMBER = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|(-?Infinity|NaN)");

    /** A JSON value. A missing member is JSON's null. */
    private record Json(String text) {
        List<Json> listElements(String key) {
            return Lists.transform(JsonText.getMembers(get(key).text), element -> new Json(element.value()));
        }

        Json get(String key) {
            return new Json(JsonText.getMembers(text).stream()
                    .filter(member -> member.key().equals(key))
                    .map(JsonText.Member::value)
                    .findFirst()
                    .orElse("null"));
        }

        boolean isNull() {
            return text.equals("null");
        }

        /** Returns the value of a string, and the text of anything else. */
        String asString() {
            return text.startsWith("\"") ? JsonText.unquoteString(text) : text;
        }

        long asLong() {
            return requireNonNullElse(Longs.tryParse(text), 0L);
        }
    }

    /** An index that is stored as a range, and whose values the column with its {@code name} must have. */
    record RangeIndex(String name, long start, long stop, long step) {
        /** PyArrow keeps the range of a filtered table, and ignores it when reading. */
        boolean hasRowCount(long rowCount) {
            return step != 0 && Math.ceilDiv(stop - start, step) == rowCount;
        }

        void requireValue(String fileName, long rowIndex, @Nullable Object value) throws LoadException {
            long expected = start + rowIndex * step;
            boolean isEqual = switch (value) {
                case Long integer -> integer == expected;
                case Number number -> number.doubleValue() == (double) expected;
                case null, default -> Long.toString(expected).equals(value);
            };
            if (!isEqual) {
                throw new LoadException(
                        "%s, row %s: the pandas index %s is %s, unlike the column of that name; rename and reset the index, or pass index=False to to_parquet()"
                                .formatted(fileName, rowIndex + 1, LoadException.quoteText(name), expected));
            }
        }
    }

    private PandasMetadata() {}

    /** Refuses a file whose columns alone do not have the data frame's values. Returns its named range index, if any. */
    static @Nullable RangeIndex requireStoredValues(
            Map<String, String> fileMetadata, List<ParquetColumn> storedColumns, boolean isFromFastparquet)
            throws LoadException {
        Json frame = new Json(STRING_OR_NON_NUMBER
                .matcher(fileMetadata.getOrDefault("pandas", "{}"))
                .replaceAll(token -> token.group(1) == null ? "$0" : "null"));
        RangeIndex rangeIndex = null;
        for (Json index : frame.listElements("index_columns")) {
            if (index.get("kind").asString().equals("range")
                    && !index.get("name").isNull()) {
                rangeIndex = new RangeIndex(
                        index.get("name").asString(),
                        index.get("start").asLong(),
                        index.get("stop").asLong(),
                        index.get("step").asLong());
                if (frame.listElements("columns").stream()
                        .noneMatch(column -> column.get("name").equals(index.get("name")))) {
                    throw new LoadException(
                            "pandas stored the index %s as a range instead of a column; call reset_index() before to_parquet()"
                                    .formatted(LoadException.quoteText(rangeIndex.name())));
                }
            }
        }
        for (Json column : frame.listElements("columns")) {
            String name = column.get("field_name").asString();
            String numpyType = column.get("numpy_type").asString();
            if (isFromFastparquet && numpyType.matches("timedelta64\\[m?s]")) {
                throw new LoadException(
                        "column %s has type %s, which fastparquet labels as microseconds; convert it with astype('timedelta64[us]')"
                                .formatted(LoadException.quoteText(name), numpyType));
            }
            // PyArrow keeps the entry of a column that was dropped or converted.
            if (numpyType.startsWith("period")
                    && storedColumns.stream()
                            .anyMatch(stored -> stored.name.equals(name) && stored.type.equals(DataType.BIGINT))) {
                throw new LoadException(
                        "column %s has pandas periods, which are stored as ordinals; convert it with astype(str) or dt.to_timestamp()"
                                .formatted(LoadException.quoteText(name)));
            }
        }
        return rangeIndex;
    }
}
