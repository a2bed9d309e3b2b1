package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Not;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.sql.algebra.AggregateComputation;
import gangway.sql.bound.BoundExpression;
import gangway.sql.bound.BoundExpression.AggregateCall;
import gangway.sql.bound.BoundExpression.Column;
import gangway.sql.bound.BoundExpression.GroupKey;
import gangway.sql.bound.BoundExpression.InputKey;
import gangway.sql.bound.BoundExpression.SetReturningCall;
import gangway.sql.bound.BoundExpression.Sublink;
import gangway.sql.bound.BoundExpression.WindowCall;
import gangway.sql.bound.BoundTrees;
import gangway.sql.bound.QueryTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replaces each repetition of a key of one block by a {@link GroupKey}, and rejects any other use of its input columns. */
final class GroupedColumns {
    private final Scope scope;
    private final List<Expression> keys;
    private final KeyMatcher strictKeys;
    private final KeyMatcher conditionKeys;
    private final KeyMatcher lenientKeys;

    /** Without one, only a column can be a repetition. */
    private final boolean hasExpressionKey;

    private final boolean hasVolatileKey;

    /** The input columns that remain in the expression so far. */
    private final List<Column> ungroupedColumns = new ArrayList<>();

    GroupedColumns(Scope scope, List<Expression> keys) {
        this.scope = scope;
        this.keys = keys;
        strictKeys = KeyMatcher.createStrict(keys);
        conditionKeys = new KeyMatcher(keys, KeyForms::mergeNegations);
        // Up to release 0.5.0, a view could read a varchar column from the key that casts it to text.
        lenientKeys = new KeyMatcher(
                keys, value -> KeyForms.createLenientForm(value, /* ignoresTextCasts= */ scope.view() != null));
        hasExpressionKey = !keys.stream().allMatch(Column.class::isInstance);
        hasVolatileKey = keys.stream().anyMatch(BoundTrees::isVolatile);
    }

    Expression readKey(int index) {
        return new GroupKey(scope.block().level, index, keys.get(index).type());
    }

