package gangway.worker.task;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.columnar.ValueDomain;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.engine.context.Quota;
import gangway.engine.vector.KeyHasher;
import gangway.expression.SessionValues;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.storage.ColumnFilter;
import gangway.storage.SegmentId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Enforces one key for a table writer: no added row has the key of another added row, or of a stored row that the write does not
 * delete. The commit checks concurrent writes. Confined to one driver.
 *
 * <p>A small write keeps its keys, and looks them up in the value indexes. A large one reads them back from its segments, and
 * compares their hashes with those of a scan, in as many passes as its memory requires.
 */
final class UniqueKeyChecker {
    private static final long MAX_KEPT_BYTES = 8 << 20;
    private static final int MAX_PASS_ROW_COUNT = 1 << 22;
    private static final int MIN_PASS_ROW_COUNT = 1 << 15;
    private static final int MAX_SUSPECT_COUNT = 1024;

    private final TableConstraint.Key key;
    private final StoredRows storedRows;
    private final Quota memory;
    private final SessionValues session;
    private final Map<Integer, ShardWriter> writersByShard;
    private final List<DataType> types;
    private final int[] tableColumns;
    private final int[] keyColumns;

    /** Null once the write is large. */
    private @Nullable Set<RowKey> keptKeys = new HashSet<>();

    private long keptBytes;

    /** The results of lookups that the writer has already made, which need no second scan. */
    private Map<RowKey, List<StoredRowId>> knownRowsByKey = Map.of();

    UniqueKeyChecker(
            TableConstraint.Key key,
            StoredRows storedRows,
            Map<Integer, ShardWriter> writersByShard,
            QueryContext query) {
        this.key = key;
        this.storedRows = storedRows;
        this.writersByShard = writersByShard;
        memory = query.getMemoryQuota();
        session = query.getPlan().session();
        TableDefinition table = storedRows.table();
        types = key.columnIds().stream().map(id -> table.getColumn(id).type()).toList();
        tableColumns = key.columnIds().stream().mapToInt(table::getColumnIndex).toArray();
        keyColumns = IntStream.range(0, types.size()).toArray();
    }

    /** {@code rows} start with the columns of the table. */
    void addRows(Batch rows) {
        if (keptKeys == null) {
            return;
        }
        Batch keys = new Batch(
                rows.rowCount(),
                Arrays.stream(tableColumns).mapToObj(rows::getColumn).toArray(Vector[]::new));
        long addedBytes = 0;
        for (int rowIndex = 0; rowIndex < keys.rowCount(); rowIndex++) {
            RowKey value = readKey(keys, rowIndex);
            if (value != null) {
                addUniqueKey(keptKeys, value);
                addedBytes += value.estimateBytes();
            }
        }
        if (keptBytes + addedBytes <= MAX_KEPT_BYTES && memory.tryReserve(addedBytes)) {
            keptBytes += addedBytes;
        } else {
            releaseMemory();
        }
    }

    /** Takes the stored rows that have each of some values in {@code columnIds}, if those are the columns of this key. */
    void setKnownRows(List<Integer> columnIds, Map<RowKey, List<StoredRowId>> rowsByKey) {
        if (columnIds.equals(key.columnIds())) {
            knownRowsByKey = rowsByKey;
        }
    }

