package gangway.tests.faults.checker;

import com.google.common.base.Ascii;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.math.Quantiles;
import gangway.tests.faults.checker.Violation.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The violations in a history, and the counts and distributions that show what the run covered. */
public final class CheckReport {
    private static final int MAX_LISTED_VIOLATIONS = 10;
    private static final int MAX_EVIDENCE_LENGTH = 600;

    private final List<Violation> violations = new ArrayList<>();
    private final Map<String, Multiset<String>> outcomesByEvent = new TreeMap<>();
    private final ListMultimap<String, Long> samplesByName =
            MultimapBuilder.treeKeys().arrayListValues().build();

    private CheckReport() {}

    /** Checks {@code history.jsonl} and each {@code WORKER.audit.jsonl} in {@code directory}. */
    public static CheckReport checkDirectory(Path directory) throws IOException {
        return checkHistory(History.readDirectory(directory));
    }

    static CheckReport checkHistory(History history) {
        CheckReport report = new CheckReport();
        new LimitCheck(history, report).checkHistory();
        new OutcomeCheck(history, report).checkHistory();
        new TicketCheck(history, report).checkHistory();
        new ReclaimCheck(history, report).checkHistory();
        new WriteCheck(history, report).checkHistory();
        new PostingCheck(history, report).checkHistory();
        new RecoveryCheck(history, report).checkHistory();
        return report;
    }

    public List<Violation> listViolations() {
        return List.copyOf(violations);
    }

    public String formatSummary() {
        List<String> lines = new ArrayList<>();
        outcomesByEvent.forEach(
                (event, outcomes) -> lines.add("%s: %s %s".formatted(event, outcomes.size(), outcomes)));
        samplesByName.asMap().forEach((name, samples) -> {
            Map<Integer, Double> values =
                    Quantiles.percentiles().indexes(0, 50, 90, 99, 100).compute(samples);
            lines.add("%s: count %s, min %.0f, p50 %.0f, p90 %.0f, p99 %.0f, max %.0f"
                    .formatted(
                            name,
                            samples.size(),
                            values.get(0),
                            values.get(50),
                            values.get(90),
                            values.get(99),
                            values.get(100)));
        });
        Multimaps.index(violations, Violation::promise).asMap().forEach((promise, group) -> {
            lines.add("%s is violated %s times:".formatted(promise, group.size()));
            group.stream()
                    .limit(MAX_LISTED_VIOLATIONS)
                    .forEach(violation ->
                            lines.add("  " + Ascii.truncate(violation.evidence(), MAX_EVIDENCE_LENGTH, "...")));
        });
        lines.add(violations.size() + " violations");
        return String.join("\n", lines);
    }

    void addViolation(Promise promise, String evidence) {
        violations.add(new Violation(promise, evidence));
    }

    void incrementCount(String event, String outcome) {
        outcomesByEvent.computeIfAbsent(event, _ -> TreeMultiset.create()).add(outcome);
    }

    void addSample(String name, long value) {
        samplesByName.put(name, value);
    }
}
