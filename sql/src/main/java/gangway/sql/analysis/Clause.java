package gangway.sql.analysis;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionKind;
import gangway.sql.bound.BoundExpression.SetReturningCall;
import gangway.sql.bound.BoundExpression.WindowCall;

/** The part of a statement in which an expression occurs, which decides the kinds of function that it may call. */
enum Clause {
    SELECT("SELECT"),
    HAVING("HAVING"),
    WINDOW("window function arguments and definitions"),
    WHERE("WHERE"),
    JOIN_CONDITION("JOIN conditions"),
    GROUP_BY("GROUP BY"),
    ORDER_BY("the ORDER BY of a set operation"),
    FROM("FROM"),
    VALUES("VALUES"),
    LIMIT("LIMIT and OFFSET"),
    UPDATE("UPDATE"),
    MERGE("MERGE"),
    RETURNING("RETURNING"),
    CHECK("check constraints"),
    AS_OF("AS OF"),
    DEFAULT("DEFAULT expressions");

    static final String AGGREGATE_ARGUMENTS = "aggregate function calls";

    private final String description;

    Clause(String description) {
        this.description = description;
    }

    void checkAllowed(FunctionKind kind) {
        if (this == SELECT
                || (kind == FunctionKind.SET_RETURNING && this == GROUP_BY)
                || (kind == FunctionKind.AGGREGATE && (this == HAVING || this == WINDOW))) {
            return;
        }
        throw createMisplacedCallError(kind, description);
    }

    /** Throws if {@code expression}, which occurs in {@code location}, contains a window or set-returning call of {@code kind}. */
    static void rejectCalls(Expression expression, String location, FunctionKind kind) {
        Class<?> callClass = kind == FunctionKind.WINDOW ? WindowCall.class : SetReturningCall.class;
        if (Expressions.containsNode(expression, callClass::isInstance)) {
            throw createMisplacedCallError(kind, location);
        }
    }

    static SqlException createMisplacedCallError(FunctionKind kind, String location) {
        return switch (kind) {
            case AGGREGATE ->
                new SqlException(SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + location);
            case WINDOW ->
                new SqlException(
                        location.equals(AGGREGATE_ARGUMENTS) ? SqlState.GROUPING_ERROR : SqlState.WINDOWING_ERROR,
                        "window functions are not allowed in " + location);
            case SET_RETURNING ->
                new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in " + location);
            case SCALAR -> throw new IllegalArgumentException("kind SCALAR is allowed everywhere");
        };
    }
}
