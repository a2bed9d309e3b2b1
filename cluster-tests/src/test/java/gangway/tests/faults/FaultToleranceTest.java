package gangway.tests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.faults.checker.CheckReport;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class FaultToleranceTest {
    @Test
    void keepsEveryPromiseWhileEachRoleFailsUnderLoad(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        RunOptions options = new RunOptions();
        options.directory = directory;
        options.seed = 1;
        options.analystCount = 12;

        CheckReport report = LocalRun.runAndCheck(options, 3, (_, schedule) -> schedule.runShortSequence());

        assertThat(report.listViolations())
                .withFailMessage(report::formatSummary)
                .isEmpty();
        assertThat(report.formatSummary()).contains("Fault: 8 ", "reclaim on a worker after PAUSE");
    }
}
