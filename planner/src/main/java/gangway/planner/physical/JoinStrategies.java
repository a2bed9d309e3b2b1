package gangway.planner.physical;

import com.google.common.collect.Lists;
import gangway.expression.Expression;
import gangway.planner.cost.Costs;
import gangway.planner.physical.JoinStrategy.Movement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Enumerates and prices the correct ways to distribute one join. */
final class JoinStrategies {
    private final PlanContext context;
    private final Input probe;
    private final Input build;
    private final JoinCondition condition;
    private final List<JoinStrategy> strategies = new ArrayList<>();

    record Input(Locality locality, double rowCount, double rowBytes) {}

    private JoinStrategies(PlanContext context, Input probe, Input build, JoinCondition condition) {
        this.context = context;
        this.probe = probe;
        this.build = build;
        this.condition = condition;
    }

    /** Returns at least one strategy. */
    static List<JoinStrategy> enumerateStrategies(
            PlanContext context, Input probe, Input build, JoinCondition condition) {
        JoinStrategies enumerator = new JoinStrategies(context, probe, build, condition);
        if (enumerator.needsNoMovement()) {
            enumerator.addStrategy(Movement.NONE, probe.locality, Movement.NONE, build.locality, List.of());
        } else {
            enumerator.addMovingStrategies();
        }
        return enumerator.strategies;
    }

    /** Returns the work of all tasks of a join whose inputs are in place. */
    static double estimateJoinWork(Input probe, Input build, JoinCondition condition, int taskCount) {
        double probeRowCount = probe.rowCount / (probe.locality.isPartitioned() ? taskCount : 1);
        double buildRowCount = build.rowCount / (build.locality.isPartitioned() ? taskCount : 1);
        return taskCount
                * (condition.keys().isEmpty()
                        ? Costs.estimateNestedLoop(probeRowCount, buildRowCount, build.rowBytes)
                        : Costs.estimateHashJoin(probeRowCount, buildRowCount, build.rowBytes));
    }

    private boolean needsNoMovement() {
        if (!probe.locality.isPartitioned()) {
            return !build.locality.isPartitioned()
                    || (probe.locality.isReplicated() && condition.allowsReplicatedProbe());
        }
        return build.locality.isReplicated() ? condition.allowsReplicatedBuild() : areColocated();
    }

    private boolean areColocated() {
        List<Set<Expression>> probeKeys = probe.locality.keys();
        List<Set<Expression>> buildKeys = build.locality.keys();
        return probe.locality.canShareStage(build.locality)
                && !probeKeys.isEmpty()
                && probeKeys.size() == buildKeys.size()
                && IntStream.range(0, probeKeys.size())
                        .allMatch(index -> condition.getPartitionKeys().stream()
                                .anyMatch(key -> probeKeys.get(index).contains(Locality.stripCasts(key.probe()))
                                        && buildKeys.get(index).contains(Locality.stripCasts(key.build()))));
    }

    private void addMovingStrategies() {
        addStrategy(getGatherMovement(probe), Locality.SINGLE, getGatherMovement(build), Locality.SINGLE, List.of());
        if (probe.locality.isPartitioned() && condition.allowsReplicatedBuild()) {
            addStrategy(Movement.NONE, probe.locality, Movement.BROADCAST, Locality.REPLICATED, List.of());
        }
        if (build.locality.isPartitioned() && condition.allowsReplicatedProbe()) {
            addStrategy(Movement.BROADCAST, Locality.REPLICATED, Movement.NONE, build.locality, List.of());
        }
        List<KeyPair> probeKeys = matchKeys(probe.locality, KeyPair::probe);
        if (!probeKeys.isEmpty()) {
            addStrategy(
                    Movement.NONE,
                    probe.locality,
                    Movement.REPARTITION,
                    partitionBy(probeKeys, KeyPair::build, probe.locality.taskCount()),
                    probeKeys);
        }
        List<KeyPair> buildKeys = matchKeys(build.locality, KeyPair::build);
        if (!buildKeys.isEmpty()) {
            addStrategy(
                    Movement.REPARTITION,
                    partitionBy(buildKeys, KeyPair::probe, build.locality.taskCount()),
                    Movement.NONE,
                    build.locality,
                    buildKeys);
        }
        List<KeyPair> keys = condition.getPartitionKeys();
        if (!keys.isEmpty()) {
            double work = Costs.estimateTransfer(probe.rowCount, probe.rowBytes)
                    + Costs.estimateTransfer(build.rowCount, build.rowBytes)
                    + estimateJoinWork(probe, build, condition, 1);
            int producerCount = Math.max(probe.locality.taskCount(), build.locality.taskCount());
            int taskCount = Costs.chooseTaskCount(work, producerCount, producerCount);
            addStrategy(
                    Movement.REPARTITION,
                    partitionBy(keys, KeyPair::probe, taskCount),
                    Movement.REPARTITION,
                    partitionBy(keys, KeyPair::build, taskCount),
                    keys);
        }
    }

