package gangway.engine.window;

import gangway.columnar.Vector;

/** Computes one window function for each batch of a {@link RowCursor}. */
interface WindowEvaluator {
    /** Returns the results of the current batch, valid until the next call. */
    Vector evaluateBatch();

    default void release() {}
}
