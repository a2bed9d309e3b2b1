package gangway.expression.evaluation;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.Vector;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One occurrence of a repeated subexpression. The first occurrence that is evaluated for all rows of a batch gives its result
 * to the others. Each has its own node, because one inside a condition may be reached first, for only some rows.
 */
record SharedNode(Node node, Result result) implements Node {
    /** The result for one {@link Batch} object. */
    static final class Result {
        private @Nullable Batch batch;
        private @Nullable Vector vector;
    }

    /** Returns an empty result for each non-volatile subexpression that occurs more than once. */
    static Map<Expression, Result> findRepetitions(List<Expression> expressions) {
        Map<Expression, Result> results = new HashMap<>();
        collectRepetitions(expressions, new HashSet<>(), results);
        return results;
    }

    private static void collectRepetitions(
            List<Expression> expressions, Set<Expression> visited, Map<Expression, Result> results) {
        for (Expression expression : expressions) {
            List<Expression> children = Expressions.getChildren(expression);
            if (children.isEmpty() || visited.add(expression) || FunctionRegistry.isVolatile(expression)) {
                collectRepetitions(children, visited, results);
            } else {
                results.computeIfAbsent(expression, _ -> new Result());
            }
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Each evaluation has a new Batch object.
    public Vector evaluate(Batch batch, boolean @Nullable [] excluded) {
        if (result.batch == batch) {
            return requireNonNull(result.vector);
        }
        // A failure must not leave a result whose buffers it has overwritten.
        result.batch = null;
        Vector vector = node.evaluate(batch, excluded);
        if (excluded == null) {
            result.batch = batch;
            result.vector = vector;
        }
        return vector;
    }
}
