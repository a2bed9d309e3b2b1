package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.columnar.FrequentValues;
import gangway.columnar.RowIdSet;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CatalogChunk;
import gangway.control.catalog.KeyHashes;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.WriteFootprint;
import gangway.control.catalog.WriteHistory;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.LogRecord;
import gangway.control.state.ClusterStateMachine;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** The write histories of all tables share one limit, and are released once no snapshot or open write needs them. */
final class WriteHistoryLimitTest {
    private static final long MAX_BYTES = 64 << 20;
    private static final int KEY_SUMMARY_BYTES = 120;
    private static final int TABLE_COUNT = 20;
    private static final long RELEASE_TIMEOUT_MILLIS = 2_000;

    private static final long[] LARGE_KEY_SET =
            LongStream.range(0, KeyHashes.MAX_COUNT).toArray();

    /** Has every eighth row below 2^25, in about 4 MiB. */
    private static final byte[] LARGE_ID_SET = encodeRowIds(RoaringBitmap.bitmapOf(
            IntStream.range(0, 1 << 22).map(index -> 8 * index).toArray()));

    private final ControlFixture fixture = new ControlFixture(1, 8);
    private final ControlFixture.Coordinator coordinator = fixture.startCoordinator("coordinator");
    private long lastTableId;
    private long snapshotRequestId;

    @BeforeEach
    void pinSnapshot() {
        coordinator.createTeam("a", TeamOptions.NONE);
        coordinator.createTeam("b", TeamOptions.NONE);
        snapshotRequestId = coordinator.controller.allocateId();
        coordinator.performEffects(coordinator.controller.pinSnapshot(snapshotRequestId));
    }

    @Test
    void limitsMergeKeysAndStillDetectsTheirConflicts() {
        long readVersion = getCatalog().version();

        mergeIntoNewTables();

        for (long tableId = 1; tableId <= lastTableId; tableId++) {
            assertConflict(mergeKeys(tableId, readVersion, 7));
            assertThat(deleteRow(tableId, readVersion, 0)).isNull();
        }
        assertThat(mergeKeys(lastTableId, readVersion, -1)).isNull();
    }

    @Test
    void limitsDeletedIdsAndStillDetectsTheirConflicts() {
        long readVersion = getCatalog().version();

        deleteFromNewTables();

        for (long tableId = 1; tableId <= lastTableId; tableId++) {
            assertConflict(deleteRow(tableId, readVersion, 8));
            assertThat(deleteRow(tableId, getCatalog().version(), 1)).isNull();
        }
    }

    @Test
    void limitsKeySummariesAndStillDetectsTheirConflicts() {
        long readVersion = getCatalog().version();
        for (int tableIndex = 0; tableIndex < 3; tableIndex++) {
            long tableId = createTable("a", 1_600);
            for (int key = 0; key < 150; key++) {
                assertThat(commitWrite(tableId, WriteFootprint.createWithoutDeletions(readVersion, true), key, key))
                        .isNull();
            }
            assertThat(countHistoryBytes(getCatalog())).isLessThanOrEqualTo(MAX_BYTES);
        }

        for (long tableId = 1; tableId <= lastTableId; tableId++) {
            for (int key : new int[] {0, 75, 149}) {
                assertConflict(commitWrite(tableId, createMergeFootprint(readVersion, key), key, key));
            }
            assertThat(commitWrite(tableId, createMergeFootprint(readVersion, 150), 150, 150))
                    .isNull();
        }
    }

    @Test
    void keepsTheExactHistoryOfATeamThatHasLittle() {
        long tableId = createTable("b", 1);
        long readVersion = getCatalog().version();
        assertThat(mergeKeys(tableId, readVersion, LARGE_KEY_SET)).isNull();
        assertThat(commitWrite(tableId, createDeletionFootprint(readVersion, LARGE_ID_SET), 0, 0))
                .isNull();

        mergeIntoNewTables();
        deleteFromNewTables();

        assertThat(mergeKeys(tableId, readVersion, -1)).isNull();
        assertThat(deleteRow(tableId, readVersion, 1)).isNull();
    }

    @Test
    void firstRemovesTheHistoryThatNoOpenWriteNeeds() {
        for (int index = 0; index < 5; index++) {
            long tableId = createTable("a", 1);
            assertThat(commitWrite(tableId, createDeletionFootprint(0, LARGE_ID_SET), 0, 0))
                    .isNull();
        }
        long readVersion = getCatalog().version();
        long busyTableCount = lastTableId;
        for (long tableId = 1; tableId <= busyTableCount; tableId++) {
            var _ = openWrite(tableId);
            assertThat(commitWrite(tableId, createDeletionFootprint(readVersion, LARGE_ID_SET), 0, 0))
                    .isNull();
        }

        deleteFromNewTables();

        for (long tableId = 1; tableId <= busyTableCount; tableId++) {
            assertThat(deleteRow(tableId, readVersion, 1)).isNull();
            assertConflict(deleteRow(tableId, readVersion, 8));
        }
    }

