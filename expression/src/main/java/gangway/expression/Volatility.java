package gangway.expression;

/** What a result depends on besides the arguments, from least to most. */
public enum Volatility {
    IMMUTABLE,
    /** Fixed within one statement. It may be folded for one execution, but not in a cached plan. */
    STABLE,
    /** Evaluated once per row, and never folded, duplicated or moved. */
    VOLATILE
}
