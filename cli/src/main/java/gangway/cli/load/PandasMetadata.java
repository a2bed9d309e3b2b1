package gangway.cli.load;

import gangway.columnar.DataType;
import java.util.List;
import java.util.Map;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** pandas keeps some values, and the meaning of others, only in a Parquet file's metadata. */
final class PandasMetadata {
    /** Python writes NaN and Infinity in JSON. */
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private PandasMetadata() {}

    /** Refuses a file whose columns alone do not have the data frame's values. */
    static void requireStoredValues(
            Map<String, String> fileMetadata, List<ParquetColumn> storedColumns, boolean isFromFastparquet)
            throws LoadException {
        JsonNode frame = MAPPER.readTree(fileMetadata.getOrDefault("pandas", "{}"));
        for (JsonNode index : frame.path("index_columns")) {
            if (index.path("kind").asString("").equals("range")
                    && index.hasNonNull("name")
                    && frame.path("columns")
                            .valueStream()
                            .noneMatch(column -> column.path("name").equals(index.path("name")))) {
                throw new LoadException(
                        "pandas stored the index %s as a range instead of a column; call reset_index() before to_parquet()"
                                .formatted(LoadException.quoteText(
                                        index.path("name").asString(""))));
            }
        }
        for (JsonNode column : frame.path("columns")) {
            String name = column.path("field_name").asString("");
            String numpyType = column.path("numpy_type").asString("");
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
    }
}
