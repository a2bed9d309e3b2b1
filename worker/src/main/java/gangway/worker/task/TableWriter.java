package gangway.worker.task;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.io.Closer;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.StatisticsCollector;
import gangway.columnar.Vector;
import gangway.engine.context.BatchSink;
import gangway.engine.context.ForwardingContext;
import gangway.engine.sort.SortBuffers;
import gangway.engine.vector.BatchSizes;
import gangway.expression.EvaluationContext;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.evaluation.ExpressionAccount;
import gangway.plan.Partitioning;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.RowChecker;
import gangway.plan.node.WriteRules;
import gangway.rpc.query.HistoryScan;
import gangway.rpc.query.TaskAssignment;
import gangway.rpc.query.TaskReport;
import gangway.storage.CompactionInputs;
import gangway.storage.DeletionTimes;
import gangway.storage.SegmentId;
import gangway.storage.ShardVersion;
import gangway.storage.StoredColumn;
import gangway.worker.replica.SegmentLimit.WriteKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The sink of a {@code TableWrite}. It encodes one segment for each shard that receives rows,
 * and makes the segments durable on the shards' replicas. Every row of a statement passes its constraint checks.
 * Confined to one driver.
 */
final class TableWriter implements BatchSink, AutoCloseable {
    private static final long MAX_SCRATCH_BYTES = 8L << 20;
    private static final long MAX_UNCOUNTED_FIXED_BYTES = 1 << 20;

    private final PlanNode.TableWrite node;
    private final QueryContext query;
    private final TaskServices services;
    private final List<ColumnDefinition> columns;
    private final boolean isCompaction;
    private final boolean isRestore;
    private final boolean storesRowIds;
    private final List<StoredColumn> storedColumns = new ArrayList<>();
    private final RowClustering clustering;
    private final @Nullable RowStamper stamper;
    private final Runnable checkpoint;
    private final LongAdder writtenBytes;
    private final MergeKeyCollector mergeKeys;
    private final RowChecker rowChecker;
    private final List<UniqueKeyChecker> keyCheckers;
    private final @Nullable RowChangeApplier changes;
    private final ExpressionAccount returnedValuesAccount;
    private final @Nullable Evaluator returnedValues;
    private final BatchSink output;
    private final DriverThread driver;
    private final Map<Integer, TaskAssignment.Replicas> replicasByShard;
    private final List<StatisticsCollector> statistics;
    private final Map<Integer, ShardWriter> writersByShard = new TreeMap<>();
    private final BatchBuilder insertedRows;
    private final int[] rowOffsetsByShard;
    private final int[] selection = new int[Batch.MAX_ROW_COUNT];
    private long retainedBytes;
    private long fixedBytes;
    /** The part of {@link #fixedBytes} for bitmaps of deleted rows. */
    private long deletionBytes;

    private long reservedFixedBytes;
    private long reservedBytes;
    private long updatedRowCount;

    TableWriter(
            PlanNode.TableWrite node,
            TaskAssignment assignment,
            QueryContext query,
            TaskServices services,
            LongAdder writtenBytes,
            DriverThread driver,
            BatchSink output) {
        this.writtenBytes = writtenBytes;
        this.driver = driver;
        this.output = output;
        checkpoint = driver::checkpoint;
        replicasByShard = assignment.replicasByShard();
        mergeKeys = new MergeKeyCollector(node, query.getPlan().mergeKeyColumnIds());
        clustering = new RowClustering(node.table(), new SortBuffers(), checkpoint);
        this.node = node;

        isCompaction = assignment.isCompaction();
        isRestore = assignment.isRestore();
        storesRowIds = node.storesRowIds();
        this.query = query;
        this.services = services;
        columns = node.table().columns();
        columns.forEach(column -> storedColumns.add(new StoredColumn(column.id(), column.type())));
        if (storesRowIds) {
            storedColumns.addAll(
                    isCompaction
                            ? List.of(StoredColumn.WRITE_ID, StoredColumn.ROW_INDEX)
                            : List.of(StoredColumn.SOURCE_FILE_ID, StoredColumn.SOURCE_POSITION));
        }
        TaskAssignment.ShardScan scan = isCompaction ? assignment.scans().getFirst() : null;
        if (scan != null && scan.history() instanceof HistoryScan.Compaction compaction) {
            storedColumns.addAll(RowStamper.listTimeColumns(compaction.output()));
            stamper = new RowStamper(
                    compaction,
                    node.input().getOutputTypes(),
                    shard -> openInputs(scan, Ints.indexOf(scan.shards(), shard), compaction));
        } else {
            stamper = null;
        }
        statistics = columns.stream()
                .map(column -> new StatisticsCollector(column.type()))
                .toList();
        insertedRows = new BatchBuilder(node.input().getOutputTypes());
        rowOffsetsByShard = new int[node.table().getShardCount() + 1];
        EvaluationContext context = new ForwardingContext(driver) {
            @Override
            public void reserveMemory(long byteCount) {
                fixedBytes += byteCount;
                reserveFixedMemory();
            }
        };
        // A check may depend on the time or the time zone, and a backup must be restored whole.
        rowChecker = new RowChecker(
                node.table(), isRestore ? List.of() : query.getPlan().checks(), context);
        StoredRows storedRows = new StoredRows(services.store(), node.table(), replicasByShard, checkpoint);
        keyCheckers = node.readsTable()
                ? node.table().listEnforcedKeys().stream()
                        .map(key -> new UniqueKeyChecker(key, storedRows, writersByShard, query))
                        .toList()
                : List.of();
        WriteRules rules = query.getPlan().writeRules();
        returnedValuesAccount = new ExpressionAccount(rules.returnedValues(), context);
        returnedValues =
                rules.returnedValues().isEmpty() ? null : Evaluator.compileAll(rules.returnedValues(), context);
        changes = rules.changes().isEmpty() ? null : new RowChangeApplier(node, this, storedRows, query, context);
    }

