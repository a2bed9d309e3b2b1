package gangway.cli.backup;

import gangway.columnar.Batch;
import gangway.coordinator.backup.BackupTable;
import gangway.storage.ScanCursor;
import gangway.storage.SegmentStore;
import gangway.storage.ShardVersion;
import gangway.storage.StoredColumn;
import gangway.storage.UnreadableSegmentException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the rows of one table from the segments of a backup. */
record SavedTable(BackupTable table, SegmentStore store) {
    /** Each batch is valid until the next is requested. */
    Iterable<Batch> readBatches() {
        List<ShardVersion> shards = IntStream.range(0, table.shards().size())
                .mapToObj(shard ->
                        new ShardVersion(shard, table.shards().get(shard).getWriteIds()))
                .toList();
        List<StoredColumn> columns = table.definition().columns().stream()
                .map(column -> new StoredColumn(column.id(), column.type(), column.missingValue()))
                .toList();
        ScanCursor cursor =
                store.openScan(table.getId(), shards, columns, List.of()).openCursor();
        return () -> Stream.generate(() -> cursor.readBatch(() -> {}))
                .takeWhile(Objects::nonNull)
                .map(Objects::requireNonNull)
                .iterator();
    }

    /** Decodes every row, which also finds blocks that were wrong before their checksum was computed. Prints any damage. */
    boolean verifyRows() {
        try {
            readBatches().forEach(_ -> {});
            return true;
        } catch (UnreadableSegmentException exception) {
            System.err.printf("Table %s is damaged: %s%n", table.definition().name(), exception.getMessage());
            return false;
        }
    }
}
