package gangway.planner.physical;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Cast;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How the rows of a subplan are divided between the tasks of its stage.
 *
 * @param scheme for partitioned rows, what decides the partitions: inputs can share a stage if their schemes are equal,
 *     or if one is {@link #FREE_SCHEME}
 * @param keys the hash key that gives the partition of each row, as the equal expressions of each key column; empty if
 *     there is none
 * @param taskCount an estimate
 */
record Locality(Kind kind, int scheme, List<Set<Expression>> keys, int taskCount) {
    /** The scheme of a hash exchange, which produces whatever partitions its consumer stage has. */
    static final int FREE_SCHEME = 0;

    static final Locality REPLICATED = new Locality(Kind.REPLICATED, FREE_SCHEME, List.of(), 1);
    static final Locality SINGLE = new Locality(Kind.SINGLE, FREE_SCHEME, List.of(), 1);

    enum Kind {
        /** Every task has the same, complete rows, whatever the number of tasks. */
        REPLICATED,
        /** The stage must have exactly one task. */
        SINGLE,
        /** Each row is in exactly one task. */
        PARTITIONED
    }

    static Locality createPartitioned(int scheme, List<? extends Expression> keys, int taskCount) {
        return new Locality(
                Kind.PARTITIONED,
                scheme,
                keys.stream().map(key -> Set.of(stripCasts(key))).toList(),
                taskCount);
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
        return new Locality(kind, Integer.MIN_VALUE + resultId, keys, taskCount);
    }

    Locality withKeys(List<Set<Expression>> newKeys) {
        return new Locality(kind, scheme, newKeys, taskCount);
    }

    /** Returns whether rows that agree on {@code groupKeys} are in the same task. */
    boolean keepsGroupsTogether(List<? extends Expression> groupKeys) {
        if (!isPartitioned()) {
            return true;
        }
        List<Expression> strippedKeys =
                groupKeys.stream().map(Locality::stripCasts).toList();
        return !keys.isEmpty() && keys.stream().noneMatch(key -> Collections.disjoint(key, strippedKeys));
    }

    /** Records that {@code alias} equals {@code expression} in every row. */
    Locality addEquality(Expression expression, Expression alias) {
        Expression stripped = stripCasts(expression);
        Locality result = this;
        for (int index = 0; index < keys.size(); index++) {
            if (keys.get(index).contains(stripped)) {
                Set<Expression> equalKeys = new HashSet<>(keys.get(index));
                equalKeys.add(stripCasts(alias));
                List<Set<Expression>> newKeys = new ArrayList<>(result.keys);
                newKeys.set(index, equalKeys);
                result = withKeys(newKeys);
            }
        }
        return result;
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
