package gangway.benchmark.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultsTest {
    @Test
    void replacesOnlyTheRepeatedMeasurement(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("results.tsv");
        Files.writeString(file, "a\tp99 (ms)\tTRINO\t9\nb\tp99 (ms)\tGANGWAY\t1\t2\n");

        Results results = new Results(file);
        results.createRecorder("a", SystemName.GANGWAY).recordValue("p99 (ms)", 3.14159);
        results.createRecorder("a", SystemName.GANGWAY).recordValue("p99 (ms)", 1200);

        assertThat(file).hasContent("b\tp99 (ms)\tGANGWAY\t1\t2\na\tp99 (ms)\tGANGWAY\t3.142\t1200\n");
    }

    @Test
    void reportsAFailureInAnyRun(@TempDir Path directory) throws IOException {
        Results results = new Results(directory.resolve("results.tsv"));
        Results.Recorder recorder = results.createRecorder("a", SystemName.GANGWAY);
        recorder.recordValue(Results.FAILURE_METRIC, 0);
        assertThat(results.hasGangwayFailure()).isFalse();
        recorder.recordValue(Results.FAILURE_METRIC, 1);
        assertThat(results.hasGangwayFailure()).isTrue();
    }

    @Test
    void drawsTheMedianAndEveryRun(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("results.tsv"), "a<b\tp99 (ms)\tGANGWAY\t10\t1\t5\n");

        assertThat(Chart.drawSvg(new Results(file)))
                .contains("a&lt;b: p99 (ms)", "<rect width='265'", "M530 4v8M53 4v8M265 4v8");
    }
}
