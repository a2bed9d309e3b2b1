package gangway.expression;

/** The functions that require {@code OVER}. The registry resolves their types, and the engine computes them. */
public enum WindowFunction {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    /** Takes and returns integer. */
    NTILE,
    /** Takes (value [, integer offset [, default of the value's type]]), as does {@link #LEAD}. */
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    /** Takes (value, integer position). */
    NTH_VALUE
}
