package gangway.benchmark.comparison;

import gangway.benchmark.monthend.AnswerChecker;
import gangway.benchmark.monthend.QueryOutcome;
import gangway.benchmark.monthend.ReplayReport;
import gangway.benchmark.monthend.TraceQuery;
import gangway.benchmark.monthend.TraceReplayer;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** Replays a scripted close on a running cluster, and writes the files that {@code report_close.py} reads. */
@Command(
        name = "bin/replay-close",
        mixinStandardHelpOptions = true,
        description = "Replays a close on a loaded cluster. All users log in with PGPASSWORD.")
public final class ReplayCloseCommand implements Callable<Integer> {
    @Option(names = "--workload", required = true, description = "The output directory of the workload's script.")
    private Path workloadDirectory = Path.of("");

    @Option(names = "--close-directory", required = true, description = "Receives the history and the tickets.")
    private Path closeDirectory = Path.of("");

    @Option(
            names = "--coordinators",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "SQL addresses. Without them, the command only stores the expected answers.")
    private List<String> coordinators = new ArrayList<>();

    @Option(
            names = "--check-interval",
            description =
                    "Compare the answers of one query in this many, and of its repeats, with DuckDB's. Default: 10.")
    private int checkInterval = 10;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ReplayCloseCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        if (checkInterval < 1) {
            throw new CommandLine.ParameterException(
                    new CommandLine(this), "--check-interval must be at least 1, got " + checkInterval);
        }
        ScriptedClose close = new ScriptedClose(workloadDirectory);
        List<TraceQuery> trace = close.readTrace("trace.jsonl");
        List<TraceQuery> checkedQueries = IntStream.range(0, trace.size())
                .filter(index -> index % checkInterval == 0)
                .mapToObj(trace::get)
                .toList();
        Path answerFile = workloadDirectory.resolve("answers", "interval-" + checkInterval);
        if (!Files.exists(answerFile)) {
            Files.createDirectories(workloadDirectory.resolve("answers"));
            close.computeAnswers(checkedQueries).writeAnswers(answerFile);
        }
        if (coordinators.isEmpty()) {
            return 0;
        }
        Files.createDirectories(closeDirectory);
        Instant connectTime = Instant.now();
        AtomicReference<Instant> startTime = new AtomicReference<>(connectTime);
        List<QueryOutcome> outcomes = TraceReplayer.replayTrace(trace, this::openConnection, (step, _, _) -> {
            // The replay's clock starts directly after the last connection has opened.
            if (step.equals(TraceReplayer.CONNECTION_STEP)) {
                startTime.set(Instant.now());
            }
        });
        writeTickets(connectTime);
        writeHistory(outcomes, Objects.requireNonNull(startTime.get()));
        Set<String> checkedTexts = checkedQueries.stream().map(TraceQuery::sql).collect(Collectors.toSet());
        List<QueryOutcome> sample = outcomes.stream()
                .filter(outcome -> checkedTexts.contains(outcome.query().sql()) || outcome.error() != null)
                .toList();
        ReplayReport checked = ReplayReport.checkOutcomes(sample, AnswerChecker.readAnswers(answerFile));
        System.out.println(new ReplayReport(outcomes, checked.wrongAnswers(), checked.errors()).formatSummary());
        System.out.printf(
                "%,d answers were compared with DuckDB's; the others count as correct%n",
                sample.size() - checked.errors().size());
        return checked.isCorrect() ? 0 : 1;
    }

    private Connection openConnection(int client, String user) throws SQLException {
        Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://%s/gangway".formatted(coordinators.get(client % coordinators.size())),
                user,
                Objects.requireNonNullElse(System.getenv("PGPASSWORD"), ""));
        try (Statement statement = connection.createStatement()) {
            // Releases up to 0.5.0, with which a replay may be compared, have no such row.
            statement.execute(
                    "SELECT set_config(name, 'off', false) FROM pg_settings WHERE name = 'gangway.result_cache'");
        }
        return connection;
    }

    private void writeHistory(List<QueryOutcome> outcomes, Instant startTime) throws IOException {
        List<String> lines = new ArrayList<>();
        for (QueryOutcome outcome : outcomes) {
            TraceQuery query = outcome.query();
            lines.add(JsonMapper.shared()
                    .writeValueAsString(Map.of(
                            "team", query.team(),
                            "class", query.widthClass().name().toLowerCase(Locale.ROOT),
                            "template", query.templateName(),
                            "sql", query.sql(),
                            "submit_epoch_ms",
                                    startTime.plusNanos(outcome.submitNanos()).toEpochMilli(),
                            "latency_ms", (outcome.finishNanos() - outcome.submitNanos()) / 1e6,
                            "has_failed", outcome.error() != null)));
        }
        Files.write(closeDirectory.resolve("history.jsonl"), lines);
    }

    private void writeTickets(Instant minSubmitTime) throws IOException, SQLException {
        String query = """
                SELECT ticket_id, team, attempt, worker_count, wait_ms, cpu_ms, sql, extract(epoch FROM submitted_at) AS submitted,
                       extract(epoch FROM admitted_at) AS admitted, extract(epoch FROM finished_at) AS finished
                FROM gangway.tickets WHERE submitted_at >= '%s'""".formatted(minSubmitTime);
        try (Connection connection = openConnection(0, "admin");
                Writer output = Files.newBufferedWriter(closeDirectory.resolve("tickets.csv"))) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (%s) TO STDOUT (FORMAT csv, HEADER)".formatted(query), output);
        }
    }
}
