package gangway.benchmark.tpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import gangway.benchmark.GeneratedTable;
import java.io.IOException;
import java.io.Writer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A schema with its data and queries, at one scale factor. */
public sealed interface TpcWorkload permits TpchWorkload, TpcdsWorkload {
    List<GeneratedTable> defineTables(int shardCount);

    /** Returns the queries. Their parameters may be drawn from the loaded data in {@code reference}. */
    List<TpcQuery> createQueries(Connection reference) throws IOException, SQLException;

    /** Returns the distribution clause of a table, which is replicated if {@code keyColumn} is null. */
    static String formatDistribution(@Nullable String keyColumn, int shardCount) {
        return keyColumn == null
                ? "DISTRIBUTED REPLICATED"
                : "WITH (shards = %s) DISTRIBUTED BY (%s)".formatted(shardCount, keyColumn);
    }

    /** Writes one CSV row. No generated value contains a quote or a line break. */
    static void writeRow(Iterable<? extends @Nullable String> values, Writer output) throws IOException {
        StringJoiner row = new StringJoiner(",", "", "\n");
        for (String value : values) {
            row.add(value == null ? "" : value.contains(",") ? '"' + value + '"' : value);
        }
        output.write(row.toString());
    }

    /** Reads SQL from the class path, without its comments. */
    static String readSql(String resourceName) throws IOException {
        return Resources.toString(Resources.getResource(resourceName), UTF_8)
                .replaceAll("--.*", "")
                .strip();
    }
}
