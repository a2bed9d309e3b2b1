package gangway.planner.physical;

import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.node.JoinType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one join computes.
 *
 * @param mark the column that a mark join adds, otherwise null
 */
record JoinCondition(
        JoinType type,
        List<KeyPair> keys,
        List<Expression> residual,
        @Nullable ColumnReference mark,
        PeriodSide periodSide) {
    /** The input whose rows are periods, in which the residual looks up a value of the other input. */
    enum PeriodSide {
        NONE,
        PROBE,
        BUILD
    }

    /** Returns the same join with probe and build side exchanged, or null if the engine has no such join. */
    @Nullable
    JoinCondition swapSides() {
        JoinType swappedType = switch (type) {
            case INNER, FULL -> type;
            case LEFT -> JoinType.RIGHT;
            case RIGHT -> JoinType.LEFT;
            case SEMI -> JoinType.RIGHT_SEMI;
            case RIGHT_SEMI -> JoinType.SEMI;
            case ANTI -> JoinType.RIGHT_ANTI;
            case RIGHT_ANTI -> JoinType.ANTI;
            case MARK, NULL_AWARE_MARK -> null;
        };
        return swappedType == null
                ? null
                : new JoinCondition(
                        swappedType,
                        keys.stream().map(KeyPair::swapSides).toList(),
                        residual,
                        mark,
                        switch (periodSide) {
                            case NONE -> PeriodSide.NONE;
                            case PROBE -> PeriodSide.BUILD;
                            case BUILD -> PeriodSide.PROBE;
                        });
    }

    /**
     * Returns the keys by which the inputs may be partitioned. The comparison of {@code IN} is not among them, because
     * a NULL on the build side changes the mark of probe rows in every partition.
     */
    List<KeyPair> getPartitionKeys() {
        return type == JoinType.NULL_AWARE_MARK ? keys.subList(0, keys.size() - 1) : keys;
    }

    /** Returns whether the join is correct if each task has all build rows and a part of the probe rows. */
    boolean allowsReplicatedBuild() {
        return !type.emitsUnmatchedBuildRows() && type != JoinType.RIGHT_SEMI;
    }

    /** Returns whether the join is correct if each task has all probe rows and a part of the build rows. */
    boolean allowsReplicatedProbe() {
        return !type.emitsUnmatchedProbeRows() && type != JoinType.SEMI;
    }

    List<Expression> getExpressions() {
        return Stream.concat(keys.stream().flatMap(key -> Stream.of(key.probe(), key.build())), residual.stream())
                .toList();
    }
}