    /** Throws 23505 for a duplicate. The write's segments must be stored. */
    void checkKeys() {
        List<ShardWriter> writers = writersByShard.values().stream()
                .filter(writer -> writer.getEncoder().getRowCount() > 0)
                .toList();
        Set<RowKey> keys = keptKeys;
        if (keys == null) {
            writers.forEach(this::checkLargeSegment);
            return;
        }
        knownRowsByKey.forEach((value, rows) -> {
            if (keys.remove(value) && !Iterables.all(rows, this::isDeleted)) {
                throw value.createViolation(storedRows.table(), key, session);
            }
        });
        if (!keys.isEmpty()) {
            storedRows.scanRows(
                    Lists.transform(writers, writer -> writer.getId().shard()),
                    key.columnIds(),
                    storedRows.createFilters(key.columnIds(), keys),
                    rows -> {
                        for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                            RowKey value = isDeleted(rows, rowIndex) ? null : readKey(rows, rowIndex);
                            if (value != null && keys.contains(value)) {
                                throw value.createViolation(storedRows.table(), key, session);
                            }
                        }
                    });
        }
    }

    void releaseMemory() {
        memory.release(keptBytes);
        keptBytes = 0;
        keptKeys = null;
    }

    private void checkLargeSegment(ShardWriter writer) {
        long rowCount = writer.getEncoder().getRowCount();
        long passRowCount = Math.min(rowCount, MAX_PASS_ROW_COUNT);
        while (passRowCount > MIN_PASS_ROW_COUNT && !memory.tryReserve(passRowCount * HashSet64.BYTES_PER_HASH)) {
            passRowCount /= 2;
        }
        try {
            int passCount = (int) Math.ceilDiv(rowCount, passRowCount);
            for (int passIndex = 0; passIndex < passCount; passIndex++) {
                runPass(writer.getId(), passIndex, passCount, new HashSet64((int) passRowCount));
            }
        } finally {
            memory.release(passRowCount > MIN_PASS_ROW_COUNT ? passRowCount * HashSet64.BYTES_PER_HASH : 0);
        }
    }

    /** Checks the keys whose hashes belong to the pass. */
    private void runPass(SegmentId segment, int passIndex, int passCount, HashSet64 addedHashes) {
        Set<Long> suspects = new HashSet<>();
        LongConsumer addSuspect = hash -> {
            if (suspects.add(hash) && suspects.size() == MAX_SUSPECT_COUNT) {
                compareValues(segment, suspects);
            }
        };
        KeyHasher hasher = new KeyHasher(types, keyColumns);
        LongSummaryStatistics[] ranges = new LongSummaryStatistics[types.size()];
        Arrays.setAll(ranges, _ -> new LongSummaryStatistics());
        storedRows.scanSegment(segment, key.columnIds(), rows -> {
            long[] hashes = hasher.hashKeys(rows);
            for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                long hash = hashes[rowIndex];
                if ((passCount == 1 || KeyHash.getPartition(KeyHash.hashLong(hash), passCount) == passIndex)
                        && !hasNull(rows, keyColumns, rowIndex)
                        && !addedHashes.addHash(hash)) {
                    addSuspect.accept(hash);
                }
            }
            extendRanges(ranges, rows);
        });
        storedRows.scanRows(List.of(segment.shard()), key.columnIds(), createRangeFilters(ranges), rows -> {
            long[] hashes = hasher.hashKeys(rows);
            for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                if (addedHashes.containsHash(hashes[rowIndex]) && !isDeleted(rows, rowIndex)) {
                    addSuspect.accept(hashes[rowIndex]);
                }
            }
        });
        if (!suspects.isEmpty()) {
            compareValues(segment, suspects);
        }
    }

    private void extendRanges(LongSummaryStatistics[] ranges, Batch rows) {
        for (int column : keyColumns) {
            if (!types.get(column).hasFixedScale() && rows.getColumn(column) instanceof LongVector vector) {
                for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                    if (!vector.isNull(rowIndex)) {
                        ranges[column].accept(vector.values()[rowIndex]);
                    }
                }
            }
        }
    }

    /** A load of ascending keys thereby skips the stored rows. */
    private List<ColumnFilter> createRangeFilters(LongSummaryStatistics[] ranges) {
        return Arrays.stream(keyColumns)
                .filter(column -> ranges[column].getCount() > 0)
                .mapToObj(column -> new ColumnFilter(
                        storedRows.getColumn(key.columnIds().get(column)),
                        new ValueDomain.Range(
                                Values.boxLong(types.get(column), ranges[column].getMin()),
                                true,
                                Values.boxLong(types.get(column), ranges[column].getMax()),
                                true)))
                .toList();
    }

    /** Throws if two rows with one of {@code suspects} as their hash have equal keys, and otherwise clears the suspects. */
    private void compareValues(SegmentId segment, Set<Long> suspects) {
        KeyHasher hasher = new KeyHasher(types, keyColumns);
        Set<RowKey> values = new HashSet<>();
        Consumer<Batch> collector = rows -> {
            long[] hashes = hasher.hashKeys(rows);
            for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                RowKey value = suspects.contains(hashes[rowIndex]) && !isDeleted(rows, rowIndex)
                        ? readKey(rows, rowIndex)
                        : null;
                if (value != null) {
                    addUniqueKey(values, value);
                }
            }
        };
        storedRows.scanSegment(segment, key.columnIds(), collector);
        storedRows.scanRows(List.of(segment.shard()), key.columnIds(), List.of(), collector);
        suspects.clear();
    }

    private void addUniqueKey(Set<RowKey> keys, RowKey value) {
        if (!keys.add(value)) {
            throw value.createViolation(storedRows.table(), key, session);
        }
    }

    private @Nullable RowKey readKey(Batch rows, int rowIndex) {
        List<@Nullable Object> values = new ArrayList<>(keyColumns.length);
        for (int column : keyColumns) {
            values.add(Values.getValue(types.get(column), rows.getColumn(column), rowIndex));
        }
        return RowKey.extractKey(values, keyColumns);
    }

    static boolean hasNull(Batch rows, int[] columns, int rowIndex) {
        for (int column : columns) {
            if (rows.getColumn(column).isNull(rowIndex)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether this write deletes the scanned row. */
    private boolean isDeleted(Batch rows, int rowIndex) {
        return isDeleted(StoredRowId.readFrom(rows, rowIndex));
    }

    private boolean isDeleted(StoredRowId id) {
        ShardWriter writer = writersByShard.get(id.shard());
        return writer != null && writer.getEncoder().deletesRow(id.writeId(), id.rowIndex());
    }
}
