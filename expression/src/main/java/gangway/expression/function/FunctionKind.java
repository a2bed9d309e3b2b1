package gangway.expression.function;

/** How a function consumes and produces rows. All overloads of one name have the same kind. */
public enum FunctionKind {
    SCALAR,
    /** Also usable with {@code OVER}. */
    AGGREGATE,
    WINDOW,
    SET_RETURNING
}
