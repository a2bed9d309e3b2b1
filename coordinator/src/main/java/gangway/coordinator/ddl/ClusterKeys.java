package gangway.coordinator.ddl;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.ClusterKey;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.SchemaStatement.ClusterItem;
import java.util.ArrayList;
import java.util.List;

/** Validates {@code CLUSTER BY}, and keeps it valid when columns change. */
final class ClusterKeys {
    private static final int MAX_KEY_COUNT = 32;
    private static final ImmutableList<String> UNITS =
            ImmutableList.of("minute", "hour", "day", "week", "month", "quarter", "year");

    private ClusterKeys() {}

    static List<ClusterKey> resolveKeys(TableDefinition table, List<ClusterItem> items) {
        if (items.size() > MAX_KEY_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "CLUSTER BY can have at most %s keys".formatted(MAX_KEY_COUNT));
        }
        return items.stream().map(item -> resolveKey(table, item)).toList();
    }

    /** Returns the keys of {@code table} for {@code newColumns}. A converted column has a new id and its old name. */
    static List<ClusterKey> carryKeys(TableDefinition table, List<ColumnDefinition> newColumns) {
        List<ClusterKey> keys = new ArrayList<>();
        for (ClusterKey key : table.clusterKeys()) {
            String name =
                    table.columns().get(table.getColumnIndex(key.columnId())).name();
            newColumns.stream()
                    .filter(column ->
                            column.id() == key.columnId() || column.name().equals(name))
                    .filter(column ->
                            key.truncationUnit() == null || column.type().kind().hasDate())
                    .forEach(column -> keys.add(new ClusterKey(column.id(), key.truncationUnit())));
        }
        return List.copyOf(keys);
    }

    private static ClusterKey resolveKey(TableDefinition table, ClusterItem item) {
        ColumnDefinition column = table.columns().get(CatalogView.requireColumnIndex(table, item.columnName()));
        if (item.truncationUnit() == null) {
            return new ClusterKey(column.id(), null);
        }
        if (!column.type().kind().hasDate()) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "date_trunc in CLUSTER BY needs a date or timestamp, but column \"%s\" has type %s"
                            .formatted(column.name(), column.type()));
        }
        String unit = Ascii.toLowerCase(item.truncationUnit());
        if (!UNITS.contains(unit)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "unit \"%s\" in CLUSTER BY is not one of %s".formatted(unit, UNITS));
        }
        return new ClusterKey(column.id(), unit);
    }
}
