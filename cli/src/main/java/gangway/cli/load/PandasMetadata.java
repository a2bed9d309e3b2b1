package gangway.cli.load;

import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** pandas keeps some values, and the meaning of others, only in a Parquet file's metadata. */
final class PandasMetadata {
    private PandasMetadata() {}

    /** Refuses a file whose columns alone do not have the data frame's values. */
    static void requireStoredValues(Map<String, String> fileMetadata) throws LoadException {
        JsonNode frame = JsonMapper.shared().readTree(fileMetadata.getOrDefault("pandas", "{}"));
        for (JsonNode index : frame.path("index_columns")) {
            if (index.path("kind").asString("").equals("range") && index.hasNonNull("name")) {
                throw new LoadException(
                        "pandas stored the index %s as a range instead of a column; call reset_index() before to_parquet()"
                                .formatted(LoadException.quoteText(
                                        index.path("name").asString(""))));
            }
        }
        for (JsonNode column : frame.path("columns")) {
            if (column.path("numpy_type").asString("").startsWith("period")) {
                throw new LoadException(
                        "column %s has pandas periods, which are stored as ordinals; convert it with astype(str) or dt.to_timestamp()"
                                .formatted(LoadException.quoteText(
                                        column.path("field_name").asString(""))));
            }
        }
    }
}