    /** Starts a compaction's segment for each shard of {@code scan}, with the deletions that the scan can't apply. */
    void openScannedShards(TaskAssignment.ShardScan scan) {
        for (int index = 0; index < scan.shards().length; index++) {
            ShardWriter writer = getWriter(scan.shards()[index]);
            if (scan.history() instanceof HistoryScan.Compaction compaction
                    && compaction.output() == HistoryScan.Output.LIVE_ROWS) {
                DeletionTimes deletions = openInputs(scan, index, compaction).findExternalDeletions();
                deletions.forEachDeletion((_, writeId, rowIndex) -> writer.deleteRow(writeId, rowIndex));
                writer.getEncoder().setDeletionTimes(deletions);
            }
            reserveDeletionMemory();
        }
    }

    private CompactionInputs openInputs(TaskAssignment.ShardScan scan, int index, HistoryScan.Compaction compaction) {
        return services.store()
                .openCompactionInputs(
                        node.table().id(),
                        new ShardVersion(scan.shards()[index], scan.writeIds().get(index)),
                        compaction::getCommitTime);
    }

    @Override
    public void writeBatch(int worker, Batch batch) {
        if (changes != null) {
            changes.addRows(batch);
            return;
        }
        Batch rows = node.operation() == PlanNode.TableWrite.Operation.INSERT ? batch : applyDeletions(batch);
        rows = stamper == null ? rows : stamper.stampRows(rows);
        // A copy includes rows that another segment deletes, and those may precede a constraint.
        if (!storesRowIds) {
            checkRows(rows);
        }
        addRows(rows);
        if (returnsRows()) {
            List<DataType> types = node.input().getOutputTypes();
            int startColumn =
                    node.operation() == PlanNode.TableWrite.Operation.DELETE ? ColumnDefinition.ROW_ID.size() : 0;
            returnRows(
                    node.operation() == PlanNode.TableWrite.Operation.DELETE
                            ? new Batch(
                                    batch.rowCount(),
                                    Arrays.copyOfRange(batch.columns(), startColumn, batch.columns().length))
                            : rows,
                    types.subList(startColumn, types.size()));
        }
    }

    void checkRows(Batch rows) {
        if (rows.rowCount() > 0) {
            rowChecker.checkRows(rows);
        }
    }

    /** See {@link UniqueKeyChecker#setKnownRows}. */
    void setKnownRows(List<Integer> columnIds, Map<RowKey, List<StoredRowId>> rowsByKey) {
        keyCheckers.forEach(checker -> checker.setKnownRows(columnIds, rowsByKey));
    }

    boolean returnsRows() {
        return returnedValues != null;
    }

    /** Emits the {@link WriteRules#returnedValues} of {@code rows}, if there are any. */
    void returnRows(Batch rows, List<DataType> types) {
        Evaluator values = returnedValues;
        if (values != null && rows.rowCount() > 0) {
            returnedValuesAccount.evaluateInParts(
                    rows, types, part -> output.writeBatch(Partitioning.NO_WORKER, values.evaluateAll(part)));
        }
    }

