package gangway.storage;

import gangway.columnar.Batch;
import org.jspecify.annotations.Nullable;

/** Decides the order in which a row group stores its rows. */
@FunctionalInterface
public interface RowOrder {
    /** Returns the indexes of {@code rows} in their stored order, or null to keep the given order. */
    int @Nullable [] orderRows(Batch rows);
}
