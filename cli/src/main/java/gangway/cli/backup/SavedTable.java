package gangway.cli.backup;

import gangway.columnar.Batch;
import gangway.columnar.PageEncoder;
import gangway.columnar.SqlException;
import gangway.coordinator.backup.BackupTable;
import gangway.formats.StoredPages;
import gangway.plan.external.ExternalUnit.SavedShard;
import gangway.storage.ScanCursor;
import gangway.storage.SegmentFiles;
import gangway.storage.ShardVersion;
import gangway.storage.StoredColumn;
import gangway.storage.UnreadableSegmentException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one table from the segments of the backup in {@code directory}. */
record SavedTable(BackupTable table, Path directory) {
    /** Receives borrowed batches. */
    interface BatchSink<E extends Exception> {
        void acceptBatch(Batch batch) throws E;
    }

    <E extends Exception> void readBatches(SavedShard shard, BatchSink<E> sink) throws E {
        Map<Long, Path> pathsByWriteId = new HashMap<>();
        for (int index = 0; index < shard.writeIds().length; index++) {
            pathsByWriteId.put(
                    shard.writeIds()[index],
                    directory.resolve(shard.objects().get(index).key()));
        }
        List<StoredColumn> columns = table.definition().columns().stream()
                .map(column -> new StoredColumn(column.id(), column.type(), column.missingValue()))
                .toList();
        try (SegmentFiles files = new SegmentFiles(id -> Objects.requireNonNull(pathsByWriteId.get(id.writeId())))) {
            ScanCursor cursor = files.openCursor(
                    table.getStoredTableId(),
                    new ShardVersion(shard.shard(), shard.writeIds()),
                    columns,
                    table.getPastTimeMicros());
            for (Batch batch = cursor.readBatch(() -> {}); batch != null; batch = cursor.readBatch(() -> {})) {
                sink.acceptBatch(batch);
            }
        }
    }

    /**
     * Returns whether the table can be restored, and prints the reason if not. It decodes every row, which also finds blocks
     * that were wrong before their checksum was computed.
     */
    boolean verifyRows(List<SavedShard> shards) {
        Optional<String> defect = shards.parallelStream()
                .map(this::findDefect)
                .filter(Objects::nonNull)
                .findAny();
        defect.ifPresent(
                text -> System.err.printf("Table %s %s%n", table.definition().name(), text));
        return defect.isEmpty();
    }

    private @Nullable String findDefect(SavedShard shard) {
        PageEncoder encoder = new PageEncoder();
        try {
            readBatches(
                    shard,
                    batch -> encoder.encodePages(batch, (page, _) -> {
                        if (page.length >= StoredPages.MAX_PAGE_BYTES) {
                            throw new ArithmeticException();
                        }
                    }));
            return null;
        } catch (UnreadableSegmentException | SqlException exception) {
            return "is damaged: " + exception.getMessage();
        } catch (ArithmeticException _) { // The encoder throws it too, if the row's length overflows.
            return "cannot be restored: a row exceeds the limit of %s bytes".formatted(StoredPages.MAX_PAGE_BYTES);
        }
    }
}