    @Test
    void releasesTheHistoryAfterTheLastSnapshotAndOpenWrite() {
        long idleTableId = createTable("a", 1);
        long busyTableId = createTable("a", 1);
        long readVersion = getCatalog().version();
        long writeId = openWrite(busyTableId);
        assertThat(mergeKeys(idleTableId, readVersion, 1)).isNull();
        assertThat(deleteRow(busyTableId, readVersion, 0)).isNull();
        fixture.advanceTime(RELEASE_TIMEOUT_MILLIS);
        assertThat(getCatalog().getTable(idleTableId).history().insertions()).hasSize(1);

        coordinator.performEffects(coordinator.controller.releaseSnapshot(snapshotRequestId));
        fixture.advanceTime(RELEASE_TIMEOUT_MILLIS);

        assertThat(getCatalog().getTable(idleTableId).history().insertions()).isEmpty();
        assertThat(getCatalog().getTable(busyTableId).history().deletions()).hasSize(1);
        assertConflict(mergeKeys(idleTableId, readVersion, 1));

        assertThat(commitChanges(List.of(), List.of(writeId))).isNull();
        fixture.advanceTime(RELEASE_TIMEOUT_MILLIS);

        assertThat(countHistoryBytes(getCatalog())).isZero();
        long idleVersion = getCatalog().version();
        fixture.advanceTime(RELEASE_TIMEOUT_MILLIS);
        assertThat(getCatalog().version()).isEqualTo(idleVersion);
    }

    @Test
    void decidesAlikeAfterEverySnapshotOfTheState() {
        mergeIntoNewTables();
        assertThat(commitChanges(
                        List.of(
                                new CatalogChange.DropRelation(lastTableId),
                                new CatalogChange.TruncateTable(lastTableId - 1)),
                        List.of()))
                .isNull();
        deleteFromNewTables();

        ClusterStateMachine replica = new ClusterStateMachine();
        for (LogEntry entry : fixture.log) {
            var _ = replica.applyEntry(entry);
            replica = new ClusterStateMachine(replica.createSnapshot());
        }

        for (Catalog catalog : List.of(replica.getCatalog(), coordinator.controller.getCatalog())) {
            assertThat(catalog.version()).isEqualTo(getCatalog().version());
            assertThat(countBytesByTable(catalog)).isEqualTo(countBytesByTable(getCatalog()));
        }
    }

    @Test
    void appliesTheLimitFromTheFirstEntryOfRuleVersionFour() {
        List<CatalogChange> merges = IntStream.range(0, TABLE_COUNT)
                .<CatalogChange>mapToObj(_ -> new CatalogChange.AppendWrite(
                        createTable("a", 1), 0, 1, false, List.of(), Map.of(), createMergeFootprint(0, LARGE_KEY_SET)))
                .toList();
        ClusterStateMachine replica = new ClusterStateMachine(fixture.manager.createSnapshot());
        var _ = replica.applyEntry(new LogEntry(
                0,
                0,
                List.of(new LogRecord.ChangeCatalog(merges)),
                LogEntry.CURRENT_POLICY_VERSION,
                List.of(),
                /* ruleVersion= */ 3,
                0));
        assertThat(countHistoryBytes(replica.getCatalog()))
                .isEqualTo((long) TABLE_COUNT * Long.BYTES * KeyHashes.MAX_COUNT);

        var _ = replica.applyEntry(new LogEntry(0, 0, List.of()));

        assertThat(countHistoryBytes(replica.getCatalog())).isLessThanOrEqualTo(MAX_BYTES);
    }

    @Test
    void countsMergeKeysInTheSizeOfCatalogChunks() {
        for (int index = 0; index < 3; index++) {
            assertThat(mergeKeys(createTable("a", 1), 0, LARGE_KEY_SET)).isNull();
        }

        assertThat(CatalogChunk.splitCatalog(getCatalog()))
                .extracting(chunk -> chunk.tables().size())
                .containsOnly(0, 1);
    }

    private void mergeIntoNewTables() {
        for (int index = 0; index < TABLE_COUNT; index++) {
            assertThat(mergeKeys(createTable("a", 1), getCatalog().version(), LARGE_KEY_SET))
                    .isNull();
            assertThat(countHistoryBytes(getCatalog())).isLessThanOrEqualTo(MAX_BYTES);
        }
    }

