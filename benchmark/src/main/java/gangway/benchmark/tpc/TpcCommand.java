package gangway.benchmark.tpc;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.benchmark.ConnectionFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of {@link TpcRunner}. */
@Command(
        name = "tpc",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Load, time and check a workload derived from TPC-H or TPC-DS.")
public final class TpcCommand implements Callable<Integer> {
    private static final int MAX_DRAW_COUNT = 30;

    private enum Suite {
        h,
        ds
    }

    @Parameters(paramLabel = "SUITE", description = "h or ds.")
    private Suite suite = Suite.h;

    @Option(names = "--url", description = "The JDBC URL of any database whose driver is on the class path.")
    private String url = "jdbc:postgresql://127.0.0.1:5430/gangway?user=admin&options=-c%20gangway.result_cache=off";

    @Option(names = "--scale", description = "The scale factor; 1 is about 1 GB of text.")
    private double scaleFactor = 1;

    @Option(names = "--shards", description = "The shard count of each distributed table.")
    private int shardCount = 16;

    @Option(names = "--skip-load", description = "Use the tables that the database already has.")
    private boolean skipsLoad;

    @Option(names = "--runs", description = "The number of timed runs of each query.")
    private int runCount = 3;

    @Option(names = "--seed", description = "The seed of the TPC-DS parameters.")
    private long seed = 1;

    @Option(names = "--queries", description = "A regular expression for the names of the queries to run.")
    private String namePattern = "q.*";

    @Option(names = "--reference-file", description = "A DuckDB file that keeps the data of this suite and scale.")
    private @Nullable Path referenceFile;

    @Option(names = "--query-directory", description = "A directory that receives the text of each query.")
    private @Nullable Path queryDirectory;

    @Override
    public Integer call() throws IOException, SQLException, ExecutionException, InterruptedException {
        ConnectionFactory database = () -> DriverManager.getConnection(url);
        TpcWorkload workload =
                suite == Suite.h ? new TpchWorkload(scaleFactor) : new TpcdsWorkload(scaleFactor, seed, MAX_DRAW_COUNT);
        try (Connection connection = database.openConnection();
                TpcRunner runner = new TpcRunner(workload, referenceFile)) {
            if (!skipsLoad) {
                Stopwatch stopwatch = Stopwatch.createStarted();
                System.out.printf(
                        Locale.ROOT, "Loaded %,d rows in %s%n", runner.loadTables(database, shardCount), stopwatch);
            }
            List<TpcRunner.Outcome> outcomes = new ArrayList<>();
            for (TpcQuery query : Iterables.filter(
                    runner.createQueries(), candidate -> candidate.name().matches(namePattern))) {
                if (queryDirectory != null) {
                    Files.writeString(
                            Files.createDirectories(queryDirectory).resolve(query.name() + ".sql"), query.sql());
                }
                outcomes.add(runner.runQuery(connection, query, runCount));
                printOutcome(outcomes.getLast());
            }
            return printSummary(outcomes) ? 0 : 1;
        }
    }

    private static void printOutcome(TpcRunner.Outcome outcome) {
        System.out.printf(
                Locale.ROOT,
                "%-5s %6d rows  DuckDB %5d ms  runs %s ms  %s%n",
                outcome.name(),
                outcome.rowCount(),
                outcome.referenceDuration().toMillis(),
                Lists.transform(outcome.durations(), Duration::toMillis),
                outcome.problem() == null ? "right" : "WRONG: " + outcome.problem());
    }

    /** Returns whether all answers were right. */
    private static boolean printSummary(List<TpcRunner.Outcome> outcomes) {
        double[] bestMillis = outcomes.stream()
                .filter(outcome -> outcome.problem() == null)
                .flatMap(outcome -> outcome.durations().stream().min(Comparator.naturalOrder()).stream())
                .mapToDouble(duration -> duration.toNanos() / 1e6)
                .toArray();
        System.out.printf(
                Locale.ROOT,
                "%d of %d right; their best runs: total %.0f ms, geometric mean %.1f ms%n",
                bestMillis.length,
                outcomes.size(),
                Arrays.stream(bestMillis).sum(),
                Math.exp(Arrays.stream(bestMillis).map(Math::log).average().orElse(Double.NaN)));
        return bestMillis.length == outcomes.size();
    }
}
