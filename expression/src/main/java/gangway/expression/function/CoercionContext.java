package gangway.expression.function;

/** Where a conversion occurs. Each context allows the conversions of the ones before it. */
public enum CoercionContext {
    IMPLICIT,
    /** Storing into a column. */
    ASSIGNMENT,
    /** {@code CAST} or {@code ::}. */
    EXPLICIT
}
