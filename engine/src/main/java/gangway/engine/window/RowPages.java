package gangway.engine.window;

import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sequence of rows with random access, in pages that never change. */
sealed interface RowPages permits ResidentRows, PagedRows {
    List<DataType> getTypes();

    int getRowCount();

    /** Returns the position of the first row of the page that holds {@code position}. */
    int getPageStart(int position);

    int getPageEnd(int position);

    /** Returns one column of the page that holds {@code position}. */
    Vector getColumn(int columnIndex, int position);

    /** Returns a column of the rows at the first {@code count} of {@code positions}, in the buffers of {@code gatherer}. */
    Vector gatherValues(int columnIndex, int[] positions, int count, Gatherer gatherer);

    /** Returns all rows in order, as batches. */
    BatchReader openReader();

    default @Nullable Object getValue(int columnIndex, int position) {
        return Values.getValue(
                getTypes().get(columnIndex), getColumn(columnIndex, position), position - getPageStart(position));
    }

    default void release() {}
}