    private void deleteFromNewTables() {
        for (int index = 0; index < TABLE_COUNT; index++) {
            assertThat(commitWrite(createTable("a", 1), createDeletionFootprint(0, LARGE_ID_SET), 0, 0))
                    .isNull();
            assertThat(countHistoryBytes(getCatalog())).isLessThanOrEqualTo(MAX_BYTES);
        }
    }

    private long createTable(String owner, int columnCount) {
        long tableId = ++lastTableId;
        TableDefinition definition = new TableDefinition(
                tableId,
                new QualifiedName("public", "t" + tableId),
                IntStream.range(0, columnCount)
                        .mapToObj(id -> new ColumnDefinition(id, "c" + id, DataType.BIGINT, true))
                        .toList(),
                new Distribution.Unkeyed(1));
        assertThat(commitChanges(List.of(getCatalog().planTableCreation(definition, owner)), List.of()))
                .isNull();
        return tableId;
    }

    /** All these writes have the same statistics, so only their hashes can show that keys differ. */
    private SqlError mergeKeys(long tableId, long readVersion, long... hashes) {
        return commitWrite(tableId, createMergeFootprint(readVersion, hashes), 0, 1);
    }

    private SqlError deleteRow(long tableId, long readVersion, int rowIndex) {
        return commitWrite(
                tableId, createDeletionFootprint(readVersion, encodeRowIds(RoaringBitmap.bitmapOf(rowIndex))), 0, 0);
    }

    private SqlError commitWrite(long tableId, WriteFootprint footprint, int minimum, int maximum) {
        byte[] sketch = ColumnStatistics.EMPTY.distinctSketch().clone();
        sketch[0] = 1;
        ColumnStatistics values = new ColumnStatistics(0, 8, minimum, maximum, sketch, FrequentValues.NONE);
        Map<Integer, ColumnStatistics> statistics = getCatalog().getTable(tableId).definition().columns().stream()
                .collect(Collectors.toMap(ColumnDefinition::id, _ -> values));
        long writeId = openWrite(tableId);
        return commitChanges(
                List.of(new CatalogChange.AppendWrite(tableId, 0, writeId, false, List.of(), statistics, footprint)),
                List.of(writeId));
    }

    private long openWrite(long tableId) {
        coordinator.releaseTicket(coordinator.submitTicket(
                ControlFixture.createRequest("a", null, true, false).withDeletedTableId(tableId)));
        return coordinator
                .getLast(CoordinatorEffect.TicketGranted.class)
                .grant()
                .grantIndex();
    }

    private SqlError commitChanges(List<CatalogChange> changes, List<Long> writeIds) {
        long requestId = coordinator.controller.allocateId();
        coordinator.performEffects(coordinator.controller.commitTransaction(requestId, changes, writeIds));
        while (coordinator.getLast(CoordinatorEffect.RequestCompleted.class).requestId() != requestId) {
            fixture.advanceTime(1);
        }
        return coordinator.getLast(CoordinatorEffect.RequestCompleted.class).error();
    }

    private Catalog getCatalog() {
        return fixture.manager.getState().getCatalog();
    }

    private static void assertConflict(SqlError error) {
        assertThat(error).extracting(SqlError::state).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    }

    private static WriteFootprint createMergeFootprint(long readVersion, long... hashes) {
        return new WriteFootprint(readVersion, Map.of(), true, List.of(0), new KeyHashes(List.of(0), hashes), false);
    }

    private static WriteFootprint createDeletionFootprint(long readVersion, byte[] ids) {
        return new WriteFootprint(readVersion, Map.of(0, ids), false, null, null, false);
    }

    private static byte[] encodeRowIds(RoaringBitmap rowIndexes) {
        return RowIdSet.fromBitmaps(Map.of(1L, rowIndexes)).encodeBytes();
    }

    private static long countHistoryBytes(Catalog catalog) {
        return countBytesByTable(catalog).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private static Map<Long, Long> countBytesByTable(Catalog catalog) {
        return Maps.transformValues(catalog.tables(), table -> {
            long byteCount = table.history().deletionBytes();
            for (WriteHistory.Insertion insertion : table.history().insertions()) {
                KeyHashes keys = insertion.mergeKeys();
                byteCount +=
                        (long) KEY_SUMMARY_BYTES * insertion.keysByColumnId().size()
                                + (keys == null ? 0 : (long) Long.BYTES * keys.hashes().length);
            }
            return byteCount;
        });
    }
}
