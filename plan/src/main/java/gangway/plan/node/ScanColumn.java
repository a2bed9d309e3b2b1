package gangway.plan.node;

import gangway.columnar.DataType;
import gangway.plan.catalog.ColumnDefinition;
import org.jspecify.annotations.Nullable;

/**
 * A stored column or row id pseudo-column, as a scan needs it.
 *
 * @param missingValue the boxed value of the column in a segment that does not contain it
 */
public record ScanColumn(int id, DataType type, @Nullable Object missingValue) {
    public static ScanColumn of(ColumnDefinition column) {
        return new ScanColumn(column.id(), column.type(), column.missingValue());
    }
}
