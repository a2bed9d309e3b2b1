package gangway.sql.analysis;

import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.sql.algebra.QueryNodes;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Preserves the written form of a grouped query's conditions until they are matched with its keys. {@code NOT} stays a node,
 * and an {@link And} of one operand marks a condition that a construct only implies, as {@code nullif(k, 3)} does {@code k = 3}.
 * An {@link Or} of one operand distinguishes {@code b IS TRUE} from {@code coalesce(b, false)}.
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

    /** Marks the operand of {@code IS TRUE} or {@code IS UNKNOWN}, which can still match a key. */
    Expression markTestOperand(Expression operand) {
        return isPreserved() ? new Or(List.of(operand)) : operand;
    }

    /** Marks the conditions that an operator such as {@code NOT LIKE} or the {@code <} of rows expands to. */
    Expression markImpliedOperands(Expression expansion) {
        return Expressions.mapChildren(
                expansion,
                operand ->
                        operand instanceof Expression.Coalesce ? markImpliedOperands(operand) : markImplied(operand));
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
        return Expressions.rewriteBottomUp(
                mergeNegations(expression),
                node -> node instanceof Or or && or.operands().size() == 1
                        ? or.operands().getFirst()
                        : node);
    }

    /** Like {@link #normalizeConditions}, but keeps the markers of {@link #markTestOperand}. */
    static Expression mergeNegations(Expression expression) {
        return Expressions.rewriteBottomUp(expression, node -> switch (node) {
            case And and -> removeMarker(and);
            case Not not -> ExpressionAnalyzer.negateCondition(not.operand());
            default -> node;
        });
    }

    /** Returns {@code a AND b AND c} for {@code (a AND b) AND c}, whose first operand is implied, and likewise for {@code OR}. */
    static Expression flattenChain(Expression chain) {
        List<Expression> operands = Expressions.getChildren(chain);
        if (operands.size() < 2 || !isMarker(operands.getFirst())) {
            return chain;
        }
        Expression prefix = removeMarker(operands.getFirst());
        return prefix.getClass() == chain.getClass()
                        && Expressions.getChildren(prefix).size() > 1
                ? Expressions.withChildren(
                        chain,
                        QueryNodes.concatenate(Expressions.getChildren(prefix), operands.subList(1, operands.size())))
                : chain;
    }

    static Expression removeMarker(Expression condition) {
        return isMarker(condition) ? Expressions.getChildren(condition).getFirst() : condition;
    }

    static boolean isMarker(Expression expression) {
        return expression instanceof And and && and.operands().size() == 1;
    }
}
