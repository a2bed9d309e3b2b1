package gangway.expression;

/** The aggregate functions. The registry resolves their argument and result types, and the engine computes them. */
public enum AggregateFunction {
    /** No argument for {@code count(*)}, else one of any type. Returns bigint. */
    COUNT(State.RESULT),
    /**
     * Returns bigint for smallint and integer, numeric of scale 0 for bigint, and numeric of the argument's scale for
     * numeric. Real, double precision and interval keep their type.
     */
    SUM(State.RESULT),
    /** Returns numeric by {@code Numerics.divide} for integers and numeric, double precision for floats, or interval. */
    AVG(State.SUM_AND_COUNT),
    MIN(State.RESULT),
    MAX(State.RESULT),
    /** The first non-null input if the call has an order, and otherwise any. */
    ANY_VALUE(State.RESULT),
    /** Also named {@code every}. */
    BOOL_AND(State.RESULT),
    BOOL_OR(State.RESULT),
    BIT_AND(State.RESULT),
    BIT_OR(State.RESULT),
    BIT_XOR(State.RESULT),
    /** This and the next three take and return either numeric (see {@code Numerics.computeVariance}) or double precision. */
    VAR_SAMP(State.MOMENTS),
    VAR_POP(State.MOMENTS),
    STDDEV_SAMP(State.MOMENTS),
    STDDEV_POP(State.MOMENTS),
    /** This and all up to {@link #REGR_SYY} take double precision (y, x). Only {@link #REGR_COUNT} returns bigint. */
    CORR(State.BIVARIATE_MOMENTS),
    COVAR_POP(State.BIVARIATE_MOMENTS),
    COVAR_SAMP(State.BIVARIATE_MOMENTS),
    REGR_AVGX(State.BIVARIATE_MOMENTS),
    REGR_AVGY(State.BIVARIATE_MOMENTS),
    REGR_COUNT(State.BIVARIATE_MOMENTS),
    REGR_INTERCEPT(State.BIVARIATE_MOMENTS),
    REGR_R2(State.BIVARIATE_MOMENTS),
    REGR_SLOPE(State.BIVARIATE_MOMENTS),
    REGR_SXX(State.BIVARIATE_MOMENTS),
    REGR_SXY(State.BIVARIATE_MOMENTS),
    REGR_SYY(State.BIVARIATE_MOMENTS),
    /** Takes text (value, delimiter). */
    STRING_AGG(State.NONE),
    /** Keeps NULL inputs. */
    ARRAY_AGG(State.NONE),
    /** Takes (the {@code WITHIN GROUP} value as double precision or interval, the fraction as double precision). */
    PERCENTILE_CONT(State.NONE),
    /** Takes (the {@code WITHIN GROUP} value of any type, the fraction as double precision). */
    PERCENTILE_DISC(State.NONE),
    /** Takes the {@code WITHIN GROUP} value. */
    MODE(State.NONE),
    /** Returns {@code ColumnStatistics} as text. {@code ANALYZE} uses it. */
    GANGWAY_STATISTICS(State.RESULT),
    /** Takes one argument of any type. Returns bigint. */
    APPROX_COUNT_DISTINCT(State.SKETCH);

    /** What a function keeps of the rows that it has seen, so that the work on a group can be divided. */
    public enum State {
        RESULT,
        SUM_AND_COUNT,
        MOMENTS,
        BIVARIATE_MOMENTS,
        /** The function needs all rows of a group together. */
        NONE,
        SKETCH
    }

    private final State state;

    AggregateFunction(State state) {
        this.state = state;
    }

    public State getState() {
        return state;
    }

    /** Returns whether a call requires {@code WITHIN GROUP (ORDER BY ...)}. */
    public boolean isOrderedSet() {
        return this == PERCENTILE_CONT || this == PERCENTILE_DISC || this == MODE;
    }

    /** Returns whether the order of the rows can change the result by more than a rounding error. */
    public boolean isOrderSensitive() {
        return state == State.NONE || this == ANY_VALUE;
    }

    /** Returns whether a row whose first argument is NULL has no effect. */
    public boolean ignoresNulls() {
        return this != ARRAY_AGG && this != GANGWAY_STATISTICS;
    }
}
