package gangway.planner.physical;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.SpecialForms;
import gangway.plan.node.JoinType;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Costs;
import gangway.planner.physical.JoinStrategy.Movement;
import gangway.sql.algebra.Nullability;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
        Spreading probeSpreading = probe.locality.spreading();
        Spreading buildSpreading = build.locality.spreading();
        if (!probe.locality.canShareStage(build.locality)) {
            return false;
        }
        if (probeSpreading == null || buildSpreading == null) {
            return areEquated(probe.locality.keys(), build.locality.keys());
        }
        return probeSpreading.hasSameMap(buildSpreading)
                && areEquated(probeSpreading.keys(), buildSpreading.keys())
                && (!probeSpreading.dividesKeys()
                        || areEquated(List.of(probeSpreading.spreadKeys()), List.of(buildSpreading.spreadKeys())));
    }

    private boolean areEquated(List<Set<Expression>> probeKeys, List<Set<Expression>> buildKeys) {
        return !probeKeys.isEmpty()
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
        List<KeyPair> probeKeys = matchKeys(probe.locality.keys(), KeyPair::probe);
        if (!probeKeys.isEmpty()) {
            addStrategy(
                    Movement.NONE,
                    probe.locality,
                    Movement.REPARTITION,
                    partitionBy(probeKeys, KeyPair::build, probe.locality.taskCount()),
                    probeKeys);
        }
        List<KeyPair> buildKeys = matchKeys(build.locality.keys(), KeyPair::build);
        if (!buildKeys.isEmpty()) {
            addStrategy(
                    Movement.REPARTITION,
                    partitionBy(buildKeys, KeyPair::probe, build.locality.taskCount()),
                    Movement.NONE,
                    build.locality,
                    buildKeys);
        }
        addSpreadStrategies(/* isProbeSpread= */ true);
        addSpreadStrategies(/* isProbeSpread= */ false);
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

    /** Adds the strategies that use the distribution key of one side, if that is spread and joined on that key. */
    private void addSpreadStrategies(boolean isProbeSpread) {
        Locality spreadLocality = isProbeSpread ? probe.locality : build.locality;
        Function<KeyPair, Expression> spreadSide = isProbeSpread ? KeyPair::probe : KeyPair::build;
        Spreading spreading = spreadLocality.spreading();
        List<KeyPair> keys = spreading == null ? List.of() : matchKeys(spreading.keys(), spreadSide);
        if (spreading == null || keys.isEmpty()) {
            return;
        }
        List<KeyPair> spreadKeys = matchKeys(List.of(spreading.spreadKeys()), spreadSide);
        // Each part would emit a copied row that the join emits by itself, as an outer or anti join does.
        if (!spreadKeys.isEmpty()
                || (isProbeSpread ? condition.allowsReplicatedBuild() : condition.allowsReplicatedProbe())) {
            addSpreadingMovement(isProbeSpread, spreading, keys, spreadKeys);
        }
        if (keys.size() < condition.getPartitionKeys().size()) {
            int taskCount = spreadLocality.taskCount();
            addStrategy(
                    Movement.REPARTITION,
                    partitionBy(keys, KeyPair::probe, taskCount),
                    Movement.REPARTITION,
                    partitionBy(keys, KeyPair::build, taskCount),
                    keys);
            if (spreadKeys.isEmpty()) {
                addRespreadingStrategy(spreading, keys, spreadSide, taskCount);
            }
        }
    }

    /** Adds the strategy that divides the hot keys of both sides by the best other join key, and leaves the other keys in their shards. */
    private void addRespreadingStrategy(
            Spreading spreading, List<KeyPair> keys, Function<KeyPair, Expression> spreadSide, int taskCount) {
        List<Expression> probeKeys = Lists.transform(keys, KeyPair::probe);
        List<Expression> buildKeys = Lists.transform(keys, KeyPair::build);
        KeyPair spreadKey = condition.getPartitionKeys().stream()
                .filter(key -> !keys.contains(key))
                .max(Comparator.comparingDouble(
                        key -> context.estimateValues(spreadSide.apply(key)).distinctCount()))
                .orElse(null);
        if (spreadKey == null
                || !hasOrigin(probe, probeKeys, spreading.shardCount())
                || !hasOrigin(build, buildKeys, spreading.shardCount())) {
            return;
        }
        Locality shards = Locality.createPartitioned(spreading.shardCount(), List.of(), taskCount);
        Locality probeLocality = shards.withSpreading(spreading.withKeys(probeKeys, List.of(spreadKey.probe())));
        Locality buildLocality = shards.withSpreading(spreading.withKeys(buildKeys, List.of(spreadKey.build())));
        double share = spreading.estimateLargestShare()
                * context.estimateValues(spreadSide.apply(spreadKey)).estimateLargestShare(true);
        double joinWork = estimateJoinWork(
                context, probe.moveTo(probeLocality), build.moveTo(buildLocality), condition, taskCount);
        double cost = Costs.weighWork(joinWork, Math.max(1.0 / taskCount, share))
                + estimateMovement(probe, Movement.SPREAD, share, taskCount, /* isAligned= */ true)
                + estimateMovement(build, Movement.SPREAD, share, taskCount, /* isAligned= */ true);
        if (Double.isFinite(cost)) {
            strategies.add(new JoinStrategy(
                    Movement.SPREAD,
                    Movement.SPREAD,
                    Stream.concat(keys.stream(), Stream.of(spreadKey)).toList(),
                    List.of(),
                    spreading,
                    deriveLocality(probeLocality, buildLocality),
                    cost));
        }
    }

    /** Adds the strategy that leaves the spread side in place, and sends the other side's rows to its shards. */
    private void addSpreadingMovement(
            boolean isProbeSpread, Spreading spreading, List<KeyPair> keys, List<KeyPair> spreadKeys) {
        Input spread = isProbeSpread ? probe : build;
        Input moved = isProbeSpread ? build : probe;
        Function<KeyPair, Expression> movedSide = isProbeSpread ? KeyPair::build : KeyPair::probe;
        List<Expression> movedKeys = keys.stream().map(movedSide).toList();
        Movement movement = spreadKeys.isEmpty() ? Movement.COPY_TO_PARTS : Movement.SPREAD;
        int taskCount = spread.locality.taskCount();
        // The joins that allow copies emit no moved row by itself, so their output has the locality of the spread side.
        Locality movedLocality = spread.locality.withSpreading(
                spreading.withKeys(movedKeys, spreadKeys.stream().map(movedSide).toList()));
        double sentRowCount = moved.rowCount
                * (spreadKeys.isEmpty()
                        ? 1 + estimateCopiesPerRow(spreading, movedKeys, moved.rowCount, taskCount)
                        : 1);
        Input placed = new Input(movedLocality, sentRowCount, moved.rowBytes);
        double joinWork = estimateJoinWork(
                context, isProbeSpread ? probe : placed, isProbeSpread ? placed : build, condition, taskCount);
        double cost = Costs.weighWork(joinWork, 1.0 / taskCount)
                + estimateMovement(
                        placed.moveTo(moved.locality),
                        movement,
                        0,
                        taskCount,
                        hasOrigin(moved, movedKeys, spreading.shardCount()));
        // The output of an inner join takes the locality of the first input, and only the spread side knows its spread
        // column.
        boolean isSpreadFirst = isProbeSpread || condition.type() == JoinType.INNER;
        if (Double.isFinite(cost)) {
            strategies.add(new JoinStrategy(
                    isProbeSpread ? Movement.NONE : movement,
                    isProbeSpread ? movement : Movement.NONE,
                    Stream.concat(keys.stream(), spreadKeys.stream()).toList(),
                    List.of(),
                    spreading,
                    isSpreadFirst
                            ? deriveLocality(spread.locality, movedLocality)
                            : deriveLocality(movedLocality, spread.locality),
                    cost));
        }
    }

    /** Returns how many further copies of a row with {@code keys} the parts of the hot keys need, on average. */
    private double estimateCopiesPerRow(Spreading spreading, List<Expression> keys, double rowCount, int taskCount) {
        double copyCount = spreading.countParts() / context.estimateGroups(keys, rowCount);
        if (keys.size() == 1) {
            for (Map.Entry<Long, Double> entry :
                    context.estimateValues(keys.getFirst()).frequentFractions().entrySet()) {
                int partCount = spreading
                        .hotKeys()
                        .listShards(entry.getKey(), spreading.shardCount())
                        .size();
                copyCount += entry.getValue() * (partCount - 1);
            }
        }
        return Math.min(copyCount, taskCount - 1);
    }

    /** Returns whether only hot keys move if {@code input} is sent by {@code keys} to {@code shardCount} partitions. */
    private static boolean hasOrigin(Input input, List<Expression> keys, int shardCount) {
        return input.locality.getShardCount() == shardCount && input.locality.findOrigin(keys) != null;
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
                    + estimateMovement(probe, Movement.REPARTITION, 0, taskCount, /* isAligned= */ false)
                    + estimateMovement(sentBuild, Movement.REPARTITION, 0, taskCount, /* isAligned= */ false);
            strategies.add(new JoinStrategy(
                    Movement.REPARTITION, Movement.REPARTITION, List.of(key), hotKeyHashes, null, locality, cost));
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
        int shardCount = probe.locality.getShardCount();
        boolean isAligned = (probe.locality.spreading() != null || build.locality.spreading() != null)
                && hasOrigin(probe, Lists.transform(keys, KeyPair::probe), shardCount)
                && hasOrigin(build, Lists.transform(keys, KeyPair::build), shardCount);
        double cost = Costs.weighWork(joinWork, Math.max(1.0 / taskCount, probeShare))
                + (probeMovement == Movement.REPARTITION ? Costs.estimateSkew(joinWork, probeShare, taskCount) : 0)
                + estimateMovement(probe, probeMovement, probeShare, taskCount, isAligned)
                + estimateMovement(build, buildMovement, buildShare, taskCount, isAligned);
        if (Double.isFinite(cost)) {
            strategies.add(new JoinStrategy(probeMovement, buildMovement, keys, List.of(), null, locality, cost));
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

    private double estimateMovement(
            Input input, Movement movement, double largestKeyShare, int consumerCount, boolean isAligned) {
        int producerCount = input.locality.taskCount();
        double transferWork = isAligned
                ? Costs.estimateTransfer(input.rowCount, input.rowBytes)
                : context.estimateRemoteTransfer(input.rowCount, input.rowBytes);
        return switch (movement) {
            case NONE -> 0;
            case GATHER -> Costs.estimateExchange(transferWork, producerCount, 1, 1);
            case BROADCAST -> Costs.estimateBroadcast(transferWork, producerCount, consumerCount);
            case REPARTITION, SPREAD, COPY_TO_PARTS -> {
                double work = transferWork
                        + context.estimateTextHashing(Lists.transform(condition.keys(), KeyPair::probe), input.rowCount)
                                / 2;
                yield isAligned
                        ? Costs.estimateAlignedExchange(work, Math.max(producerCount, consumerCount), largestKeyShare)
                        : Costs.estimateExchange(work, producerCount, consumerCount, largestKeyShare);
            }
        };
    }

    private static Movement getGatherMovement(Input input) {
        return input.locality.isPartitioned() ? Movement.GATHER : Movement.NONE;
    }

    private static Locality partitionBy(List<KeyPair> keys, Function<KeyPair, Expression> side, int taskCount) {
        return Locality.createPartitioned(
                Locality.FREE_SCHEME, keys.stream().map(side).toList(), taskCount);
    }

    /** Returns one join key for each of {@code keySets}, or none if a key column is not joined. */
    private List<KeyPair> matchKeys(List<Set<Expression>> keySets, Function<KeyPair, Expression> side) {
        List<KeyPair> matchedKeys = new ArrayList<>();
        for (Set<Expression> equalKeys : keySets) {
            condition.getPartitionKeys().stream()
                    .filter(key -> equalKeys.contains(Locality.stripCasts(side.apply(key))))
                    .findFirst()
                    .ifPresent(matchedKeys::add);
        }
        return matchedKeys.size() == keySets.size() ? matchedKeys : List.of();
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