    Expression rewriteExpression(Expression expression) {
        Expression result = replaceKeys(expression, null);
        if (!ungroupedColumns.isEmpty()) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
                            .formatted(scope.namespace().findColumnName(ungroupedColumns.getFirst())));
        }
        return result;
    }

    private Expression replaceKeys(Expression expression, @Nullable Expression parent) {
        if (scope.block().ownsAggregate(expression)) {
            return rewriteAggregate(expression);
        }
        if (!hasExpressionKey && !(expression instanceof Column)) {
            return replaceInChildren(expression);
        }
        Expression key = findWrittenKey(expression, parent);
        if (key != null && !isConstant(expression)) {
            return key;
        }
        int ungroupedCount = ungroupedColumns.size();
        Expression rewritten = replaceInChildren(expression);
        if (ungroupedColumns.size() > ungroupedCount) {
            return replaceLeniently(expression, rewritten, ungroupedCount);
        }
        // PostgreSQL reads the key k <= 3 for NOT (k > 3) if k is grouped.
        boolean mayMergeNegation = hasExpressionKey
                && !(parent instanceof Not)
                && !(expression instanceof Cast)
                && !Expressions.containsNode(expression, Sublink.class::isInstance)
                && !hasNegatedKey(rewritten);
        key = mayMergeNegation ? findKey(conditionKeys, expression) : null;
        return key == null || isConstant(expression) ? rewritten : key;
    }

    private Expression replaceInChildren(Expression expression) {
        return switch (expression) {
            case Column column -> recordIfUngrouped(column);
            case BoundExpression.FunctionCall call ->
                new BoundExpression.FunctionCall(
                        call.functionId(),
                        call.arguments().stream()
                                .map(argument -> replaceKeys(argument, call))
                                .toList(),
                        call.body());
            // A window key is a target, so even a constant one is the group key that it repeats.
            case WindowCall call ->
                call.mapParts(
                        operand -> replaceKeys(operand, call),
                        key -> Objects.requireNonNullElseGet(findKey(strictKeys, key), () -> replaceKeys(key, call)));
            default -> replaceInQuery(Expressions.mapChildren(expression, operand -> replaceKeys(operand, expression)));
        };
    }

    /** The alternative is error 42803. {@code rewritten} has added the columns from {@code ungroupedCount} on. */
    private Expression replaceLeniently(Expression expression, Expression rewritten, int ungroupedCount) {
        Expression key = findKey(lenientKeys, expression);
        if (key == null && !(expression instanceof BoundExpression)) {
            return rewritten;
        }
        ungroupedColumns.subList(ungroupedCount, ungroupedColumns.size()).clear();
        return key != null ? key : recordUngroupedColumns(replaceInExpansion(KeyForms.expandConstruct(rewritten)));
    }

    /** Finds a key such as {@code k = 1} in the expansion of {@code CASE k WHEN 1}, whose other keys are replaced already. */
    private Expression replaceInExpansion(Expression node) {
        if (node instanceof BoundExpression || !Expressions.containsNode(node, this::isInputColumn)) {
            return node;
        }
        Expression key = findKey(
                lenientKeys,
                Expressions.rewriteBottomUp(
                        node,
                        part -> part instanceof GroupKey known && known.level() == scope.block().level
                                ? keys.get(known.index())
                                : part));
        return key != null ? key : Expressions.mapChildren(node, this::replaceInExpansion);
    }

    private Expression recordUngroupedColumns(Expression expression) {
        if (scope.block().ownsAggregate(expression)) {
            return expression;
        }
        if (expression instanceof Sublink sublink) {
            QueryTree _ = BoundTrees.mapExpressions(sublink.query(), this::recordUngroupedColumns);
        }
        return expression instanceof Column column
                ? recordIfUngrouped(column)
                : Expressions.mapChildren(expression, this::recordUngroupedColumns);
    }

    private Expression replaceInQuery(Expression node) {
        return node instanceof Sublink sublink
                ? sublink.withQuery(sublink.id(), BoundTrees.mapExpressions(sublink.query(), this::replaceInSubquery))
                : node;
    }

    /** As in PostgreSQL, a subquery reads key columns. It reads a key expression only if that has an ungrouped column. */
    private Expression replaceInSubquery(Expression expression) {
        if (scope.block().ownsAggregate(expression)) {
            return rewriteAggregate(expression);
        }
        if (expression instanceof Column column) {
            return isInputColumn(column) ? replaceKeys(column, null) : column;
        }
        Expression key = hasExpressionKey
                        && BoundTrees.containsNode(expression, node -> isInputColumn(node) && !keys.contains(node))
                ? findKey(lenientKeys, expression)
                : null;
        return key != null ? key : replaceInQuery(Expressions.mapChildren(expression, this::replaceInSubquery));
    }

    /** Only the keys of {@code GROUPING} and the fraction of a percentile belong to the group, and not to an input row. */
    private Expression rewriteAggregate(Expression node) {
        if (!(node instanceof AggregateCall(int level, AggregateComputation call))) {
            return Expressions.mapChildren(node, this::findGroupingKey);
        }
        AggregateComputation rewritten = hasVolatileKey ? call.mapExpressions(this::replaceVolatileKeys) : call;
        List<Expression> arguments = new ArrayList<>(rewritten.arguments());
        for (int index = 1; call.function().isOrderedSet() && index < arguments.size(); index++) {
            arguments.set(index, replaceKeys(call.arguments().get(index), null));
        }
        return new AggregateCall(level, rewritten.withArguments(arguments));
    }

    /** As in PostgreSQL, an aggregate's operand does not evaluate a volatile key again. */
    private Expression replaceVolatileKeys(Expression operand) {
        if (!BoundTrees.isVolatile(operand)) {
            return operand;
        }
        int index = strictKeys.findIndex(operand);
        return index < 0
                ? Expressions.mapChildren(operand, this::replaceVolatileKeys)
                : TypeCoercion.coerce(
                        new InputKey(scope.block().level, index, keys.get(index).type()),
                        operand.type(),
                        CoercionContext.IMPLICIT);
    }

    private Expression findGroupingKey(Expression argument) {
        int index = KeyMatcher.findRequiredIndex(argument, keys);
        if (index < 0) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level");
        }
        return readKey(index);
    }

    /** Looks up {@code operand} with the implicit cast that it has in PostgreSQL. */
    private @Nullable Expression findWrittenKey(Expression operand, @Nullable Expression parent) {
        if (parent != null && KeyForms.isOmittedCast(parent, operand)) {
            return null;
        }
        Expression cast = parent == null ? operand : KeyForms.addTextCast(parent, operand);
        Expression key = cast.type().equals(operand.type()) ? null : findKey(strictKeys, cast);
        key = key != null ? key : findKey(strictKeys, operand);
        return key == null && operand instanceof Cast modified ? applyModifiersToKey(modified) : key;
    }

    /** Returns {@code cast} of the key that lacks only its modifiers: in PostgreSQL, {@code f::numeric(8,1)} contains {@code f::numeric}. */
    private @Nullable Expression applyModifiersToKey(Cast cast) {
        DataType type = cast.type();
        if (!cast.isExplicit()
                || type.precision() == DataType.UNSPECIFIED
                || type.kind() == cast.operand().type().kind()) {
            return null;
        }
        Expression key = findKey(strictKeys, new Cast(cast.operand(), TypeCoercion.removeModifiers(type), true));
        return key == null ? null : new Cast(key, type, true);
    }

    /** Returns the key that {@code expression} repeats, in the type of {@code expression}. */
    private @Nullable Expression findKey(KeyMatcher matcher, Expression expression) {
        int index = matcher.findIndex(expression);
        return index < 0 ? null : TypeCoercion.coerce(readKey(index), expression.type(), CoercionContext.IMPLICIT);
    }

    /**
     * An expression that has one value for the whole block keeps it in a grouping set that lacks the equal key. As in PostgreSQL, a
     * column of an outer query does not.
     */
    private boolean isConstant(Expression expression) {
        return !(expression instanceof Column)
                && !BoundTrees.containsNode(expression, this::isInputColumn)
                && !Expressions.containsNode(expression, SetReturningCall.class::isInstance)
                && !BoundTrees.isVolatile(expression);
    }

    /** PostgreSQL merges no {@code NOT} into a condition that is a key itself. */
    private boolean hasNegatedKey(Expression rewritten) {
        return Expressions.containsNode(
                rewritten, node -> node instanceof Not(GroupKey key) && !(keys.get(key.index()) instanceof Column));
    }

    private Expression recordIfUngrouped(Column column) {
        if (isInputColumn(column)) {
            ungroupedColumns.add(column);
        }
        return column;
    }

    private boolean isInputColumn(Expression node) {
        return node instanceof Column column && column.level() == scope.block().level;
    }
}
