package gangway.benchmark.comparison;

import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The program that {@code bin/benchmark} runs. */
@Command(
        name = "benchmark",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Compare Gangway with DuckDB, ClickHouse, Trino and PostgreSQL on this process's CPUs, and draw the chart.")
public final class BenchmarkCommand implements Callable<Integer> {
    private enum Measurement {
        FULL_CLOSE,
        TELECOM_CLOSE,
        MONTH_END,
        DASHBOARD,
        LOOKUP,
        FLOOD,
        WEIGHTS,
        COLD_START,
        LARGE_RESULT,
        TPCH,
        FEATURES
    }

    @Parameters(paramLabel = "MEASUREMENT", description = "Any of: ${COMPLETION-CANDIDATES}.")
    private List<Measurement> measurements = List.of(Measurement.FULL_CLOSE, Measurement.MONTH_END);

    @Option(names = "--chart-only", description = "Draw the chart from the stored results.")
    private boolean isChartOnly;

    @Mixin
    private BenchmarkOptions options = new BenchmarkOptions();

    private @Nullable MonthEndMeasurements monthEnd;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BenchmarkCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        Results results =
                new Results(Files.createDirectories(options.outputDirectory).resolve("results.tsv"));
        if (!isChartOnly) {
            for (Measurement measurement : measurements) {
                System.err.println("Measuring " + measurement);
                switch (measurement) {
                    case FULL_CLOSE -> ScriptedClose.measureClose("Full close", "full_close", options, results);
                    case TELECOM_CLOSE ->
                        ScriptedClose.measureClose("Telecom close", "telecom_close", options, results);
                    case MONTH_END -> getMonthEnd(results).measureClose();
                    case DASHBOARD -> getMonthEnd(results).measureDashboard();
                    case LOOKUP -> getMonthEnd(results).measureLookup();
                    case FLOOD ->
                        getMonthEnd(results).createIsolationMeasurements().measureFlood();
                    case WEIGHTS ->
                        getMonthEnd(results).createIsolationMeasurements().measureWeights();
                    case COLD_START -> getMonthEnd(results).measureColdStart();
                    case LARGE_RESULT -> LargeResultMeasurement.measureTransfer(options, results);
                    case TPCH -> TpchMeasurement.measureStreams(options, results);
                    case FEATURES -> FeatureMeasurement.measureFeatures(options, results);
                }
            }
        }
        System.out.print(results.formatTable());
        System.err.println(
                "Wrote " + Files.writeString(options.outputDirectory.resolve("chart.svg"), Chart.drawSvg(results)));
        return results.hasGangwayFailure() ? 1 : 0;
    }

    private MonthEndMeasurements getMonthEnd(Results results) {
        if (monthEnd == null) {
            monthEnd = new MonthEndMeasurements(options, results);
        }
        return monthEnd;
    }
}
