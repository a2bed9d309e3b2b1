package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import org.junit.jupiter.api.Test;

/** A case for which PostgreSQL 18 is no oracle, because its value functions contradict its own {@code array_agg}. */
class WindowFrameTest {
    @Test
    void valueFunctionsReadTheFrameOfAggregatesWhenTiesAreExcluded() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            assertThat(cluster.queryRows("""
                    SELECT concat(array_agg(x) OVER w, ':', first_value(x) OVER w, ':', nth_value(x, 2) OVER w)
                    FROM (VALUES (1), (1), (1), (2), (3)) AS t(x)
                    WINDOW w AS (ORDER BY x ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING EXCLUDE TIES)""")).containsExactlyInAnyOrder("::", "{2}:2:", "{2,3}:2:3", "{3}:3:", "::");
        }
    }
}
