package gangway.tests.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import gangway.tests.fixture.TestCluster;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class FileBacklogTest {
    /** Pausing compaction makes the backlog independent of the machine's speed. */
    @Test
    @ExpectedToFail(value = "ZF5: nothing limits the heap for a worker's files", withExceptions = AssertionError.class)
    void refusesWritesBeforeTheirFilesFillTheHeap() throws Exception {
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                Map.of("GANGWAY_WORKER_JAVA_OPTIONS", "-Xms64m -Xmx96m"),
                "--managers=1",
                "--coordinators=1",
                "--workers=1",
                "--worker-memory=32MB")) {
            cluster.executeSql(
                    "CREATE TABLE postings (id int) WITH (shards = 400) DISTRIBUTED BY (id)",
                    "CREATE TEAM IF NOT EXISTS gangway_compaction",
                    "ALTER TEAM gangway_compaction PAUSE");
            try {
                for (int index = 0; index < 5_000; index++) {
                    cluster.executeSql(
                            "SET statement_timeout = '10s'", "INSERT INTO postings SELECT generate_series(1, 2000)");
                }
            } catch (SQLException refusal) {
                assertThat(refusal.getSQLState()).as(refusal.getMessage()).matches("5[34]...");
                assertThat(refusal.getMessage()).doesNotContain("Java heap space");
            }

            assertThatNoException()
                    .isThrownBy(
                            () -> cluster.executeSql("SET statement_timeout = '10s'", "SELECT sum(id) FROM postings"));
        }
    }
}