    private static Movement getGatherMovement(Input input) {
        return input.locality.isPartitioned() ? Movement.GATHER : Movement.NONE;
    }

    private static Locality partitionBy(List<KeyPair> keys, Function<KeyPair, Expression> side, int taskCount) {
        return Locality.createPartitioned(
                Locality.FREE_SCHEME, keys.stream().map(side).toList(), taskCount);
    }

    /** Returns one join key for each key column of {@code locality}, or none if a key column is not joined. */
    private List<KeyPair> matchKeys(Locality locality, Function<KeyPair, Expression> side) {
        List<KeyPair> matchedKeys = new ArrayList<>();
        for (Set<Expression> equalKeys : locality.keys()) {
            condition.getPartitionKeys().stream()
                    .filter(key -> equalKeys.contains(Locality.stripCasts(side.apply(key))))
                    .findFirst()
                    .ifPresent(matchedKeys::add);
        }
        return matchedKeys.size() == locality.keys().size() ? matchedKeys : List.of();
    }

    private void addStrategy(
            Movement probeMovement,
            Locality probeLocality,
            Movement buildMovement,
            Locality buildLocality,
            List<KeyPair> keys) {
        Locality locality = deriveLocality(probeLocality, buildLocality);
        int taskCount = locality.taskCount();
        double joinWork = estimateJoinWork(
                new Input(probeLocality, probe.rowCount, probe.rowBytes),
                new Input(buildLocality, build.rowCount, build.rowBytes),
                condition,
                taskCount);
        double cost = Costs.weighWork(joinWork, 1.0 / taskCount)
                + estimateMovement(probe, probeMovement, Lists.transform(keys, KeyPair::probe), taskCount)
                + estimateMovement(build, buildMovement, Lists.transform(keys, KeyPair::build), taskCount);
        if (Double.isFinite(cost)) {
            strategies.add(new JoinStrategy(probeMovement, buildMovement, keys, locality, cost));
        }
    }

    /** The key of a side that is padded with NULLs no longer tells the partition of a row. */
    private Locality deriveLocality(Locality probeLocality, Locality buildLocality) {
        return switch (condition.type()) {
            case LEFT, SEMI, ANTI, MARK, NULL_AWARE_MARK -> probeLocality.shareStage(buildLocality);
            case RIGHT, RIGHT_SEMI, RIGHT_ANTI -> buildLocality.shareStage(probeLocality);
            case FULL -> probeLocality.shareStage(buildLocality).withKeys(List.of());
            case INNER -> {
                Locality locality = probeLocality.shareStage(buildLocality);
                for (KeyPair key : condition.keys()) {
                    locality = locality.addEquality(key.probe(), key.build()).addEquality(key.build(), key.probe());
                }
                yield locality;
            }
        };
    }

    private double estimateMovement(Input input, Movement movement, List<Expression> keys, int consumerCount) {
        int producerCount = input.locality.taskCount();
        double transferWork = Costs.estimateTransfer(input.rowCount, input.rowBytes);
        return switch (movement) {
            case NONE -> 0;
            case GATHER -> Costs.estimateExchange(transferWork, producerCount, 1, 1);
            case BROADCAST -> Costs.estimateBroadcast(transferWork, producerCount, consumerCount);
            case REPARTITION ->
                Costs.estimateExchange(
                        transferWork, producerCount, consumerCount, 1 / context.estimateGroups(keys, input.rowCount));
        };
    }
}
