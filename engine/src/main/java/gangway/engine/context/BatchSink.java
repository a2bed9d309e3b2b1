package gangway.engine.context;

import gangway.columnar.Batch;
import gangway.plan.Partitioning;

/** Receives the rows that one driver produces. */
@FunctionalInterface
public interface BatchSink {
    /**
     * Consumes a borrowed, non-empty batch. May block.
     *
     * @param worker the receiver of every row under {@code Hash} or {@code ByShard} partitioning, otherwise
     *     {@link Partitioning#NO_WORKER}
     */
    void writeBatch(int worker, Batch batch);

    /** Returns false once no receiver needs more rows, which ends the task early. */
    default boolean needsInput() {
        return true;
    }
}
