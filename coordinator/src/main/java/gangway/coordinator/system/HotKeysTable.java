package gangway.coordinator.system;

import gangway.columnar.DataType;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Table;
import gangway.coordinator.local.ScanRequest;
import gangway.coordinator.local.VirtualTable;
import gangway.coordinator.security.AccessControl;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code gangway.hot_keys}: the spread keys of each table whose rows the user may read. */
final class HotKeysTable {
    private record Row(TableDefinition table, long keyHash, Spread.KeyDescription key) {
        @Nullable
        String findSpreadColumnName() {
            ColumnDefinition column = table.findSpreadColumn();
            return column == null ? null : column.name();
        }

        int countShards() {
            return (int) table.distribution().getHotKeys().listShards(keyHash, table.getShardCount()).stream()
                    .distinct()
                    .count();
        }
    }

    private HotKeysTable() {}

    static VirtualTable<?> createTable(ClusterReader reader) {
        return new VirtualTable<Row>(
                        SystemTables.SCHEMA_NAME, "hot_keys", request -> listRows(reader.readCatalog(), request))
                .withColumn(
                        "table_name", DataType.TEXT, row -> row.table().name().name())
                .withColumn("key", DataType.TEXT, row -> row.key().text())
                .withColumn("spread_column", DataType.TEXT, Row::findSpreadColumnName)
                .withColumn("shard_count", DataType.INTEGER, Row::countShards)
                .withColumn("row_count", DataType.BIGINT, row -> row.key().rowCount())
                .withColumn(
                        "schema_name", DataType.TEXT, row -> row.table().name().schema());
    }

    private static List<Row> listRows(Catalog catalog, ScanRequest request) {
        AccessControl access =
                new AccessControl(request.identity(), catalog, request.access().isLocalCluster());
        List<Row> rows = new ArrayList<>();
        for (Table table : catalog.tables().values()) {
            TableDefinition definition = table.definition();
            Spread spread = definition.distribution().spread();
            if (!spread.hotKeys().isEmpty() && access.hasPrivilege(definition, Privilege.SELECT)) {
                spread.descriptionsByKeyHash().forEach((keyHash, key) -> rows.add(new Row(definition, keyHash, key)));
            }
        }
        return rows;
    }
}
