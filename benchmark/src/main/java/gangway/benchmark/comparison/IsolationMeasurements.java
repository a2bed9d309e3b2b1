package gangway.benchmark.comparison;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.benchmark.monthend.QueryOutcome;
import gangway.benchmark.monthend.ReplayReport;
import gangway.benchmark.monthend.TraceQuery;
import gangway.benchmark.monthend.WidthClass;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Measures how teams share a cluster that holds the month-end data. */
final class IsolationMeasurements {
    private static final int SAMPLE_COUNT = 5000;
    private static final int SAMPLE_CLIENT_COUNT = 1000;
    private static final int SAMPLE_INTERVAL_MILLIS = 5;
    private static final int FLOOD_CLIENT_COUNT = 500;

    /** More than a team's default {@code thread_limit}, so that every team has a queue. */
    private static final int CLIENTS_PER_TEAM = 60;

    /** The first teams to submit fill the workers, whatever their weights. */
    private static final Duration RAMP_UP_DURATION = Duration.ofSeconds(5);

    private static final Duration SHARE_DURATION = Duration.ofSeconds(30);

    private record Usage(long succeededCount, long cpuMillis) {}

    private final Results results;
    private final CloseMeasurement close;
    private int teamSetCount;

    IsolationMeasurements(Results results, CloseMeasurement close) {
        this.results = results;
        this.close = close;
    }

    /** The teams send all but giant queries at a fixed rate, first alone and then while one more team floods the cluster. */
    void measureFlood() throws Exception {
        List<TraceQuery> samples = new ArrayList<>();
        for (TraceQuery query :
                close.selectQueries(candidate -> candidate.widthClass() != WidthClass.GIANT, SAMPLE_COUNT)) {
            samples.add(query.withSender(
                    samples.size() % SAMPLE_CLIENT_COUNT, query.team(), samples.size() * SAMPLE_INTERVAL_MILLIS));
        }
        List<TraceQuery> flood = new ArrayList<>();
        for (TraceQuery query :
                close.selectQueries(candidate -> candidate.widthClass() == WidthClass.GIANT, FLOOD_CLIENT_COUNT)) {
            flood.add(query.withSender(flood.size(), "flood", 0));
        }
        close.runWarmRounds(SystemName.GANGWAY_VERSIONS, (system, database) -> {
            double p99Millis =
                    recordSamples(database.replayTrace(samples), results.createRecorder("Without flood", system));
            Results.Recorder recorder = results.createRecorder("With flood", system);
            BusyClients.Result<List<QueryOutcome>> result =
                    BusyClients.runBeside(database, flood, () -> database.replayTrace(samples));
            recorder.recordValue("ratio of p99s", recordSamples(result.value(), recorder) / p99Millis);
            Results.Recorder floodRecorder = results.createRecorder("Flooding team", system);
            floodRecorder.recordValue(
                    "finished queries",
                    close.checkOutcomes(result.outcomes(), floodRecorder)
                            .outcomes()
                            .size());
        });
    }

    /** Returns the p99 in milliseconds. */
    private double recordSamples(List<QueryOutcome> outcomes, Results.Recorder recorder) throws Exception {
        ReplayReport report = close.checkOutcomes(outcomes, recorder);
        double p99Millis = report.getLatencyMillis(99, _ -> true);
        recorder.recordValue("other teams' p50 (ms)", report.getLatencyMillis(50, _ -> true));
        recorder.recordValue("other teams' p99 (ms)", p99Millis);
        return p99Millis;
    }

    /** Teams of different weights all repeat one wide query. */
    void measureWeights() throws Exception {
        List<Integer> gradedWeights = ImmutableList.copyOf(Iterables.limit(Iterables.cycle(1, 2, 4), 12));
        List<Integer> skewedWeights = ImmutableList.copyOf(Iterables.concat(Collections.nCopies(59, 1), List.of(100)));
        close.runWarmRounds(SystemName.GANGWAY_VERSIONS, (system, database) -> {
            measureShares(database, gradedWeights, results.createRecorder("12 teams of weights 1, 2 and 4", system));
            measureShares(database, skewedWeights, results.createRecorder("60 teams, one of weight 100", system));
        });
    }

    private void measureShares(Database database, List<Integer> weights, Results.Recorder recorder) throws Exception {
        TraceQuery query = Iterables.getOnlyElement(
                close.selectQueries(candidate -> candidate.widthClass() == WidthClass.WIDE, 1));
        String teamPrefix = "weighted%03d".formatted(teamSetCount++);
        try (Connection connection = database.openAdminConnection();
                Statement statement = connection.createStatement()) {
            List<TraceQuery> clients = new ArrayList<>();
            for (int teamIndex = 0; teamIndex < weights.size(); teamIndex++) {
                String team = "%s_%02d".formatted(teamPrefix, teamIndex);
                statement.execute("CREATE TEAM %s WITH (weight = %s)".formatted(team, weights.get(teamIndex)));
                for (int count = 0; count < CLIENTS_PER_TEAM; count++) {
                    clients.add(query.withSender(clients.size(), team, 0));
                }
            }
            BusyClients.Result<List<List<Usage>>> result = BusyClients.runBeside(database, clients, () -> {
                Thread.sleep(RAMP_UP_DURATION);
                List<Usage> initialUsage = readUsage(statement, teamPrefix);
                Thread.sleep(SHARE_DURATION);
                return List.of(initialUsage, readUsage(statement, teamPrefix));
            });
            recorder.recordValue(
                    "finished queries",
                    close.checkOutcomes(result.outcomes(), recorder).outcomes().size());
            List<Usage> start = result.value().getFirst();
            List<Usage> end = result.value().getLast();
            recordShares(
                    "queries",
                    weights,
                    index -> end.get(index).succeededCount() - start.get(index).succeededCount(),
                    recorder);
            recordShares(
                    "CPU time",
                    weights,
                    index -> end.get(index).cpuMillis() - start.get(index).cpuMillis(),
                    recorder);
        }
    }

    private static List<Usage> readUsage(Statement statement, String teamPrefix) throws SQLException {
        List<Usage> usages = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery(
                "SELECT succeeded_count, cpu_ms FROM gangway.team_usage WHERE team LIKE '%s%%' ORDER BY team"
                        .formatted(teamPrefix))) {
            while (rows.next()) {
                usages.add(new Usage(rows.getLong(1), rows.getLong(2)));
            }
        }
        return usages;
    }

    /** Records the range of the teams' amounts, each divided by the team's weighted share of their sum. */
    private static void recordShares(
            String subject, List<Integer> weights, IntToLongFunction amountByTeam, Results.Recorder recorder)
            throws IOException {
        double amountPerWeight = (double) IntStream.range(0, weights.size())
                        .mapToLong(amountByTeam)
                        .sum()
                / weights.stream().mapToInt(Integer::intValue).sum();
        DoubleSummaryStatistics ratios = IntStream.range(0, weights.size())
                .mapToDouble(index -> amountByTeam.applyAsLong(index) / (amountPerWeight * weights.get(index)))
                .summaryStatistics();
        recorder.recordValue(subject + " over share, minimum", ratios.getMin());
        recorder.recordValue(subject + " over share, maximum", ratios.getMax());
    }
}
