package gangway.coordinator.system;

import gangway.columnar.DataType;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Table;
import gangway.coordinator.local.ScanRequest;
import gangway.coordinator.local.VirtualTable;
import gangway.coordinator.security.AccessControl;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code gangway.layout_changes}: the latest layout change of each table that the user may read. */
final class LayoutChangesTable {
    private record Row(TableDefinition table, LayoutChange change) {
        String getState() {
            if (change.outcome() == null) {
                return change.runNumber() == 0 ? "pending" : "running";
            }
            return change.outcome().error() == null ? "succeeded" : "failed";
        }

        @Nullable
        String findErrorMessage() {
            return change.outcome() == null || change.outcome().error() == null
                    ? null
                    : change.outcome().error().message();
        }
    }

    private LayoutChangesTable() {}

    static VirtualTable<?> createTable(ClusterReader reader) {
        return new VirtualTable<Row>(
                        SystemTables.SCHEMA_NAME, "layout_changes", request -> listRows(reader.readCatalog(), request))
                .withColumn(
                        "table_name", DataType.TEXT, row -> row.table().name().name())
                .withColumn(
                        "reason", DataType.TEXT, row -> row.change().request().reason())
                .withColumn("state", DataType.TEXT, Row::getState)
                .withColumn(
                        "progress",
                        DataType.DOUBLE,
                        row -> row.change().progress().fraction())
                .withColumn(
                        "schema_name", DataType.TEXT, row -> row.table().name().schema())
                .withColumn(
                        "is_automatic",
                        DataType.BOOLEAN,
                        row -> row.change().request().isAutomatic())
                .withColumn(
                        "old_shard_count",
                        DataType.INTEGER,
                        row -> row.change().request().source().shardCount())
                .withColumn(
                        "new_shard_count",
                        DataType.INTEGER,
                        row -> row.change().request().target().shardCount())
                .withColumn(
                        "copied_shard_count",
                        DataType.INTEGER,
                        row -> row.change().getSourceShards().cardinality())
                .withColumn("coordinator", DataType.TEXT, row -> row.change().coordinator())
                .withColumn("attempt", DataType.INTEGER, row -> row.change().runNumber())
                .withColumn(
                        "requested_at",
                        DataType.TIMESTAMPTZ,
                        row -> TicketsTable.convertToTimestamp(
                                row.change().request().timeMillis()))
                .withColumn(
                        "finished_at",
                        DataType.TIMESTAMPTZ,
                        row -> row.change().outcome() == null
                                ? null
                                : TicketsTable.convertToTimestamp(
                                        row.change().outcome().timeMillis()))
                .withColumn("error_message", DataType.TEXT, Row::findErrorMessage);
    }

    private static List<Row> listRows(Catalog catalog, ScanRequest request) {
        AccessControl access =
                new AccessControl(request.identity(), catalog, request.access().isLocalCluster());
        List<Row> rows = new ArrayList<>();
        for (Table table : catalog.tables().values()) {
            if (table.layoutChange() != null
                    && (access.isOwner(table.definition())
                            || access.hasPrivilege(table.definition(), Privilege.SELECT))) {
                rows.add(new Row(table.definition(), table.layoutChange()));
            }
        }
        return rows;
    }
}
