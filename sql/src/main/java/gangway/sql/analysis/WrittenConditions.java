package gangway.sql.analysis;

import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Preserves the written form of a grouped query's conditions until they are matched with its keys. {@code NOT} stays a node,
 * and an {@link And} of one operand marks a condition that a construct only implies, as {@code nullif(k, 3)} does {@code k = 3}.
 */
record WrittenConditions(Scope scope) {
    /** Where no key is matched, conditions are normalized from the start. */
    private boolean isPreserved() {
        return scope.calls().hasGroupBy && scope.clause() != Clause.WHERE;
    }

    Expression negateCondition(Expression condition) {
        return isPreserved() ? new Not(condition) : ExpressionAnalyzer.negateCondition(condition);
    }

    Expression markImplied(Expression condition) {
        return isPreserved() ? new And(List.of(condition)) : condition;
    }

    /** Marks each test that {@code condition} combines. */
    Expression markImpliedTests(Expression condition) {
        return condition instanceof And || condition instanceof Or
                ? Expressions.mapChildren(condition, this::markImpliedTests)
                : markImplied(condition);
    }

    /** Marks the branch conditions of {@code expansion}, if it is a {@link Case}. */
    Expression markImpliedBranches(Expression expansion) {
        return expansion instanceof Case choice
                ? new Case(
                        choice.branches().stream()
                                .map(branch -> new Case.Branch(markImplied(branch.condition()), branch.result()))
                                .toList(),
                        choice.otherwise(),
                        choice.type())
                : expansion;
    }

    /** Like {@link Expressions#mapChildren}, but maps the operands of an implied condition in its place. */
    static Expression mapWrittenChildren(Expression expression, UnaryOperator<Expression> mapper) {
        return Expressions.mapChildren(
                expression, isMarker(expression) ? implied -> mapWrittenChildren(implied, mapper) : mapper);
    }

    /** Removes the markers, and merges {@code NOT} into comparisons, as the planner expects. */
    static Expression normalizeConditions(Expression expression) {
        return Expressions.rewriteBottomUp(expression, node -> switch (node) {
            case And and when isMarker(and) -> and.operands().getFirst();
            case Not not -> ExpressionAnalyzer.negateCondition(not.operand());
            default -> node;
        });
    }

    private static boolean isMarker(Expression expression) {
        return expression instanceof And and && and.operands().size() == 1;
    }
}