    /** Stores {@code rows}, in which the shard follows the columns of the table. */
    void addRows(Batch rows) {
        if (rows.rowCount() == 0) {
            return;
        }
        keyCheckers.forEach(checker -> checker.addRows(rows));
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            statistics.get(columnIndex).addVector(rows.getColumn(columnIndex), rows.rowCount());
        }
        mergeKeys.addRows(rows);
        insertRows(rows);
    }

    /** Waits until each segment is durable on each replica that is able to store it. */
    TaskReport.Write finishWrite() {
        if (changes != null) {
            changes.finishInput();
        }
        SegmentReplicator replicator =
                new SegmentReplicator(driver, query, services.transfer(), replicasByShard, getWriteKind());
        for (ShardWriter writer : writersByShard.values()) {
            long[] copyWriteIds =
                    requireNonNull(replicasByShard.get(writer.getId().shard())).copyWriteIds();
            if (copyWriteIds != null) {
                writer.translateDeletions(services.store(), copyWriteIds);
            }
            writer.finishFile(replicator);
            driver.checkpoint();
        }
        ListMultimap<SegmentId, Integer> durableWorkers = replicator.awaitDurableWorkers();
        keyCheckers.forEach(UniqueKeyChecker::checkKeys);

        Map<Integer, ColumnStatistics> statisticsByColumnId = new TreeMap<>();
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            statisticsByColumnId.put(
                    columns.get(columnIndex).id(), statistics.get(columnIndex).build());
        }
        return new TaskReport.Write(
                writersByShard.values().stream()
                        .map(writer -> writer.describeFile(durableWorkers.get(writer.getId()), isCompaction))
                        .toList(),
                statisticsByColumnId,
                updatedRowCount,
                mergeKeys.getHashes(),
                replicator.listDiskErrors());
    }

    /** Deletes the files that were not finished. */
    @Override
    public void close() {
        query.getMemoryQuota().release(reservedBytes + reservedFixedBytes);
        keyCheckers.forEach(UniqueKeyChecker::releaseMemory);
        if (changes != null) {
            changes.releaseMemory();
        }
        try (Closer closer = Closer.create()) {
            writersByShard.values().forEach(writer -> closer.register(writer::close));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private WriteKind getWriteKind() {
        if (isCompaction) {
            return WriteKind.COMPACTION;
        }
        if (storesRowIds) {
            return WriteKind.LAYOUT_COPY;
        }
        if (isRestore) {
            return WriteKind.RESTORE;
        }
        return node.operation() == PlanNode.TableWrite.Operation.DELETE ? WriteKind.DELETION : WriteKind.INSERTION;
    }

    /** Deletes the stored rows that {@code batch} identifies, and returns its other rows. */
    private Batch applyDeletions(Batch batch) {
        long[] shards = getLongs(batch, node.getShardColumn());
        int insertedCount = 0;
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            if (batch.getColumn(node.getShardColumn() + 1).isNull(rowIndex)) {
                selection[insertedCount++] = rowIndex;
            } else {
                deleteRow((int) shards[rowIndex], batch, rowIndex);
            }
        }
        reserveDeletionMemory();
        insertedRows.clear();
        insertedRows.appendSelected(batch, selection, 0, insertedCount);
        return insertedRows.build();
    }

    private void deleteRow(int shard, Batch batch, int rowIndex) {
        long writeId = getLongs(batch, node.getShardColumn() + 1)[rowIndex];
        long storedRowIndex = getLongs(batch, node.getShardColumn() + 2)[rowIndex];
        boolean isUpdate = node.operation() == PlanNode.TableWrite.Operation.UPDATE
                || (node.operation() == PlanNode.TableWrite.Operation.MERGE
                        && getLongs(batch, node.getShardColumn() + 3)[rowIndex] == 0);
        if (!deleteRow(shard, writeId, storedRowIndex, isUpdate)
                && node.operation() != PlanNode.TableWrite.Operation.DELETE) {
            throw new SqlException(
                    SqlState.CARDINALITY_VIOLATION,
                    node.operation() + " cannot affect a row a second time",
                    "Ensure that at most one source row matches each target row.");
        }
    }

    /** Returns false if this write has already deleted the row. {@code isUpdate} says that it also adds a new version of it. */
    boolean deleteRow(int shard, long writeId, long rowIndex, boolean isUpdate) {
        updatedRowCount += isUpdate ? 1 : 0;
        return getWriter(shard).deleteRow(writeId, rowIndex);
    }

    /** Groups {@code rows} by shard with a counting sort, which keeps their order. */
    private void insertRows(Batch rows) {
        if (!storesRowIds && !isRestore) {
            BatchSizes.checkStoredRows(rows);
        }
        long[] shards = getLongs(rows, columns.size());
        Arrays.fill(rowOffsetsByShard, 0);
        for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
            rowOffsetsByShard[(int) shards[rowIndex] + 1]++;
        }
        for (int shard = 1; shard < rowOffsetsByShard.length; shard++) {
            rowOffsetsByShard[shard] += rowOffsetsByShard[shard - 1];
        }
        for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
            selection[rowOffsetsByShard[(int) shards[rowIndex]]++] = rowIndex;
        }
        Batch storedRows = storesRowIds ? removeShardColumn(rows) : rows;
        int startOffset = 0;
        for (int shard = 0; startOffset < rows.rowCount(); shard++) {
            int endOffset = rowOffsetsByShard[shard];
            if (endOffset > startOffset) {
                ShardWriter writer = getWriter(shard);
                countMemory(writer, -1);
                writer.getEncoder().appendRows(storedRows, selection, startOffset, endOffset - startOffset);
                countMemory(writer, 1);
                reserveMemory();
            }
            startOffset = endOffset;
        }
    }

    /** Bitmaps cannot spill, so they first take over memory of the row buffers, which can be flushed. */
    void reserveDeletionMemory() {
        long addedBytes = -deletionBytes;
        for (ShardWriter writer : writersByShard.values()) {
            addedBytes += writer.getEncoder().getDeletionBytes();
        }
        deletionBytes += addedBytes;
        fixedBytes += addedBytes;
        long movedBytes = Math.clamp(getUnreservedFixedBytes(), 0, reservedBytes / 2);
        reservedBytes -= movedBytes;
        reservedFixedBytes += movedBytes;
        reserveMemory();
    }

    private long getUnreservedFixedBytes() {
        return fixedBytes - MAX_UNCOUNTED_FIXED_BYTES - reservedFixedBytes;
    }

    /** Ends large row groups early while the quota does not cover the buffered rows. */
    private void reserveMemory() {
        while (getRequiredBytes() > reservedBytes && !tryReserve(getRequiredBytes() - reservedBytes)) {

            long averageBytes = retainedBytes / writersByShard.size();
            for (ShardWriter writer : writersByShard.values()) {
                if (writer.getEncoder().getRetainedBytes() >= averageBytes
                        && getRequiredBytes() > reservedBytes * 3 / 4) {
                    countMemory(writer, -1);
                    writer.getEncoder().flushRowGroup();
                    countMemory(writer, 1);
                }
            }
        }
        reservedBytes = Math.max(reservedBytes, getRequiredBytes());
        reserveFixedMemory();
        checkpoint.run();
    }

    private void reserveFixedMemory() {
        long missingBytes = getUnreservedFixedBytes();
        if (missingBytes > 0) {
            query.getMemoryQuota().reserve(missingBytes);
            reservedFixedBytes += missingBytes;
        }
    }

    /** Leaves a margin, because the writer keeps its memory while the query's other operators still start new steps. */
    private boolean tryReserve(long byteCount) {
        long marginBytes = reservedBytes / 4;
        boolean isReserved = query.getMemoryQuota().tryReserve(byteCount + marginBytes);
        if (isReserved) {
            query.getMemoryQuota().release(marginBytes);
        }
        return isReserved;
    }

    private void countMemory(ShardWriter writer, int sign) {
        retainedBytes += sign * writer.getEncoder().getRetainedBytes();
        fixedBytes += sign * writer.getFixedBytes();
    }

    /** Includes an estimate of the arrays that sorting and encoding one row group take. */
    private long getRequiredBytes() {
        return retainedBytes + Math.min(retainedBytes, MAX_SCRATCH_BYTES);
    }

    private ShardWriter getWriter(int shard) {
        return writersByShard.computeIfAbsent(
                shard,
                _ -> new ShardWriter(
                        services.store(),
                        new SegmentId(node.table().id(), shard, query.getGrant().grantIndex()),
                        storedColumns,
                        clustering,
                        byteCount -> {
                            writtenBytes.add(byteCount);
                            if (getWriteKind() == WriteKind.LAYOUT_COPY) {
                                services.transfer().getLimit().checkSpaceForCopy();
                            }
                            checkpoint.run();
                        }));
    }

    private Batch removeShardColumn(Batch rows) {
        Vector[] vectors = new Vector[storedColumns.size()];
        Arrays.setAll(vectors, index -> rows.getColumn(index < node.getShardColumn() ? index : index + 1));
        return new Batch(rows.rowCount(), vectors);
    }

    static long[] getLongs(Batch batch, int columnIndex) {
        return ((LongVector) batch.getColumn(columnIndex)).values();
    }
}
