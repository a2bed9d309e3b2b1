package gangway.expression;

/** The aggregate functions. The registry resolves their argument and result types, and the engine computes them. */
public enum AggregateFunction {
    /** No argument for {@code count(*)}, else one of any type. Returns bigint. */
    COUNT,
    /**
     * Returns bigint for smallint and integer, numeric of scale 0 for bigint, and numeric of the argument's scale for
     * numeric. Real, double precision and interval keep their type.
     */
    SUM,
    /** Returns numeric by {@code Numerics.divide} for integers and numeric, double precision for floats, or interval. */
    AVG,
    MIN,
    MAX,
    /** Any non-null input. */
    ANY_VALUE,
    /** Also named {@code every}. */
    BOOL_AND,
    BOOL_OR,
    BIT_AND,
    BIT_OR,
    BIT_XOR,
    /** This and the next three take and return either numeric (see {@code Numerics.computeVariance}) or double precision. */
    VAR_SAMP,
    VAR_POP,
    STDDEV_SAMP,
    STDDEV_POP,
    /** This and all up to {@link #REGR_SYY} take double precision (y, x). Only {@link #REGR_COUNT} returns bigint. */
    CORR,
    COVAR_POP,
    COVAR_SAMP,
    REGR_AVGX,
    REGR_AVGY,
    REGR_COUNT,
    REGR_INTERCEPT,
    REGR_R2,
    REGR_SLOPE,
    REGR_SXX,
    REGR_SXY,
    REGR_SYY,
    /** Takes text (value, delimiter). */
    STRING_AGG,
    /** Keeps NULL inputs. */
    ARRAY_AGG,
    /** Takes (the {@code WITHIN GROUP} value as double precision or interval, the fraction as double precision). */
    PERCENTILE_CONT,
    /** Takes (the {@code WITHIN GROUP} value of any type, the fraction as double precision). */
    PERCENTILE_DISC,
    /** Takes the {@code WITHIN GROUP} value. */
    MODE;

    /** Returns whether a call requires {@code WITHIN GROUP (ORDER BY ...)}. */
    public boolean isOrderedSet() {
        return this == PERCENTILE_CONT || this == PERCENTILE_DISC || this == MODE;
    }

    /** Returns whether a row whose first argument is NULL has no effect. */
    public boolean ignoresNulls() {
        return this != ARRAY_AGG;
    }
}
