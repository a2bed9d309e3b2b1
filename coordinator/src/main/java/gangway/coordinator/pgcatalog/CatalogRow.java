package gangway.coordinator.pgcatalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.Values;
import gangway.plan.catalog.ColumnDefinition;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A row of a system catalog. A column that is not set is NULL or, if it cannot be NULL, false, zero or empty. */
final class CatalogRow {
    private final Map<String, @Nullable Object> valuesByColumn = HashMap.newHashMap(16);
    private long version;

    @CanIgnoreReturnValue
    CatalogRow set(String columnName, @Nullable Object value) {
        valuesByColumn.put(columnName, value);
        return this;
    }

    /** Every row reports the catalog's version as its {@code xmin}, so that incremental introspection misses no change. */
    @CanIgnoreReturnValue
    CatalogRow setVersion(long catalogVersion) {
        version = catalogVersion;
        return this;
    }

    long getVersion() {
        return version;
    }

    Set<String> getColumnNames() {
        return valuesByColumn.keySet();
    }

    @Nullable
    Object getValue(ColumnDefinition column) {
        Object value = valuesByColumn.get(column.name());
        if (value != null || column.isNullable()) {
            return value;
        }
        return switch (column.type().getRepresentation()) {
            case LONG -> Values.boxLong(column.type(), 0);
            case DOUBLE -> 0.0;
            case NUMERIC -> BigDecimal.ZERO;
            case TEXT -> "";
            case OBJECT -> List.of();
        };
    }
}
