package gangway.benchmark.monthend;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * The checked outcome of a replay.
 *
 * @param wrongAnswers one description per query whose result differs from the expected one
 * @param errors one description per query that failed
 */
public record ReplayReport(List<QueryOutcome> outcomes, List<String> wrongAnswers, List<String> errors) {
    private static final int MAX_LISTED_FAILURES = 3;

    public static ReplayReport checkOutcomes(List<QueryOutcome> outcomes, AnswerChecker checker) {
        List<String> wrongAnswers = new ArrayList<>();
        List<String> errors = new ArrayList<>();
        for (QueryOutcome outcome : outcomes) {
            String sql = outcome.query().templateName() + ": " + outcome.query().sql();
            if (outcome.result() == null) {
                errors.add(outcome.error() + "\n" + sql);
            } else {
                checker.findDifference(outcome.query(), outcome.result())
                        .ifPresent(difference -> wrongAnswers.add(difference + "\n" + sql));
            }
        }
        return new ReplayReport(outcomes, wrongAnswers, errors);
    }

    public boolean isCorrect() {
        return wrongAnswers.isEmpty() && errors.isEmpty();
    }

    public double getElapsedSeconds() {
        return outcomes.stream().mapToLong(QueryOutcome::finishNanos).max().orElseThrow() / 1e9;
    }

    /** Returns the nearest-rank percentile of the latency of the queries that pass {@code filter}; NaN if none does. */
    public double getLatencyMillis(int percentile, Predicate<TraceQuery> filter) {
        double[] latencies = outcomes.stream()
                .filter(outcome -> filter.test(outcome.query()))
                .mapToDouble(QueryOutcome::getLatencyMillis)
                .sorted()
                .toArray();
        return latencies.length == 0 ? Double.NaN : latencies[Math.ceilDiv(latencies.length * percentile, 100) - 1];
    }

    public String formatSummary() {
        List<String> lines = new ArrayList<>();
        lines.add("%-8s %8s %10s %10s %10s".formatted("class", "queries", "p50 ms", "p99 ms", "max ms"));
        for (WidthClass widthClass : WidthClass.values()) {
            lines.add(formatLatencies(
                    widthClass.name().toLowerCase(Locale.ROOT), query -> query.widthClass() == widthClass));
        }
        lines.add(formatLatencies("all", _ -> true));
        int correctCount = outcomes.size() - wrongAnswers.size() - errors.size();
        lines.add("%,d correct, %,d wrong and %,d failed in %.2f s"
                .formatted(correctCount, wrongAnswers.size(), errors.size(), getElapsedSeconds()));
        wrongAnswers.stream()
                .limit(MAX_LISTED_FAILURES)
                .forEach(description -> lines.add("Wrong answer: " + description));
        errors.stream().limit(MAX_LISTED_FAILURES).forEach(description -> lines.add("Failed: " + description));
        return String.join("\n", lines);
    }

    private String formatLatencies(String label, Predicate<TraceQuery> filter) {
        long queryCount =
                outcomes.stream().map(QueryOutcome::query).filter(filter).count();
        return "%-8s %8d %10.1f %10.1f %10.1f"
                .formatted(
                        label,
                        queryCount,
                        getLatencyMillis(50, filter),
                        getLatencyMillis(99, filter),
                        getLatencyMillis(100, filter));
    }
}
