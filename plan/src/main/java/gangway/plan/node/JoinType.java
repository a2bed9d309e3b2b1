package gangway.plan.node;

/** Which rows a join emits. A pair of rows matches if its keys are equal and the residual condition is true. */
public enum JoinType {
    /** Each matching pair. */
    INNER,
    /** Each matching pair, and each probe row without a match, padded with NULLs. */
    LEFT,
    /** Each matching pair, and each build row without a match, padded with NULLs. */
    RIGHT,
    /** Each matching pair, and each row of either side without a match, padded with NULLs. */
    FULL,
    /** Each probe row that has a match, once. */
    SEMI,
    /** Each probe row that has no match. */
    ANTI,
    /** Each build row that has a match, once. */
    RIGHT_SEMI,
    /** Each build row that has no match. */
    RIGHT_ANTI,
    /** Each probe row once, with a mark that tells whether it has a match: {@code EXISTS}. */
    MARK,
    /**
     * Each probe row once, with a three-valued mark: {@code IN}. The last key is the comparison of {@code IN}; the other
     * keys and the residual select the candidate build rows. The mark is true if a candidate's last key equals the probe
     * row's, else NULL if there is a candidate for which either side of the last key is NULL, else false.
     */
    NULL_AWARE_MARK;

    /** Returns whether a probe row without a match contributes to the output. */
    public boolean emitsUnmatchedProbeRows() {
        return this == LEFT || this == FULL || this == ANTI || hasMark();
    }

    /** Returns whether a build row without a match contributes to the output. */
    public boolean emitsUnmatchedBuildRows() {
        return this == RIGHT || this == FULL || this == RIGHT_ANTI;
    }

    public boolean hasMark() {
        return this == MARK || this == NULL_AWARE_MARK;
    }

    /** Returns whether the join emits each matching pair, and not only whether a row has a match. */
    public boolean emitsPairs() {
        return this == INNER || this == LEFT || this == RIGHT || this == FULL;
    }
}
