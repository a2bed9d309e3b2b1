package gangway.tests.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DamagedRecordErasureTest {
    private static final byte[] MARKER = "erased-name".getBytes(US_ASCII);

    /** It exceeds the interval at which a worker compares its files with the catalog. */
    private static final Duration COMPARISON_DELAY = Duration.ofSeconds(12);

    @Test
    void erasesADamagedLogRecordOnlyWhenNoTableNeedsIt() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            cluster.executeSql(
                    "CREATE TABLE charges AS SELECT md5(n::text) FROM generate_series(1, 500) n",
                    "CREATE TABLE people AS SELECT 'erased-name' AS name",
                    "INSERT INTO charges VALUES ('last')");
            cluster.killNode("worker-0");
            Path file = MoreFiles.listFiles(cluster.getDirectory().resolve("worker-0/segments")).stream()
                    .filter(path -> path.toString().endsWith(".log"))
                    .collect(MoreCollectors.onlyElement());
            byte[] damagedBytes = Files.readAllBytes(file);
            damagedBytes[Bytes.indexOf(damagedBytes, MARKER) + MARKER.length] ^= 1;
            Files.write(file, damagedBytes);

            cluster.startNode("worker-0");
            Thread.sleep(COMPARISON_DELAY);
            assertThat(file).hasBinaryContent(damagedBytes);

            cluster.executeSql("DROP TABLE people");
            TestCluster.waitUntilAsserted(() ->
                    assertThat(Bytes.indexOf(Files.readAllBytes(file), MARKER)).isEqualTo(-1));
            cluster.killNode("worker-0");
            cluster.startNode("worker-0");
            assertThat(cluster.queryRows("SELECT count(DISTINCT md5) FROM charges"))
                    .containsExactly("501");
        }
    }
}
