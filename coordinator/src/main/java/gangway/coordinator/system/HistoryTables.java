package gangway.coordinator.system;

import gangway.columnar.DataType;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogHistory;
import gangway.control.catalog.NamedSnapshot;
import gangway.control.catalog.Table;
import gangway.control.catalog.TableHistory;
import gangway.coordinator.local.VirtualTable;
import gangway.coordinator.security.Identity;
import gangway.plan.catalog.QualifiedName;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Defines {@code gangway.snapshots} and {@code gangway.table_history}. */
final class HistoryTables {
    private record SnapshotRow(NamedSnapshot snapshot, CatalogHistory history, boolean isOwned) {}

    private record TableRow(long tableId, QualifiedName name, TableHistory history, CatalogHistory histories) {
        /** Returns the first time from which reads succeed, or null if none does without a snapshot. */
        @Nullable
        Long findEarliestMicros() {
            long horizonMicros =
                    history.computeHorizon(histories.clock(), ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
            return history.epochs().stream()
                    .filter(epoch -> epoch.endMicros() > horizonMicros
                            && histories.clock().isRunning())
                    .map(epoch -> Math.max(horizonMicros, epoch.startMicros()))
                    .filter(timeMicros -> timeMicros != Long.MAX_VALUE)
                    .findFirst()
                    .orElse(null);
        }
    }

    private HistoryTables() {}

    static VirtualTable<?> createSnapshots(ClusterReader reader) {
        return new VirtualTable<SnapshotRow>(SystemTables.SCHEMA_NAME, "snapshots", request -> {
                    CatalogHistory history = reader.readCatalog().history();
                    return history.snapshots().values().stream()
                            .map(snapshot -> new SnapshotRow(
                                    snapshot, history, request.identity().canActFor(snapshot.owner())))
                            .toList();
                })
                .withColumn("name", DataType.TEXT, row -> row.snapshot().name())
                .withColumn("owner", DataType.TEXT, row -> row.snapshot().owner())
                .withColumn(
                        "created_at",
                        DataType.TIMESTAMPTZ,
                        row -> row.snapshot().timeMicros())
                .withColumn(
                        "table_count", DataType.INTEGER, row -> row.snapshot().tableIds().length)
                .withColumn(
                        "retained_bytes",
                        DataType.BIGINT,
                        row -> row.isOwned() ? row.history().countRetainedBytes(row.snapshot()) : null);
    }

    static VirtualTable<?> createTableHistory(ClusterReader reader) {
        return new VirtualTable<TableRow>(
                        SystemTables.SCHEMA_NAME,
                        "table_history",
                        request -> listTables(reader.readCatalog(), request.identity()))
                .withColumn("schema_name", DataType.TEXT, row -> row.name().schema())
                .withColumn("table_name", DataType.TEXT, row -> row.name().name())
                .withColumn("owner", DataType.TEXT, row -> row.history().owner())
                .withColumn(
                        "retention_ms", DataType.BIGINT, row -> row.history().retentionMillis())
                .withColumn("earliest_time", DataType.TIMESTAMPTZ, TableRow::findEarliestMicros)
                .withColumn(
                        "dropped_at",
                        DataType.TIMESTAMPTZ,
                        row -> row.history().drop() == null
                                ? null
                                : row.history().drop().timeMicros())
                .withColumn(
                        "history_bytes", DataType.BIGINT, row -> row.history().byteCount())
                .withColumn("held_bytes", DataType.BIGINT, row -> row.history().heldByteCount())
                .withColumn(
                        "snapshot_count",
                        DataType.INTEGER,
                        row -> row.histories()
                                .getRetainedTimes(row.tableId(), 0)
                                .snapshotTimes()
                                .length);
    }

    private static List<TableRow> listTables(Catalog catalog, Identity identity) {
        CatalogHistory histories = catalog.history();
        List<TableRow> rows = new ArrayList<>();
        for (Table table : catalog.tables().values()) {
            if (!CatalogHistory.isTemporary(table)) {
                rows.add(
                        new TableRow(table.getId(), table.definition().name(), histories.getHistory(table), histories));
            }
        }
        histories.tables().forEach((tableId, history) -> {
            TableHistory.Drop drop = history.drop();
            if (drop != null) {
                rows.add(new TableRow(tableId, drop.name(), history, histories));
            }
        });
        rows.removeIf(row -> !identity.canActFor(row.history().owner())
                || row.history().owner().equals(AuditSchema.TEAM));
        return rows;
    }
}
