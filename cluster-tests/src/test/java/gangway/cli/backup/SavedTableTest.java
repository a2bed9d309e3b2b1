package gangway.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Segment;
import gangway.coordinator.backup.BackupTable;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.external.ExternalUnit;
import gangway.plan.external.StoredObject;
import gangway.storage.PendingSegment;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.tests.fixture.GangwayCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedTableTest {
    private static final SegmentId ID = new SegmentId(4294967297L, 0, 180);

    @Test
    void reportsTextThatAnOldReleaseDamaged(@TempDir Path directory) throws IOException {
        try (SegmentStore store = new SegmentStore(directory)) {
            try (PendingSegment segment = store.createSegment(ID)) {
                segment.appendBytes(Files.readAllBytes(GangwayCommand.HOME.resolve(
                        "storage/src/test/resources/gangway/storage/0.1.0-compacted-twice.segment")));
                segment.commit();
            }

            assertThat(verifyColumn(directory, new ColumnDefinition(0, "id", DataType.INTEGER, true)))
                    .isTrue();
            assertThat(verifyColumn(directory, new ColumnDefinition(1, "note", DataType.TEXT, true)))
                    .isFalse();
        }
    }

    private static boolean verifyColumn(Path directory, ColumnDefinition column) {
        BackupTable table = new BackupTable(
                new TableDefinition(
                        ID.tableId(),
                        new QualifiedName("public", "notes"),
                        List.of(column),
                        new Distribution.Unkeyed(1)),
                new ObjectAttributes("admin", Map.of(), Map.of()),
                List.of(new BackupTable.ShardSegments(List.of(new Segment(ID.writeId(), 0, 0, 0)), List.of())),
                0,
                Map.of(),
                null);
        return new SavedTable(table, directory)
                .verifyRows(List.of(new ExternalUnit.SavedShard(
                        0, new long[] {ID.writeId()}, List.of(new StoredObject("4294967297_0_180.segment", 0, "")))));
    }
}
