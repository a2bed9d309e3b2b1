package gangway.sql.bound;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Values;
import gangway.expression.Checkpoints;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import java.util.List;
import java.util.function.Supplier;

/** Counts the nodes that one pass builds. Views and {@code WITH} items are expanded at each reference, so short text can stand for a huge statement. */
public final class SizeLimits {
    /** An estimate of the heap for each node, with its copies in a plan. */
    public static final long BYTES_PER_NODE = 100;

    private static final int MAX_EXPRESSION_COUNT = 5_000_000;
    private static final int MAX_TEXT_LENGTH = 64 << 20;
    private static final int MAX_QUERY_COUNT = 10_000;
    private static final int MAX_QUERY_DEPTH = 200;
    private static final int RESERVATION_NODE_COUNT = 10_000;
    private static final int CHARACTERS_PER_NODE = 32;

    private int expressionCount;
    private int textLength;
    private int columnCount;
    private int reservedNodeCount;
    private int queryCount;
    private int queryDepth;

    public void countExpressions(int count) {
        Checkpoints.passCheckpoint();
        expressionCount += count;
        checkLimit(expressionCount, MAX_EXPRESSION_COUNT, "expressions");
    }

    /** Counts one more analysis of the stored text {@code sql}. Each has its own copy of the literals, which the plan copies again. */
    public void countText(String sql) {
        textLength += sql.length();
        checkLimit(textLength, MAX_TEXT_LENGTH, "characters of stored SQL");
        countExpressions(sql.length() / CHARACTERS_PER_NODE);
        reserveMemory();
    }

    /** Counts one more use of {@code values}. Nested repetition multiplies the size of the tree. */
    public void countRepetition(List<Expression> values) {
        values.forEach(value -> countExpressions(countNodes(value)));
    }

    /** Records that the pass has created {@code totalCount} columns so far. */
    public void setColumnCount(int totalCount) {
        columnCount = totalCount;
    }

    /** A column takes about as much memory as two expressions. */
    public int getNodeCount() {
        return expressionCount + 2 * columnCount;
    }

    /** Counts the query that {@code builder} builds, within the limits on the number and nesting of queries. */
    public <T> T countQuery(Supplier<T> builder) {
        checkLimit(++queryCount, MAX_QUERY_COUNT, "queries");
        checkLimit(++queryDepth, MAX_QUERY_DEPTH, "levels of nested queries");
        T result = builder.get();
        queryDepth--;
        reserveMemory();
        return result;
    }

    private void reserveMemory() {
        if (getNodeCount() > reservedNodeCount + RESERVATION_NODE_COUNT) {
            Checkpoints.reserveMemory(BYTES_PER_NODE * (getNodeCount() - reservedNodeCount));
            reservedNodeCount = getNodeCount();
        }
    }

    /** Starts the counts of the next pass, whose nodes replace those of this one and so need no further memory at first. */
    public void restartCounts() {
        expressionCount = 0;
        columnCount = 0;
        queryCount = 0;
    }

    private static int countNodes(Expression expression) {
        int nodeCount = expression instanceof Expression.Constant constant
                ? 1 + (int) (Values.estimateVariableBytes(constant.value()) / CHARACTERS_PER_NODE)
                : 1;
        for (Expression child : Expressions.getChildren(expression)) {
            nodeCount += countNodes(child);
        }
        return nodeCount;
    }

    private static void checkLimit(int count, int limit, String unit) {
        if (count > limit) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "statement has more than %s %s after expanding views and WITH items".formatted(limit, unit));
        }
    }
}
