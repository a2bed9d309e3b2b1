package gangway.cli.backup;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.coordinator.backup.BackupTable;
import gangway.expression.SessionValues;
import gangway.expression.text.OutputBuffer;
import gangway.formats.ColumnarWriter;
import gangway.formats.CopyColumn;
import gangway.formats.CopyOptions;
import gangway.formats.CopyReader;
import gangway.storage.ScanCursor;
import gangway.storage.SegmentStore;
import gangway.storage.ShardVersion;
import gangway.storage.StoredColumn;
import gangway.storage.UnreadableSegmentException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the rows of one table from the segments of a backup. */
record SavedTable(BackupTable table, SegmentStore store) {
    List<CopyColumn> listColumns() {
        return table.definition().columns().stream()
                .map(column -> new CopyColumn(column.name(), column.type(), true))
                .toList();
    }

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

    /**
     * Returns whether the table can be restored, and prints the reason if not. It decodes every row, which also finds blocks
     * that were wrong before their checksum was computed.
     */
    boolean verifyRows() {
        List<DataType> types = table.definition().getColumnTypes();
        ColumnarWriter writer = new ColumnarWriter(types, types);
        OutputBuffer page = new OutputBuffer();
        CopyReader reader = new CopyReader(
                table.definition().name().name(),
                listColumns(),
                CopyOptions.parse(Map.of("format", List.of("columnar")), /* isInput= */ true),
                SessionValues.DEFAULT,
                _ -> {});
        writer.writeHeader(page);
        try {
            for (Batch batch : readBatches()) {
                for (int startRow = 0; startRow < batch.rowCount(); page.truncate(0)) {
                    startRow += writer.writePage(batch, startRow, page);
                    if (page.getLength() > ColumnarWriter.MAX_ROW_BYTES) {
                        System.err.printf(
                                "Table %s cannot be restored: a row has %s bytes, but the limit is %s bytes%n",
                                table.definition().name(), page.getLength(), ColumnarWriter.MAX_ROW_BYTES);
                        return false;
                    }
                    // An aggregate can produce a value beyond the limits of input.
                    reader.readChunk(page.getBytes(), 0, page.getLength());
                }
            }
            return true;
        } catch (UnreadableSegmentException exception) {
            System.err.printf("Table %s is damaged: %s%n", table.definition().name(), exception.getMessage());
            return false;
        } catch (SqlException exception) {
            System.err.printf(
                    "Table %s cannot be restored: %s%n", table.definition().name(), exception.getMessage());
            return false;
        }
    }
}
