package gangway.planner.explain;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import gangway.expression.SessionValues;
import gangway.plan.DistributedPlan;
import gangway.plan.LocalPlan;
import gangway.plan.Partitioning;
import gangway.plan.PlanNotes;
import gangway.plan.ResourceVector;
import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.Task;
import gangway.plan.catalog.DataLayout;
import gangway.planner.scheduling.Schedule;
import gangway.planner.template.BoundPlan;
import gangway.planner.template.StageTemplate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * Formats a plan. The first line has PostgreSQL's {@code cost=a..b} notation, which clients parse; the cost is the
 * estimated CPU time in milliseconds.
 */
public final class PlanFormatter {
    private static final int MAX_LISTED_WORKER_COUNT = 8;
    private static final double NANOS_PER_MILLI = 1e6;

    private PlanFormatter() {}

    public static List<String> formatLocalPlan(LocalPlan plan, BoundPlan estimates, SessionValues session) {
        List<String> lines = new ArrayList<>();
        lines.add("Local plan  " + formatEstimates(estimates));
        lines.addAll(new NodeFormatter(List.of(), session).formatStage(plan.root()));
        lines.add("Resource vector: none, because the coordinator runs the plan");
        return lines;
    }

    /** Lists the stages from the root down, each followed by its {@code notes}, and then the resource vector. */
    public static List<String> formatSchedule(
            Schedule schedule, BoundPlan estimates, DataLayout layout, SessionValues session, PlanNotes notes) {
        DistributedPlan plan = schedule.plan();
        ListMultimap<Integer, Task> tasksByStage = Multimaps.index(plan.tasks(), Task::stageId);
        NodeFormatter nodeFormatter = new NodeFormatter(plan.tables(), session);
        List<String> lines = new ArrayList<>();
        for (Stage stage : plan.stages()) {
            lines.addAll(
                    0,
                    Streams.mapWithIndex(
                                    nodeFormatter.formatStage(stage.root()).stream(),
                                    (line, nodeIndex) -> line + notes.describeOperator(stage.id(), (int) nodeIndex))
                            .toList());
            lines.addAll(0, Lists.transform(notes.describeStage(stage.id()), note -> "  " + note));
            List<Task> tasks = tasksByStage.get(stage.id());
            int shardCount = tasks.stream()
                    .mapToInt(task -> task.scans().stream()
                            .mapToInt(scan -> scan.shards().length)
                            .max()
                            .orElse(0))
                    .sum();
            lines.addFirst(String.format(
                    Locale.ROOT,
                    "Stage %d: %s  (phase=%d workers=%d threads=%d shards=%d rows=%.0f)",
                    stage.id(),
                    formatOutput(stage, nodeFormatter.getColumnNames(stage.id())),
                    stage.phase(),
                    tasks.size(),
                    tasks.stream().mapToInt(Task::threadCount).sum(),
                    shardCount,
                    schedule.stageRowCounts().get(stage.id())));
        }
        lines.addFirst("Distributed plan  " + formatEstimates(estimates));
        lines.addAll(formatVector(plan.vector(), layout));
        return lines;
    }

    private static String formatEstimates(BoundPlan plan) {
        StageTemplate root = plan.stages().getLast();
        return String.format(
                Locale.ROOT,
                "(cost=0.00..%.2f rows=%.0f width=%.0f)",
                plan.getTotalWork() / NANOS_PER_MILLI,
                root.rowCount(),
                root.rowBytes());
    }

    private static String formatOutput(Stage stage, List<String> columnNames) {
        if (stage.isMaterialized()) {
            return "materialize";
        }
        String destination = " to stage " + stage.consumerStageId() + formatGroups(stage.streamGroups());
        return switch (stage.getOutput()) {
            case Partitioning.Result _ -> "result";
            case Partitioning.Broadcast _ ->
                (stage.streamGroups().getFirst().consumers().length == 1 ? "gather" : "broadcast") + destination;
            case Partitioning.Hash hash ->
                "shuffle by " + String.join(", ", Lists.transform(hash.keyColumns(), columnNames::get))
                        + formatHotKeys(hash.hotKeys()) + destination;
            case Partitioning.Spread spread ->
                "shuffle by %s (%s hot keys %s)%s"
                        .formatted(
                                String.join(", ", Lists.transform(spread.keyColumns(), columnNames::get)),
                                spread.hotKeys().shardsByKeyHash().size(),
                                spread.spreadColumn() == Partitioning.Spread.ALL_PARTS
                                        ? "copied to their shards"
                                        : "spread by " + columnNames.get(spread.spreadColumn()),
                                destination);
            case Partitioning.ByShard _ -> "route by shard" + destination;
        };
    }

    /** The groups of a forwarded exchange have different worker maps, and those of an aligned one share theirs. */
    private static String formatGroups(List<StreamGroup> groups) {
        if (groups.size() == 1) {
            return "";
        }
        return groups.getFirst().partitioning() instanceof Partitioning.Broadcast
                        || !groups.getFirst()
                                .partitioning()
                                .equals(groups.getLast().partitioning())
                ? " in " + groups.size() + " groups"
                : ", moving only hot keys";
    }

    private static String formatHotKeys(Partitioning.HotKeys hotKeys) {
        return hotKeys.hashes().isEmpty()
                ? ""
                : " (%s hot keys %s)"
                        .formatted(hotKeys.hashes().size(), hotKeys.isReplicated() ? "replicated" : "spread");
    }

    private static List<String> formatVector(ResourceVector vector, DataLayout layout) {
        List<String> lines = new ArrayList<>();
        lines.add(
                "Resource vector: workers=%s threads=%s".formatted(vector.getWorkerCount(), vector.getTotalThreads()));
        Map<Integer, List<String>> namesByThreadCount = new TreeMap<>(Comparator.reverseOrder());
        for (int worker : vector.getWorkers()) {
            namesByThreadCount
                    .computeIfAbsent(vector.getThreads(worker), _ -> new ArrayList<>())
                    .add(layout.getWorkerName(worker));
        }
        namesByThreadCount
                .values()
                .forEach(names ->
                        names.sort(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder())));
        namesByThreadCount.forEach((threadCount, names) -> Lists.partition(names, MAX_LISTED_WORKER_COUNT)
                .forEach(lineNames -> lines.add("  threads=" + threadCount + " on " + String.join(", ", lineNames))));
        return lines;
    }
}
