package gangway.sql.analysis;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Rewrites expressions over the input of an aggregation to use its keys, and rejects other input columns.
 *
 * @param inputIds the columns that the aggregation hides
 */
record GroupedColumns(
        Map<Expression, ColumnReference> keys,
        Map<Expression, ColumnReference> normalizedKeys,
        BitSet inputIds,
        Namespace namespace) {
    GroupedColumns(Map<Expression, ColumnReference> keys, BitSet inputIds, Namespace namespace) {
        this(keys, new HashMap<>(), inputIds, namespace);
        keys.forEach((key, column) -> normalizedKeys.putIfAbsent(WrittenConditions.normalizeConditions(key), column));
    }

    /** Returns the key column that equals {@code item}, a result column or sort key, or else {@code item} itself. */
    Expression resolveItem(Expression item) {
        ColumnReference key = keys.get(Literals.resolveUnknown(item));
        return key != null ? key : item;
    }

    /** Unlike an item, an argument or condition keeps its value if it equals a constant key. */
    Expression rewriteExpression(Expression expression) {
        return rewriteOuterReferences(FunctionRegistry.isVolatile(expression) ? resolveItem(expression) : expression);
    }

    /** As in PostgreSQL, a subquery reads key columns. It reads a key expression only if that has an ungrouped column. */
    Expression rewriteSubqueryExpression(Expression expression) {
        return expression instanceof ColumnReference
                        || ((keys.containsKey(expression) || normalizedKeys.containsKey(expression))
                                && hasUngroupedColumn(expression))
                ? rewriteOuterReferences(expression)
                : Expressions.mapChildren(expression, this::rewriteSubqueryExpression);
    }

    private boolean hasUngroupedColumn(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> node instanceof ColumnReference column
                        && inputIds.get(column.index())
                        && !keys.containsKey(column));
    }

    Expression rewriteOuterReferences(Expression expression) {
        Expression rewritten = replaceKeys(expression);
        Expressions.visitNodes(rewritten, node -> {
            if (node instanceof ColumnReference column && inputIds.get(column.index())) {
                throw new SqlException(
                        SqlState.GROUPING_ERROR,
                        "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
                                .formatted(namespace.findColumnName(Expressions.getColumnIndexes(column))));
            }
        });
        return rewritten;
    }

    private Expression replaceKeys(Expression expression) {
        if (!hasInputColumn(expression)) {
            return expression;
        }
        ColumnReference key = keys.get(expression);
        if (key != null) {
            return key;
        }
        Expression rewritten = WrittenConditions.mapWrittenChildren(expression, this::replaceKeys);
        // A stored view may spell a key differently. PostgreSQL too reads the key k <= 3 for NOT (k > 3) if k is
        // grouped.
        boolean allowsOtherSpelling = hasInputColumn(rewritten) || isConditionOnColumns(rewritten);
        ColumnReference equivalentKey =
                allowsOtherSpelling ? normalizedKeys.get(WrittenConditions.normalizeConditions(expression)) : null;
        return equivalentKey != null ? equivalentKey : rewritten;
    }

    /** Returns whether {@code rewritten} is a negation or comparison that reads no key other than columns. */
    private boolean isConditionOnColumns(Expression rewritten) {
        return (rewritten instanceof Expression.Not || rewritten instanceof Expression.Comparison)
                && keys.entrySet().stream()
                        .noneMatch(key -> !(key.getKey() instanceof ColumnReference)
                                && Expressions.containsNode(rewritten, key.getValue()::equals));
    }

    private boolean hasInputColumn(Expression expression) {
        return Expressions.getColumnIndexes(expression).intersects(inputIds);
    }
}
