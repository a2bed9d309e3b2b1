package gangway.storage;

import gangway.columnar.Batch;
import org.jspecify.annotations.Nullable;

/** Decides the order in which a row group stores its rows. */
@FunctionalInterface
public interface RowOrder {
    /** A zone map covers this many rows, so a sorted run should have a multiple of them. */
    int BLOCK_ROW_COUNT = RowGroup.BLOCK_ROW_COUNT;

    /** Returns the indexes of {@code rows} in their stored order, or null to keep the given order. */
    int @Nullable [] orderRows(Batch rows);

    /** Returns whether queries are expected to look up single values of the column, so that it gets an index. */
    default boolean isKeyColumn(int columnIndex) {
        return false;
    }
}
