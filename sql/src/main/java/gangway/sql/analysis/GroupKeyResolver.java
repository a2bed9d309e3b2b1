package gangway.sql.analysis;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionKind;
import gangway.sql.syntax.GroupingElement;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlExpression.ColumnName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Resolves the keys of one {@code GROUP BY}. Two result columns with equal values are different keys, so a grouping set
 * may contain one and not the other.
 */
final class GroupKeyResolver {
    private final AnalysisContext context;
    private final Scope scope;
    private final SelectList selectList;
    private final IdentityHashMap<SqlExpression, Expression> itemValues;
    private final List<Expression> fieldValues;
    /** The result columns and the keys so far, which a later key may repeat. */
    private final List<Expression> knownValues;
    /** For each key, the index of the first result column through which it was named. */
    private final Map<Expression, Integer> fieldIndexesByKey = new HashMap<>();

    /** {@code itemValues} has the analyzed form of each item of {@code selectList}. */
    GroupKeyResolver(
            AnalysisContext context,
            Scope scope,
            SelectList selectList,
            IdentityHashMap<SqlExpression, Expression> itemValues) {
        this.context = context;
        this.scope = scope;
        this.selectList = selectList;
        this.itemValues = itemValues;
        fieldValues = new ArrayList<>(Field.getValues(selectList.fields()));
        knownValues = new ArrayList<>(fieldValues);
    }

    static boolean hasOneSet(QueryBody.Select select) {
        return select.groupBy().stream().allMatch(GroupingElement.Keys.class::isInstance);
    }

    List<Set<Expression>> resolveSets(QueryBody.Select select) {
        boolean hasOneSet = hasOneSet(select);
        List<Set<Expression>> sets = new GroupingSets(
                        item -> hasOneSet ? resolveKey(item) : resolveSeparateKey(item), this::recordRepetition)
                .expandClause(select.groupBy(), select.isGroupByDistinct());
        if (!hasOneSet) {
            separateConstants(ImmutableSet.copyOf(Iterables.concat(sets)));
        }
        return sets;
    }

    /** A stored text needs the same edits in a key as in the select list item that it repeats. */
    private void recordRepetition(SqlExpression key) {
        if (context.references.isRecording()) {
            // The child scope keeps the key's set-returning calls out of the query.
            Expression _ = new ExpressionAnalyzer(context, scope.createChild(Namespace.EMPTY, Clause.GROUP_BY))
                    .analyzeExpression(key);
        }
    }

    /** Keeps the result columns that equal a constant of {@code keys}, but do not name it, from becoming NULL with it. */
    private void separateConstants(Set<Expression> keys) {
        for (int index = 0; index < fieldValues.size(); index++) {
            Expression value = Literals.resolveUnknown(fieldValues.get(index));
            if (keys.contains(value)
                    && Expressions.getColumnIndexes(value).isEmpty()
                    && fieldIndexesByKey.getOrDefault(value, -1) != index) {
                fieldValues.set(index, context.shareValue(value));
            }
        }
    }

    /** Returns the result columns in terms of the resolved keys. */
    SelectList getSelectList() {
        return selectList.replaceValues(fieldValues);
    }

    /** Unlike in {@code ORDER BY}, an input column takes precedence over a result column of the same name. */
    private boolean isInputColumn(SqlExpression item) {
        return item instanceof ColumnName column
                && !Field.selectByName(
                                scope.namespace().fields(), column.parts().getLast())
                        .isEmpty();
    }

    private Expression resolveKey(SqlExpression item) {
        ExpressionAnalyzer analyzer = new ExpressionAnalyzer(context, scope.withClause(Clause.GROUP_BY));
        Expression key = itemValues.get(item);
        if (key == null) {
            key = isInputColumn(item)
                    ? analyzer.analyzeExpression(item)
                    : selectList.resolveItem("GROUP BY", item, analyzer);
        }
        scope.calls().rejectCalls(key, "GROUP BY", FunctionKind.AGGREGATE, FunctionKind.WINDOW);
        knownValues.add(context.equivalence.findEquivalent(key, knownValues));
        return Literals.resolveUnknown(knownValues.getLast());
    }

    /** Like {@link #resolveKey}, but copies a key that another result column already stands for. */
    private Expression resolveSeparateKey(SqlExpression item) {
        Expression key = resolveKey(item);
        OptionalInt namedIndex = itemValues.containsKey(item) || isInputColumn(item)
                ? OptionalInt.empty()
                : selectList.findField("GROUP BY", item);
        int fieldIndex =
                namedIndex.orElseGet(() -> Field.getValues(selectList.fields()).indexOf(key));
        if (fieldIndex < 0 || fieldIndexesByKey.computeIfAbsent(key, _ -> fieldIndex) == fieldIndex) {
            return key;
        }
        if (fieldValues
                .get(fieldIndex)
                .equals(selectList.fields().get(fieldIndex).value())) {
            fieldValues.set(fieldIndex, context.shareValue(key));
        }
        return fieldValues.get(fieldIndex);
    }
}
