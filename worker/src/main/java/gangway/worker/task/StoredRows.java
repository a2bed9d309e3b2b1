package gangway.worker.task;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.ValueDomain;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.rpc.query.TaskAssignment;
import gangway.storage.ColumnFilter;
import gangway.storage.ScanCursor;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.storage.ShardVersion;
import gangway.storage.StoredColumn;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Reads the shards of a table writer, as its statement sees them. Confined to one driver. */
record StoredRows(
        SegmentStore store,
        TableDefinition table,
        Map<Integer, TaskAssignment.Replicas> replicasByShard,
        Runnable checkpoint) {
    private static final List<StoredColumn> ROW_ID =
            List.of(StoredColumn.SHARD, StoredColumn.WRITE_ID, StoredColumn.ROW_INDEX);

    /** Passes on the live rows of {@code shards} that match {@code filters}, with the columns {@code columnIds} and then the row id. */
    void scanRows(
            Collection<Integer> shards, List<Integer> columnIds, List<ColumnFilter> filters, Consumer<Batch> consumer) {
        scanVersions(
                shards.stream()
                        .map(shard -> new ShardVersion(
                                shard,
                                requireNonNull(replicasByShard.get(shard)).storedWriteIds()))
                        .toList(),
                columnIds,
                filters,
                consumer);
    }

    /** Like {@link #scanRows}, for the rows of one segment that this worker has stored. */
    void scanSegment(SegmentId id, List<Integer> columnIds, Consumer<Batch> consumer) {
        scanVersions(List.of(new ShardVersion(id.shard(), new long[] {id.writeId()})), columnIds, List.of(), consumer);
    }

    /** Returns filters that accept at least the rows that have one of {@code keys} in {@code columnIds}. They use the value indexes. */
    List<ColumnFilter> createFilters(List<Integer> columnIds, Collection<RowKey> keys) {
        List<ColumnFilter> filters = new ArrayList<>();
        for (int index = 0; index < columnIds.size(); index++) {
            Set<Object> values = HashSet.newHashSet(keys.size());
            for (RowKey key : keys) {
                values.add(key.getValue(index));
            }
            filters.add(new ColumnFilter(getColumn(columnIds.get(index)), new ValueDomain.AnyOf(List.copyOf(values))));
        }
        return filters;
    }

    StoredColumn getColumn(int columnId) {
        ColumnDefinition column = table.getColumn(columnId);
        return new StoredColumn(columnId, column.type(), column.missingValue());
    }

    private void scanVersions(
            List<ShardVersion> versions,
            List<Integer> columnIds,
            List<ColumnFilter> filters,
            Consumer<Batch> consumer) {
        List<StoredColumn> columns = new ArrayList<>(Lists.transform(columnIds, this::getColumn));
        columns.addAll(ROW_ID);
        ScanCursor cursor =
                store.openScan(table.id(), versions, columns, filters).openCursor();
        for (Batch batch = cursor.readBatch(checkpoint); batch != null; batch = cursor.readBatch(checkpoint)) {
            consumer.accept(batch);
            checkpoint.run();
        }
    }
}
