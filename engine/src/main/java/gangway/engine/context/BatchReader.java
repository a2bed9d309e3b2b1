package gangway.engine.context;

import gangway.columnar.Batch;
import org.jspecify.annotations.Nullable;

/** A stream of batches of at most {@link Batch#MAX_ROW_COUNT} rows. Confined to one driver. */
@FunctionalInterface
public interface BatchReader {
    /** Returns the next batch, which is valid until the next call, or null at the end. May block. */
    @Nullable
    Batch readBatch();
}
