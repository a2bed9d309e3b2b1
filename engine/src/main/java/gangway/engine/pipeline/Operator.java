package gangway.engine.pipeline;

import gangway.columnar.Batch;

/** Consumes batches, and either pushes its output to the next operator or stores it. Confined to one driver. */
public interface Operator {
    /** Consumes a borrowed batch of 1 to {@link Batch#MAX_ROW_COUNT} rows. */
    void processBatch(Batch batch);

    /** Returns false once further input cannot change the task's result. */
    default boolean needsInput() {
        return true;
    }

    /** Called once after the last batch. Flushes buffered rows and finishes the next operator. */
    void finish();
}
