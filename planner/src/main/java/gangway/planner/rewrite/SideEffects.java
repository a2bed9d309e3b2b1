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

/** Keeps the planner from dropping a call such as {@code set_config}. */
final class SideEffects {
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
