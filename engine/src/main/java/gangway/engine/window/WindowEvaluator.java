package gangway.engine.window;

import gangway.columnar.Vector;

/** Computes one window function for consecutive rows of a {@link WindowRows}. */
interface WindowEvaluator {
    /** Returns the results of the next {@code count} rows, at most one batch, valid until the next call. */
    Vector evaluateRows(int count);

    default void release() {}
}
