package gangway.planner.physical;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Cast;
import gangway.plan.catalog.HotKeyMap;
import gangway.planner.cost.Cardinality;
import gangway.planner.template.RowOrigin;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of a subplan are divided between the tasks of its stage.
 *
 * @param scheme for partitioned rows, what decides the partitions: inputs can share a stage if their schemes are equal,
 *     or if one is {@link #FREE_SCHEME}
 * @param keys the hash key that gives the partition of each row, as the equal expressions of each key column; empty if
 *     there is none
 * @param taskCount an estimate
 * @param spreading what is known if hot keys are spread. {@code keys} is then empty, so a rule that ignores this
 *     component assumes no locality.
 */
record Locality(
        Kind kind,
        int scheme,
        List<Set<Expression>> keys,
        int taskCount,
        @Nullable Spreading spreading) {
    /** The scheme of a hash exchange, which produces whatever partitions its consumer stage has. */
    static final int FREE_SCHEME = 0;

    static final Locality REPLICATED = new Locality(Kind.REPLICATED, FREE_SCHEME, List.of(), 1, null);
    static final Locality SINGLE = new Locality(Kind.SINGLE, FREE_SCHEME, List.of(), 1, null);

    enum Kind {
        /** Every task has the same, complete rows, whatever the number of tasks. */
        REPLICATED,
        /** The stage must have exactly one task. */
        SINGLE,
        /** Each row is in exactly one task. */
        PARTITIONED
    }

    Locality {
        checkArgument(spreading == null || keys.isEmpty(), "keys %s do not give the partition of spread rows", keys);
    }

    static Locality createPartitioned(int scheme, List<? extends Expression> keys, int taskCount) {
        return new Locality(Kind.PARTITIONED, scheme, toKeySets(keys), taskCount, null);
    }

    static List<Set<Expression>> toKeySets(List<? extends Expression> keys) {
        return keys.stream().map(key -> Set.of(stripCasts(key))).toList();
    }

    boolean isPartitioned() {
        return kind == Kind.PARTITIONED;
    }

    boolean isReplicated() {
        return kind == Kind.REPLICATED;
    }

    boolean hasFreeWidth() {
        return isPartitioned() && scheme == FREE_SCHEME;
    }

    /** Returns the locality after an operator whose result may differ between tasks that have the same input. */
    Locality forbidReplication() {
        return isReplicated() ? SINGLE : this;
    }

    boolean canShareStage(Locality other) {
        return isPartitioned()
                && other.isPartitioned()
                && (scheme == other.scheme || hasFreeWidth() || other.hasFreeWidth());
    }

    /** Returns this locality in a stage that also contains {@code other}. */
    Locality shareStage(Locality other) {
        if (!isPartitioned()) {
            return isReplicated() ? other : this;
        }
        return hasFreeWidth() && other.isPartitioned() ? other.withKeys(keys) : this;
    }

    /** Returns this partitioning with a scheme that only the readers of the materialized result {@code resultId} have. */
    Locality withMaterializedScheme(int resultId) {
        return new Locality(kind, Integer.MIN_VALUE + resultId, keys, taskCount, spreading);
    }

    Locality withKeys(List<Set<Expression>> newKeys) {
        return new Locality(kind, scheme, newKeys, taskCount, null);
    }

    Locality withSpreading(Spreading newSpreading) {
        return new Locality(kind, scheme, List.of(), taskCount, newSpreading);
    }

    /** Returns the number of partitions if they are shards, and otherwise 0. */
    int getShardCount() {
        return spreading == null ? Math.max(0, scheme) : spreading.shardCount();
    }

    /** Returns where the rows are if an exchange by {@code exchangeKeys} can leave all but hot keys in place, or else null. */
    @Nullable
    RowOrigin findOrigin(List<? extends Expression> exchangeKeys) {
        List<Set<Expression>> shardKeys = spreading == null ? keys : spreading.keys();
        boolean isShardKey = getShardCount() > 1
                && shardKeys.size() == exchangeKeys.size()
                && IntStream.range(0, shardKeys.size())
                        .allMatch(index -> shardKeys.get(index).contains(stripCasts(exchangeKeys.get(index))));
        return isShardKey
                ? new RowOrigin(spreading == null ? HotKeyMap.EMPTY : spreading.hotKeys(), getShardCount())
                : null;
    }

    /** Returns one of {@code expressions} for each column of the distribution key of spread rows, or none if one lacks. */
    List<Expression> selectSpreadKey(List<? extends Expression> expressions) {
        return spreading == null ? List.of() : selectKey(spreading.keys(), expressions);
    }

    private static List<Expression> selectKey(List<Set<Expression>> keySets, List<? extends Expression> expressions) {
        List<Expression> selected = new ArrayList<>();
        for (Set<Expression> equalKeys : keySets) {
            expressions.stream()
                    .filter(expression -> equalKeys.contains(stripCasts(expression)))
                    .findFirst()
                    .ifPresent(selected::add);
        }
        return selected.size() == keySets.size() ? selected : List.of();
    }

    /** Returns whether rows that agree on {@code groupKeys} are in the same task. */
    boolean keepsGroupsTogether(List<? extends Expression> groupKeys) {
        if (!isPartitioned()) {
            return true;
        }
        return spreading == null
                ? !selectKey(keys, groupKeys).isEmpty()
                : !selectSpreadKey(groupKeys).isEmpty() && spreading.isDeterminedBy(groupKeys);
    }

    /** Estimates the output of one partial aggregation by {@code groupKeys} in each task. */
    double estimatePartialGroups(List<? extends Expression> groupKeys, double groupCount, double rowCount) {
        double stateCount = Cardinality.estimatePartialGroups(groupCount, rowCount, taskCount);
        return spreading == null || selectSpreadKey(groupKeys).isEmpty()
                ? stateCount
                : Math.min(stateCount, groupCount + spreading.countParts());
    }

    /** Records that {@code alias} equals {@code expression} in every row. */
    Locality addEquality(Expression expression, Expression alias) {
        Expression stripped = stripCasts(expression);
        UnaryOperator<Set<Expression>> aliasAdder = equalKeys -> equalKeys.contains(stripped)
                ? Sets.union(equalKeys, Set.of(stripCasts(alias))).immutableCopy()
                : equalKeys;
        if (spreading != null) {
            return withSpreading(spreading.mapKeys(aliasAdder));
        }
        return keys.isEmpty() ? this : withKeys(keys.stream().map(aliasAdder).toList());
    }

    /** Removes the casts that change neither the hash of a value nor which values are equal. */
    static Expression stripCasts(Expression expression) {
        return expression instanceof Cast cast && isWidening(cast.operand().type(), cast.type())
                ? stripCasts(cast.operand())
                : expression;
    }

    private static boolean isWidening(DataType source, DataType target) {
        return switch (source.kind()) {
            case SMALLINT, INTEGER, BIGINT ->
                EnumSet.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC)
                        .contains(target.kind());
            case NUMERIC ->
                target.kind() == TypeKind.NUMERIC
                        && (!target.hasFixedScale() || (source.hasFixedScale() && source.scale() <= target.scale()));
            case REAL -> target.kind() == TypeKind.DOUBLE;
            case TEXT, VARCHAR, CHAR -> target.equals(DataType.TEXT) && !source.storesPadding();
            default -> false;
        };
    }
}
