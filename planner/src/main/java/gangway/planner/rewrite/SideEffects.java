package gangway.planner.rewrite;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import gangway.columnar.SqlException;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;

/** Keeps the planner from dropping a call such as {@code set_config}, and from reading a setting before that call. */
public final class SideEffects {
    private SideEffects() {}

    /** Throws 0A000 if {@code pruned} lacks a call of {@code original} that has a side effect. */
    static void requireCallsKept(QueryNode original, QueryNode pruned) {
        Multiset<String> droppedNames = countCalls(original);
        if (!droppedNames.isEmpty()) {
            Multisets.removeOccurrences(droppedNames, countCalls(pruned));
        }
        if (!droppedNames.isEmpty()) {
            throw SqlException.createUnsupported("a call of %s whose result the statement does not use"
                    .formatted(droppedNames.iterator().next()));
        }
    }

    public static boolean changesSetting(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> node instanceof Call call && call.signature().startsWith("set_config("));
    }

    /** Replaces {@code current_setting}, which is folded before execution, by its volatile form. */
    public static Expression deferSettingReads(Expression expression) {
        return Expressions.rewriteBottomUp(
                expression,
                node -> node instanceof Call call && call.getName().equals("current_setting")
                        ? new Call("volatile_" + call.signature(), call.arguments(), call.type())
                        : node);
    }

    public static QueryNode deferSettingReads(QueryNode tree) {
        return QueryNodes.mapNode(tree, SideEffects::deferSettingReads, SideEffects::deferSettingReads);
    }

    private static Multiset<String> countCalls(QueryNode tree) {
        Multiset<String> names = LinkedHashMultiset.create();
        for (QueryNode node : QueryNodes.listNodes(tree)) {
            for (Expression expression : QueryNodes.getExpressions(node)) {
                Expressions.visitNodes(expression, child -> {
                    if (child instanceof Call call && FunctionRegistry.hasSideEffect(call)) {
                        names.add(call.getName());
                    }
                });
            }
        }
        return names;
    }
}
