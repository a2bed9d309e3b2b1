package gangway.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.engine.context.ScannedShards;
import gangway.engine.context.TaskContext;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.pipeline.StreamingOperator;
import gangway.expression.Expression;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a join, aggregation or window whose keys include the distribution key for one group of the task's shards at a time. Its
 * tables are then small enough for the CPU cache, and each driver builds its own. Thread-safe. See journal/shard-groups.md.
 */
final class ShardGroups {
    /** Each of {@code keys} lists output columns that hold the distribution key of the shard from which a row stems. */
    private record Locality(int layoutId, BitSet shards, List<List<Integer>> keys) {
        Locality mapKeys(IntUnaryOperator outputByInput) {
            return new Locality(
                    layoutId,
                    shards,
                    keys.stream()
                            .map(key ->
                                    key.stream().map(outputByInput::applyAsInt).toList())
                            .filter(key -> !key.contains(-1))
                            .toList());
        }

        boolean isKeptTogetherBy(List<Integer> columns) {
            return keys.stream().anyMatch(columns::containsAll);
        }
    }

    /** The steps of one group. They all run on one driver, which sets the other fields first. */
    private static final class Group {
        List<Step> steps = List.of();

        @Nullable
        Operator output;

        boolean isSkipped;
    }

    /** Plans the node for the shards of {@code context}. Its scans are skipped if {@code isSkipped} says so when they start. */
    @FunctionalInterface
    interface GroupPlanner {
        List<Step> planSteps(TaskContext context, BooleanSupplier isSkipped, OperatorFactory consumer);
    }

    private final Queue<Group> groups = new ConcurrentLinkedQueue<>();
    private final OperatorFactory consumer;

    private ShardGroups(OperatorFactory consumer) {
        this.consumer = consumer;
    }

    /** Returns the step that pushes the rows of {@code node} to {@code consumer}, or null if its shards are not to be divided. */
    static @Nullable Step tryPlanStep(
            PlanNode node, TaskContext context, GroupPlanner planner, OperatorFactory consumer) {
        Locality locality =
                node instanceof PlanNode.Join || node instanceof PlanNode.Aggregate || node instanceof PlanNode.Window
                        ? findLocality(node, context)
                        : null;
        int groupCount = locality == null ? 1 : context.chooseShardGroupCount(locality.shards.cardinality());
        if (locality == null || groupCount <= 1) {
            return null;
        }
        int[] shards = locality.shards.stream().toArray();
        ShardGroups shardGroups = new ShardGroups(consumer);
        for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
            BitSet groupShards = new BitSet();
            for (int index = groupIndex; index < shards.length; index += groupCount) {
                groupShards.set(shards[index]);
            }
            Group group = new Group();
            group.steps = planner.planSteps(
                    context.selectShards(groupShards), () -> group.isSkipped, _ -> requireNonNull(group.output));
            shardGroups.groups.add(group);
        }
        return _ -> shardGroups::runGroups;
    }

    /** Runs the groups that no other driver has taken. All of them share one consumer, which therefore finishes only once. */
    private void runGroups(Driver driver) {
        Pipeline pipeline = new Pipeline(consumer, driver);
        Operator output = new StreamingOperator(pipeline) {
            @Override
            public void processBatch(Batch batch) {
                pipeline.processBatch(batch);
            }

            @Override
            public void finish() {}
        };
        for (Group group = groups.poll(); group != null; group = groups.poll()) {
            group.output = output;
            group.isSkipped = !output.needsInput();
            group.steps.forEach(step -> step.runAlone(driver));
        }
        pipeline.finish();
    }

    /** Returns null unless the rows of {@code node} are the union of its rows for each shard. */
    private static @Nullable Locality findLocality(PlanNode node, TaskContext context) {
        if (node instanceof PlanNode.TableScan scan) {
            return findScanLocality(scan, context.findShards(scan));
        }
        if (node instanceof PlanNode.Join join) {
            Locality probe = findLocality(join.probe(), context);
            Locality build = probe == null ? null : findLocality(join.build(), context);
            return probe == null || build == null ? null : findJoinLocality(join, probe, build);
        }
        Locality input = node instanceof PlanNode.Unary unary ? findLocality(unary.input(), context) : null;
        if (input == null) {
            return null;
        }
        return switch (node) {
            case PlanNode.Filter _ -> input;
            case PlanNode.Project project ->
                input.mapKeys(column -> Iterables.indexOf(
                        project.expressions(),
                        expression -> expression instanceof Expression.ColumnReference reference
                                && reference.index() == column));
            case PlanNode.Aggregate aggregate
            when aggregate.step() == PlanNode.Aggregate.Step.SINGLE
                    && input.isKeptTogetherBy(aggregate.groupColumns()) ->
                input.mapKeys(aggregate.groupColumns()::indexOf);
            case PlanNode.Window window when input.isKeptTogetherBy(window.partitionColumns()) -> input;
            case PlanNode.RankLimit limit when input.isKeptTogetherBy(limit.partitionColumns()) -> input;
            default -> null;
        };
    }

    private static @Nullable Locality findScanLocality(PlanNode.TableScan scan, @Nullable ScannedShards scanned) {
        if (scanned == null || scanned.keyColumnIds().isEmpty()) {
            return null;
        }
        BitSet shards = new BitSet();
        Arrays.stream(scanned.shards()).forEach(shards::set);
        return new Locality(scanned.layoutId(), shards, List.of(scanned.keyColumnIds()))
                .mapKeys(columnId -> Iterables.indexOf(scan.columns(), column -> column.id() == columnId));
    }

    private static @Nullable Locality findJoinLocality(PlanNode.Join join, Locality probe, Locality build) {
        // A NULL in the comparison of NOT IN affects the rows of every shard.
        if (join.type() == JoinType.NULL_AWARE_MARK
                || probe.layoutId != build.layoutId
                || probe.keys.stream()
                        .noneMatch(probeKey ->
                                build.keys.stream().anyMatch(buildKey -> equatesKeys(join, probeKey, buildKey)))) {
            return null;
        }
        // The NULLs with which a join pads a side would be in every shard.
        int probeWidth = join.probe().getOutputTypes().size();
        List<List<Integer>> keys = new ArrayList<>(join.type().emitsUnmatchedBuildRows() ? List.of() : probe.keys);
        keys.addAll(
                join.type().emitsUnmatchedProbeRows() ? List.of() : build.mapKeys(column -> probeWidth + column).keys);
        BitSet shards = (BitSet) probe.shards.clone();
        shards.or(build.shards);
        return new Locality(probe.layoutId, shards, keys).mapKeys(join.outputColumns()::indexOf);
    }

    private static boolean equatesKeys(PlanNode.Join join, List<Integer> probeKey, List<Integer> buildKey) {
        return probeKey.size() == buildKey.size()
                && IntStream.range(0, probeKey.size())
                        .allMatch(index -> join.keys().stream()
                                .anyMatch(key -> key.probeColumn() == probeKey.get(index)
                                        && key.buildColumn() == buildKey.get(index)));
    }
}
