package gangway.sql.analysis;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.sql.syntax.GroupingElement;
import gangway.sql.syntax.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Expands a {@code GROUP BY} clause into the list of its grouping sets. */
final class GroupingSets {
    private static final int MAX_SET_COUNT = 4096;

    private final Function<SqlExpression, Expression> keyResolver;
    private final Consumer<SqlExpression> repetitionRecorder;

    GroupingSets(Function<SqlExpression, Expression> keyResolver, Consumer<SqlExpression> repetitionRecorder) {
        this.keyResolver = keyResolver;
        this.repetitionRecorder = repetitionRecorder;
    }

    List<Set<Expression>> expandClause(List<GroupingElement> elements, boolean isDistinct) {
        List<Set<Expression>> sets = List.of(Set.of());
        for (GroupingElement element : elements) {
            sets = multiplySets(sets, expandElement(element));
        }
        return isDistinct ? sets.stream().distinct().toList() : sets;
    }

    private List<Set<Expression>> expandElement(GroupingElement element) {
        List<Set<Expression>> sets = new ArrayList<>();
        switch (element) {
            case GroupingElement.Keys keys -> sets.add(resolveKeys(keys));
            case GroupingElement.Rollup rollup -> {
                checkSetCount(rollup.elements().size());
                sets.add(Set.of());
                for (GroupingElement.Keys keys : rollup.elements()) {
                    sets.addFirst(Sets.union(sets.getFirst(), resolveKeys(keys)).immutableCopy());
                }
            }
            case GroupingElement.Cube cube -> {
                sets.add(Set.of());
                for (GroupingElement.Keys keys : cube.elements()) {
                    sets = multiplySets(sets, List.of(resolveKeys(keys), Set.of()));
                }
            }
            case GroupingElement.GroupingSets nested -> {
                for (GroupingElement child : nested.elements()) {
                    sets.addAll(expandElement(child));
                    checkSetCount(sets.size());
                }
            }
        }
        return sets;
    }

    private Set<Expression> resolveKeys(GroupingElement.Keys keys) {
        keys.repetitions().forEach(repetitionRecorder);
        return keys.expressions().stream().map(keyResolver).collect(ImmutableSet.toImmutableSet());
    }

    private static List<Set<Expression>> multiplySets(List<Set<Expression>> left, List<Set<Expression>> right) {
        checkSetCount(left.size() * right.size());
        List<Set<Expression>> product = new ArrayList<>();
        left.forEach(first ->
                right.forEach(second -> product.add(Sets.union(first, second).immutableCopy())));
        return product;
    }

    private static void checkSetCount(int setCount) {
        if (setCount > MAX_SET_COUNT) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX, "too many grouping sets present (maximum " + MAX_SET_COUNT + ")");
        }
    }
}
