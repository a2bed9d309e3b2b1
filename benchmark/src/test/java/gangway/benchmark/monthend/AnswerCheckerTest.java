package gangway.benchmark.monthend;

import static gangway.benchmark.ProgressListener.SILENT;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.benchmark.TableLoader;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.Callable;
import org.duckdb.DuckDBConnection;
import org.junit.jupiter.api.Test;

class AnswerCheckerTest {
    private final MonthEndClose workload = MonthEndClose.generate(new WorkloadSize(0.002, 4), 1, 100);

    @Test
    void generatesExactClassCounts() {
        assertThat(workload.trace().stream().collect(groupingBy(query -> query.widthClass(), counting())))
                .isEqualTo(Map.of(
                        WidthClass.NARROW, 140L, WidthClass.MEDIUM, 36L, WidthClass.WIDE, 20L, WidthClass.GIANT, 4L));
    }

    @Test
    void acceptsEqualDataAndReportsAChangedCentAndAMissingTable() throws Exception {
        AnswerChecker checker = AnswerChecker.computeAnswers(workload.tables(), workload.trace(), SILENT);
        try (DuckDBConnection database = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:;threads=1");
                Statement statement = database.createStatement()) {
            TableLoader.DUCKDB.loadTables(database::duplicate, workload.tables(), SILENT);
            Callable<ReplayReport> replay = () -> ReplayReport.checkOutcomes(
                    TraceReplayer.replayTrace(workload.trace(), (_, _) -> database.duplicate(), SILENT), checker);

            ReplayReport report = replay.call();
            assertThat(report.isCorrect()).as(report.formatSummary()).isTrue();

            statement.execute(
                    "UPDATE charges SET amount = amount + 0.01 WHERE charge_id % 1000 = 0; DROP TABLE claims");
            report = replay.call();
            assertThat(report.wrongAnswers()).isNotEmpty().allMatch(description -> description.contains("charges"));
            assertThat(report.errors()).isNotEmpty().allMatch(description -> description.contains("claims"));
        }
    }
}
