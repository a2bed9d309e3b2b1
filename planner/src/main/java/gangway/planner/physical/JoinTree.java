package gangway.planner.physical;

import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import java.util.List;

/**
 * One way to join a set of a graph's inputs.
 *
 * @param cost of the whole tree, without its inputs
 * @param isAggregated whether the tree contains a {@link PartialAggregation}, so that its rows carry aggregate states
 */
record JoinTree(long inputs, Operator operator, Locality locality, double rowCount, double cost, boolean isAggregated) {
    sealed interface Operator {}

    record Input(Subplan plan) implements Operator {}

    /** A join, and the filters on its output. */
    record BinaryJoin(
            JoinTree probe, JoinTree build, JoinCondition condition, JoinStrategy strategy, List<Expression> filters)
            implements Operator {}

    /** The first scan of {@code shuffle}, which emits only the columns of the condition, and the shard. */
    record KeyScan(KeyShuffle shuffle) implements Operator {}

    /** The rows of the second scan of {@code shuffle} whose keys {@code keyJoin} has emitted, and the filters on them. */
    record KeyLookup(KeyShuffle shuffle, JoinTree keyJoin, List<Expression> filters) implements Operator {}

    /** The partial step of the aggregation above the joins, grouped by all columns that are needed later. {@code isPadded} tells whether it is the right input of a left join. */
    record PartialAggregation(JoinTree input, List<ColumnReference> keys, boolean isPadded) implements Operator {}
}
