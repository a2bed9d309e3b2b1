package gangway.tests.faults;

import gangway.tests.faults.checker.CheckReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "check", description = "Checks a recorded history against the promises.")
final class CheckCommand implements Callable<Integer> {
    @Option(names = "--directory", required = true, description = "Has history.jsonl and each WORKER.audit.jsonl.")
    Path directory;

    @Override
    public Integer call() throws IOException {
        return printReport(CheckReport.checkDirectory(directory));
    }

    /** Returns the exit status. */
    static int printReport(CheckReport report) {
        System.out.println(report.formatSummary());
        return report.listViolations().isEmpty() ? 0 : 1;
    }
}
