package gangway.planner.physical;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.SpecialForms;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Costs;
import gangway.planner.physical.JoinStrategy.Movement;
import gangway.sql.algebra.Nullability;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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

    record Input(Locality locality, double rowCount, double rowBytes) {
        private Input moveTo(Locality newLocality) {
            return new Input(newLocality, rowCount, rowBytes);
        }
    }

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
    static double estimateJoinWork(
            PlanContext context, Input probe, Input build, JoinCondition condition, int taskCount) {
        double probeRowCount = probe.rowCount / (probe.locality.isPartitioned() ? taskCount : 1);
        double buildRowCount = build.rowCount / (build.locality.isPartitioned() ? taskCount : 1);
        double rowsPerKey = condition.residual().isEmpty()
                ? 1
                : Math.min(
                        buildRowCount,
                        build.rowCount
                                / context.estimateGroups(
                                        Lists.transform(condition.keys(), KeyPair::build), build.rowCount));
        boolean searchesPeriods = condition.periodSide() == JoinCondition.PeriodSide.BUILD;
        if (condition.keys().isEmpty() && !searchesPeriods) {
            return taskCount * Costs.estimateNestedLoop(probeRowCount, buildRowCount, build.rowBytes);
        }
        // A semi, anti or mark join stops testing a row at its first match.
        double testsPerRow = searchesPeriods || !condition.type().emitsPairs()
                ? Math.log(Math.max(1, rowsPerKey))
                : Math.max(0, rowsPerKey - 1);
        double matchedRowCount = Math.min(
                probeRowCount,
                probeRowCount
                        * (build.rowCount / rowsPerKey)
                        / (testsPerRow == 0
                                ? 1
                                : context.estimateGroups(
                                        Lists.transform(condition.keys(), KeyPair::probe), probe.rowCount)));
        return taskCount
                * (Costs.estimateHashJoin(probeRowCount, buildRowCount, build.rowBytes)
                        + Costs.estimateNestedLoop(matchedRowCount, testsPerRow, 0));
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
                    + estimateJoinWork(context, probe, build, condition, 1);
            int producerCount = Math.max(probe.locality.taskCount(), build.locality.taskCount());
            int taskCount = Costs.chooseTaskCount(work, producerCount, producerCount);
            addStrategy(
                    Movement.REPARTITION,
                    partitionBy(keys, KeyPair::probe, taskCount),
                    Movement.REPARTITION,
                    partitionBy(keys, KeyPair::build, taskCount),
                    keys);
            if (keys.size() == 1 && condition.allowsReplicatedBuild()) {
                addSkewStrategy(keys.getFirst(), taskCount);
            }
        }
    }

    /** Adds a two-sided shuffle that spreads the probe side's hot keys, so that no key tells the task of a row. */
    private void addSkewStrategy(KeyPair key, int taskCount) {
        List<Long> hotKeyHashes = new ArrayList<>();
        double replicatedFraction = 0;
        ColumnEstimate buildKey = context.estimateValues(key.build());
        boolean keepsNulls = key.nullsEqual() || condition.type().emitsUnmatchedProbeRows();
        for (Map.Entry<Long, Double> entry :
                context.estimateValues(key.probe()).getKeyFractions(keepsNulls).entrySet()) {
            if (Costs.isHotKey(entry.getValue(), taskCount)) {
                hotKeyHashes.add(entry.getKey());
                replicatedFraction += buildKey.getKeyFractions(key.nullsEqual())
                        .getOrDefault(entry.getKey(), 1 / buildKey.distinctCount());
            }
        }
        if (!hotKeyHashes.isEmpty()) {
            Locality locality = Locality.createPartitioned(Locality.FREE_SCHEME, List.of(), taskCount);
            Input sentBuild =
                    new Input(build.locality, build.rowCount * (1 + replicatedFraction * taskCount), build.rowBytes);
            double cost = Costs.weighWork(
                            estimateJoinWork(
                                    context, probe.moveTo(locality), sentBuild.moveTo(locality), condition, taskCount),
                            1.0 / taskCount)
                    + estimateMovement(probe, Movement.REPARTITION, 0, taskCount)
                    + estimateMovement(sentBuild, Movement.REPARTITION, 0, taskCount);
            strategies.add(new JoinStrategy(
                    Movement.REPARTITION, Movement.REPARTITION, List.of(key), hotKeyHashes, locality, cost));
        }
    }

    private void addStrategy(
            Movement probeMovement,
            Locality probeLocality,
            Movement buildMovement,
            Locality buildLocality,
            List<KeyPair> keys) {
        Locality locality = deriveLocality(probeLocality, buildLocality);
        int taskCount = locality.taskCount();
        double probeShare =
                estimateLargestShare(keys, KeyPair::probe, condition.type().emitsUnmatchedProbeRows());
        double buildShare =
                estimateLargestShare(keys, KeyPair::build, condition.type().emitsUnmatchedBuildRows());
        double joinWork = estimateJoinWork(
                context, probe.moveTo(probeLocality), build.moveTo(buildLocality), condition, taskCount);
        double cost = Costs.weighWork(joinWork, Math.max(1.0 / taskCount, probeShare))
                + (probeMovement == Movement.REPARTITION ? Costs.estimateSkew(joinWork, probeShare, taskCount) : 0)
                + estimateMovement(probe, probeMovement, probeShare, taskCount)
                + estimateMovement(build, buildMovement, buildShare, taskCount);
        if (Double.isFinite(cost)) {
            strategies.add(new JoinStrategy(probeMovement, buildMovement, keys, List.of(), locality, cost));
        }
    }

    /** Returns the fraction of one side's rows that have its most frequent key, or 0 if nothing is repartitioned. */
    private double estimateLargestShare(
            List<KeyPair> keys, Function<KeyPair, Expression> side, boolean emitsUnmatchedRows) {
        double share = keys.isEmpty() ? 0 : 1;
        for (KeyPair key : keys) {
            share *= context.estimateValues(side.apply(key))
                    .estimateLargestShare(emitsUnmatchedRows || key.nullsEqual());
        }
        return share;
    }

    private double estimateMovement(Input input, Movement movement, double largestKeyShare, int consumerCount) {
        int producerCount = input.locality.taskCount();
        double transferWork = Costs.estimateTransfer(input.rowCount, input.rowBytes);
        return switch (movement) {
            case NONE -> 0;
            case GATHER -> Costs.estimateExchange(transferWork, producerCount, 1, 1);
            case BROADCAST -> Costs.estimateBroadcast(transferWork, producerCount, consumerCount);
            case REPARTITION ->
                Costs.estimateExchange(
                        transferWork
                                + context.estimateTextHashing(
                                                Lists.transform(condition.keys(), KeyPair::probe), input.rowCount)
                                        / 2,
                        producerCount,
                        consumerCount,
                        largestKeyShare);
        };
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

    /** The key of a side that is padded with NULLs no longer tells the partition of a row. */
    private Locality deriveLocality(Locality probeLocality, Locality buildLocality) {
        return switch (condition.type()) {
            case LEFT, SEMI, ANTI, MARK, NULL_AWARE_MARK -> probeLocality.shareStage(buildLocality);
            case RIGHT, RIGHT_SEMI, RIGHT_ANTI -> buildLocality.shareStage(probeLocality);
            case FULL -> probeLocality.shareStage(buildLocality).withKeys(mergeKeys(probeLocality, buildLocality));
            case INNER -> {
                Locality locality = probeLocality.shareStage(buildLocality);
                for (KeyPair key : condition.keys()) {
                    locality = locality.addEquality(key.probe(), key.build()).addEquality(key.build(), key.probe());
                }
                yield locality;
            }
        };
    }

    /** Returns the partitioning key of a full join's output: the {@code coalesce} of each key column's two sides. */
    private List<Set<Expression>> mergeKeys(Locality probeLocality, Locality buildLocality) {
        List<Set<Expression>> keys = new ArrayList<>();
        Streams.forEachPair(probeLocality.keys().stream(), buildLocality.keys().stream(), (probeKeys, buildKeys) -> {
            keys.add(new HashSet<>());
            for (KeyPair key : condition.keys()) {
                if (probeKeys.contains(key.probe())
                        && buildKeys.contains(key.build())
                        && key.probe().type().equals(key.build().type())
                        && isNullInPaddedRow(key.probe())
                        && isNullInPaddedRow(key.build())) {
                    keys.getLast().add(SpecialForms.createCoalesce(List.of(key.probe(), key.build())));
                    keys.getLast().add(SpecialForms.createCoalesce(List.of(key.build(), key.probe())));
                }
            }
        });
        return keys.stream().anyMatch(Set::isEmpty) ? List.of() : keys;
    }

    private static boolean isNullInPaddedRow(Expression key) {
        return Nullability.propagatesNull(key, Expressions.getColumnIndexes(key));
    }
}
