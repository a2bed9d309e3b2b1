package gangway.benchmark.features;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.benchmark.ProgressListener;
import gangway.benchmark.QueryResult;
import gangway.benchmark.TableLoader;
import java.sql.DriverManager;
import java.util.List;
import org.duckdb.DuckDBConnection;
import org.junit.jupiter.api.Test;

class FeatureTest {
    private static final int ROW_COUNT = 5000;

    /** An empty or zero answer would also match an engine that dropped the rows. */
    @Test
    void everyQueryHasANonTrivialAnswer() throws Exception {
        List<Feature> queries = Feature.readFeatures(ROW_COUNT).stream()
                .filter(feature -> feature.statement().matches("(?s)(SELECT|WITH).*"))
                .toList();
        assertThat(queries).extracting(Feature::name).startsWith("inner_join").endsWith("time_zones");

        try (DuckDBConnection database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:")) {
            TableLoader.DUCKDB.loadTables(
                    database::duplicate, new WebTables(ROW_COUNT, 1).defineTables(), ProgressListener.SILENT);
            for (Feature query : queries) {
                assertThat(QueryResult.executeQuery(database, query.statement()).rows())
                        .as(query.name())
                        .anyMatch(row -> row.getLast() != null
                                && !row.getLast().toString().equals("0"));
            }
        }
    }
}
