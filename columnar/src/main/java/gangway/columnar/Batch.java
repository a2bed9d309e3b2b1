package gangway.columnar;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first {@code rowCount} rows of {@code columns}. A batch may have rows and no columns. */
public record Batch(int rowCount, Vector... columns) {
    /** The most rows in a batch that passes between operators, so that their buffers have a fixed size. */
    public static final int MAX_ROW_COUNT = 2048;

    /** Builds a batch, which the caller owns, from rows of boxed values. */
    public static Batch fromRows(List<DataType> types, List<? extends List<? extends @Nullable Object>> rows) {
        BatchBuilder builder = new BatchBuilder(types);
        for (List<? extends @Nullable Object> row : rows) {
            builder.appendRow(row);
        }
        return builder.build();
    }

    public Vector getColumn(int columnIndex) {
        return columns[columnIndex];
    }

    /** Copies the batch into rows of boxed values. */
    public List<List<@Nullable Object>> toRows(List<DataType> types) {
        List<List<@Nullable Object>> rows = new ArrayList<>(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            List<@Nullable Object> row = new ArrayList<>(columns.length);
            for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
                row.add(Values.getValue(types.get(columnIndex), columns[columnIndex], rowIndex));
            }
            rows.add(row);
        }
        return rows;
    }
}
