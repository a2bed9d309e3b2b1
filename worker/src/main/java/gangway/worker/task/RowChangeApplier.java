package gangway.worker.task;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Values;
import gangway.engine.context.Quota;
import gangway.expression.EvaluationContext;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.evaluation.ExpressionAccount;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.RowChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns input rows into insertions and deletions, by their {@link RowChange}s. It looks up the keys of a chunk of rows, applies the
 * rows in their order to what it has found, and writes only the final version of each row. Confined to one driver.
 */
final class RowChangeApplier {
    /** Of an {@code INSERT ... SELECT}. The statements of a batch depend on each other, so they form one chunk. */
    private static final long MAX_CHUNK_BYTES = 32 << 20;

    private static final long ROW_OVERHEAD_BYTES = 256;

    /** A stored or added row. {@code values} is null once it is deleted. */
    private static final class Row {
        final long shard;
        final @Nullable StoredRowId storedId;

        @Nullable
        List<@Nullable Object> values;

        /** The statement that changed it last, or -1. */
        long statementIndex = -1;

        Row(@Nullable List<@Nullable Object> values, long shard, @Nullable StoredRowId storedId) {
            this.values = values;
            this.shard = shard;
            this.storedId = storedId;
        }
    }

    private record Input(
            List<@Nullable Object> values, long position, long statementIndex, int changeIndex, long shard) {}

    private record Match(Row row, Input input) {}

    private record Lookup(
            List<Integer> columnIds, int[] columns, Map<RowKey, List<Row>> rowsByKey, Set<RowKey> earlierKeys) {}

    /** An enforced key that is not looked up, and the values that the chunk has given to rows. */
    private record OtherKey(int[] columns, Set<RowKey> addedValues) {}

    private record CompiledChange(RowChange.Kind kind, Evaluator condition, Evaluator newValues) {}

    private final TableWriter writer;
    private final StoredRows storedRows;
    private final Quota memory;
    private final TableDefinition table;
    private final List<DataType> inputTypes;
    private final List<DataType> pairTypes;
    private final boolean isBatch;
    private final boolean looksUpEnforcedKeys;
    private final int[] shardColumns;
    private final ExpressionAccount expressionAccount;
    private final List<CompiledChange> changes;
    private final List<Lookup> lookups;
    private final List<OtherKey> otherKeys = new ArrayList<>();
    private final List<Input> inputs = new ArrayList<>();
    private final List<Row> changedRows = new ArrayList<>();

    /** Each has the columns of the table and a position. */
    private final List<List<@Nullable Object>> affectedRows = new ArrayList<>();

    /** The matches of one change whose expressions have yet to be evaluated. Each row occurs once. */
    private final Map<Row, Match> pendingMatches = new LinkedHashMap<>();

    private int pendingChangeIndex;
    private boolean hasSeveralStatements;
    private long chunkBytes;
    private long reservedChunkBytes;
    private long earlierKeyBytes;

    RowChangeApplier(
            PlanNode.TableWrite node,
            TableWriter writer,
            StoredRows storedRows,
            QueryContext query,
            EvaluationContext context) {
        this.writer = writer;
        this.storedRows = storedRows;
        memory = query.getMemoryQuota();
        table = node.table();
        inputTypes = node.input().getOutputTypes();
        pairTypes = ImmutableList.copyOf(Iterables.concat(table.getColumnTypes(), inputTypes));
        isBatch = node.operation() == PlanNode.TableWrite.Operation.CHANGE;
        shardColumns = getColumnIndexes(
                table.getShardCount() == 1 ? List.of() : table.distribution().listShardColumnIds());
        List<RowChange> rowChanges = query.getPlan().writeRules().changes();
        expressionAccount = new ExpressionAccount(
                rowChanges.stream()
                        .flatMap(change -> Stream.concat(Stream.of(change.condition()), change.newValues().stream()))
                        .toList(),
                context);
        changes = rowChanges.stream()
                .map(change -> new CompiledChange(
                        change.kind(),
                        Evaluator.compile(change.condition(), context),
                        Evaluator.compileAll(change.newValues(), context)))
                .toList();
        List<List<Integer>> lookupKeys = rowChanges.stream()
                .flatMap(change -> change.lookupKeys().stream())
                .distinct()
                .toList();
        lookups = lookupKeys.stream()
                .map(ids -> new Lookup(ids, getColumnIndexes(ids), new HashMap<>(), new HashSet<>()))
                .toList();
        table.listEnforcedKeys().stream()
                .filter(key -> !lookupKeys.contains(key.columnIds()))
                .forEach(key -> otherKeys.add(new OtherKey(getColumnIndexes(key.columnIds()), new HashSet<>())));
        looksUpEnforcedKeys = otherKeys.size() < table.listEnforcedKeys().size();
    }

    void addRows(Batch batch) {
        int shardColumn = inputTypes.size() - 1;
        List<List<@Nullable Object>> proposedRows = new ArrayList<>();
        for (List<@Nullable Object> row : batch.toRows(inputTypes)) {
            Input input = isBatch
                    ? new Input(
                            row,
                            getLong(row, shardColumn - 3),
                            getLong(row, shardColumn - 2),
                            (int) getLong(row, shardColumn - 1),
                            getLong(row, shardColumn))
                    : new Input(row, 0, 0, 0, getLong(row, shardColumn));
            inputs.add(input);
            hasSeveralStatements |= input.statementIndex() > 0;
            chunkBytes += estimateBytes(row);
            if (changes.get(input.changeIndex()).kind().proposesRow()) {
                proposedRows.add(row);
            }
        }
        // As in PostgreSQL, a proposed row must be valid even if it conflicts.
        writer.checkRows(proposedRows.size() == batch.rowCount() ? batch : Batch.fromRows(inputTypes, proposedRows));
        if (isBatch) {
            reserveChunkMemory();
        } else if (chunkBytes < MAX_CHUNK_BYTES && memory.tryReserve(2 * chunkBytes - reservedChunkBytes)) {
            // The second half is for the stored rows.
            reservedChunkBytes = 2 * chunkBytes;
        } else {
            applyChunk(/* isLast= */ false);
        }
    }

    void finishInput() {
        applyChunk(/* isLast= */ true);
    }

    void releaseMemory() {
        memory.release(reservedChunkBytes + earlierKeyBytes);
        reservedChunkBytes = 0;
        earlierKeyBytes = 0;
    }

    private void applyChunk(boolean isLast) {
        Map<StoredRowId, Row> rowsById = new HashMap<>();
        for (Lookup lookup : lookups) {
            lookUpRows(lookup, rowsById);
            if (isLast) {
                writer.setKnownRows(
                        lookup.columnIds(),
                        new HashMap<>(Maps.transformValues(
                                lookup.rowsByKey(),
                                rows -> rows.stream()
                                        .map(row -> requireNonNull(row.storedId))
                                        .toList())));
            }
        }
        for (Input input : inputs) {
            applyInput(input);
            if (affectedRows.size() >= Batch.MAX_ROW_COUNT) {
                emitAffectedRows();
            }
        }
        applyPendingMatches();
        emitAffectedRows();
        writeChangedRows();
        if (!isLast && changes.getFirst().kind() == RowChange.Kind.INSERT_OR_SKIP) {
            keepAddedKeys();
        }
        lookups.forEach(lookup -> lookup.rowsByKey().clear());
        inputs.clear();
        changedRows.clear();
        memory.release(reservedChunkBytes);
        reservedChunkBytes = 0;
        chunkBytes = 0;
    }

    /** Gives {@code lookup} an entry for the key of each input, with the stored rows that have it. */
    private void lookUpRows(Lookup lookup, Map<StoredRowId, Row> rowsById) {
        Set<Integer> shards = new TreeSet<>();
        for (Input input : inputs) {
            RowKey key = RowKey.extractKey(input.values(), lookup.columns());
            if (key != null) {
                lookup.rowsByKey().putIfAbsent(key, new ArrayList<>(1));
                shards.add((int) input.shard());
            }
        }
        if (shards.isEmpty()) {
            return;
        }
        List<DataType> types = table.getColumnTypes();
        storedRows.scanRows(
                shards,
                Lists.transform(table.columns(), ColumnDefinition::id),
                storedRows.createFilters(lookup.columnIds(), lookup.rowsByKey().keySet()),
                batch -> {
                    List<List<@Nullable Object>> scannedRows =
                            new Batch(batch.rowCount(), Arrays.copyOf(batch.columns(), types.size())).toRows(types);
                    for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                        List<@Nullable Object> values = scannedRows.get(rowIndex);
                        List<Row> rows = lookup.rowsByKey().get(RowKey.extractKey(values, lookup.columns()));
                        if (rows != null) {
                            rows.add(rowsById.computeIfAbsent(
                                    StoredRowId.readFrom(batch, rowIndex), id -> new Row(values, id.shard(), id)));
                            chunkBytes += estimateBytes(values);
                        }
                    }
                    reserveChunkMemory();
                });
    }

    private void applyInput(Input input) {
        RowChange.Kind kind = changes.get(input.changeIndex()).kind();
        List<Row> rows = findRows(input);
        if (input.changeIndex() != pendingChangeIndex
                || pendingMatches.size() >= Batch.MAX_ROW_COUNT
                || Iterables.any(rows, pendingMatches::containsKey)) {
            applyPendingMatches();
            pendingChangeIndex = input.changeIndex();
            rows = findRows(input);
        }
        if ((rows.isEmpty() && kind.proposesRow()) || (kind == RowChange.Kind.INSERT && !looksUpEnforcedKeys)) {
            if (kind != RowChange.Kind.INSERT_OR_SKIP || !hasEarlierKey(input)) {
                insertRow(input);
            }
            return;
        }
        if (kind == RowChange.Kind.INSERT) {
            throw createSequenceError();
        }
        for (Row row : kind == RowChange.Kind.INSERT_OR_SKIP ? List.<Row>of() : rows) {
            if (row.statementIndex == input.statementIndex()) {
                throw createRepetitionError();
            }
            pendingMatches.put(row, new Match(row, input));
        }
    }

    /** Returns the live rows that have the first of the input's keys that any row has. */
    private List<Row> findRows(Input input) {
        for (Lookup lookup : lookups) {
            List<Row> rows = lookup.rowsByKey().get(RowKey.extractKey(input.values(), lookup.columns()));
            if (rows != null && !rows.isEmpty()) {
                return rows;
            }
        }
        return List.of();
    }

    private boolean hasEarlierKey(Input input) {
        return earlierKeyBytes > 0
                && Iterables.any(
                        lookups,
                        lookup -> lookup.earlierKeys().contains(RowKey.extractKey(input.values(), lookup.columns())));
    }

    private void insertRow(Input input) {
        List<@Nullable Object> values =
                input.values().subList(0, table.columns().size());
        changeRow(new Row(null, input.shard(), null), values, input);
    }

    private void applyPendingMatches() {
        CompiledChange change = changes.get(pendingChangeIndex);
        int rowLimit = expressionAccount.reserveBatches(pendingMatches.size());
        for (List<Match> matches : Lists.partition(List.copyOf(pendingMatches.values()), rowLimit)) {
            Batch pairs = createPairs(matches);
            LongVector conditions = (LongVector) change.condition().evaluate(pairs);
            List<Match> selected = IntStream.range(0, matches.size())
                    .filter(index -> conditions.values()[index] != 0 && !conditions.isNull(index))
                    .mapToObj(matches::get)
                    .toList();
            if (change.kind() == RowChange.Kind.DELETE) {
                selected.forEach(match -> changeRow(match.row(), null, match.input()));
            } else if (!selected.isEmpty()) {
                Batch newRows = change.newValues()
                        .evaluateAll(selected.size() == matches.size() ? pairs : createPairs(selected));
                writer.checkRows(newRows);
                Streams.forEachPair(
                        selected.stream(),
                        newRows.toRows(table.getColumnTypes()).stream(),
                        (match, values) -> changeRow(match.row(), values, match.input()));
            }
            storedRows.checkpoint().run();
        }
        pendingMatches.clear();
    }

    private Batch createPairs(List<Match> matches) {
        BatchBuilder pairs = new BatchBuilder(pairTypes);
        List<@Nullable Object> pair = new ArrayList<>(pairTypes.size());
        for (Match match : matches) {
            pair.clear();
            pair.addAll(requireNonNull(match.row().values));
            pair.addAll(match.input().values());
            pairs.appendRow(pair);
        }
        return pairs.build();
    }

    /** Inserts, updates or, if {@code newValues} is null, deletes {@code row}. */
    private void changeRow(Row row, @Nullable List<@Nullable Object> newValues, Input input) {
        List<@Nullable Object> oldValues = row.values;
        boolean isUpdate = oldValues != null && newValues != null;
        if (oldValues != null && newValues != null) {
            requireSameShard(oldValues, newValues);
        }
        for (Lookup lookup : lookups) {
            RowKey oldKey = findKey(oldValues, lookup.columns());
            RowKey newKey = findKey(newValues, lookup.columns());
            if (Objects.equals(oldKey, newKey)) {
                continue;
            }
            if (isUpdate && hasSeveralStatements) {
                // The new key was not looked up.
                throw createSequenceError();
            }
            List<Row> oldRows = lookup.rowsByKey().get(oldKey);
            if (oldRows != null) {
                oldRows.remove(row);
            }
            List<Row> newRows = lookup.rowsByKey().get(newKey);
            if (newRows != null) {
                newRows.add(row);
            }
        }
        if (hasSeveralStatements) {
            otherKeys.forEach(
                    key -> trackOtherKey(key, findKey(oldValues, key.columns()), findKey(newValues, key.columns())));
        }
        if (row.statementIndex < 0) {
            changedRows.add(row);
        }
        row.values = newValues;
        row.statementIndex = input.statementIndex();
        if (writer.returnsRows()) {
            List<@Nullable Object> affected = new ArrayList<@Nullable Object>(requireNonNullElse(newValues, oldValues));
            affected.add(input.position());
            affectedRows.add(affected);
        }
    }

    /** The writer checks only the final rows. That misses a duplicate if a statement removes a value that an earlier one has added. */
    private static void trackOtherKey(OtherKey key, @Nullable RowKey oldValue, @Nullable RowKey newValue) {
        if (Objects.equals(oldValue, newValue)) {
            return;
        }
        if (key.addedValues().contains(oldValue)) {
            throw createSequenceError();
        }
        if (newValue != null) {
            key.addedValues().add(newValue);
        }
    }

    private void requireSameShard(List<@Nullable Object> oldValues, List<@Nullable Object> newValues) {
        for (int column : shardColumns) {
            if (Values.compareValues(oldValues.get(column), newValues.get(column)) != 0) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "ON CONFLICT DO UPDATE cannot change column \"%s\", which determines the shard of the row"
                                .formatted(table.columns().get(column).name()),
                        "Use UPDATE or MERGE.");
            }
        }
    }

    private void emitAffectedRows() {
        for (List<List<@Nullable Object>> rows : Lists.partition(affectedRows, Batch.MAX_ROW_COUNT)) {
            writer.returnRows(buildWithLong(rows), listTypesWithLong());
        }
        affectedRows.clear();
    }

    private void writeChangedRows() {
        for (List<Row> rows : Lists.partition(changedRows, Batch.MAX_ROW_COUNT)) {
            List<List<@Nullable Object>> insertedRows = new ArrayList<>();
            for (Row row : rows) {
                // An earlier chunk may have deleted it.
                if (row.storedId != null
                        && !writer.deleteRow(
                                row.storedId.shard(),
                                row.storedId.writeId(),
                                row.storedId.rowIndex(),
                                /* isUpdate= */ row.values != null)) {
                    throw createRepetitionError();
                }
                if (row.values != null) {
                    insertedRows.add(new ArrayList<>(row.values));
                    insertedRows.getLast().add(row.shard);
                }
            }
            writer.reserveDeletionMemory();
            writer.addRows(buildWithLong(insertedRows));
        }
    }

    /** Later chunks must skip these keys, and cannot find them in the stored rows. */
    private void keepAddedKeys() {
        long addedBytes = 0;
        for (Row row : changedRows) {
            for (Lookup lookup : lookups) {
                RowKey key = findKey(row.values, lookup.columns());
                if (key != null) {
                    lookup.earlierKeys().add(key);
                    addedBytes += key.estimateBytes();
                }
            }
        }
        memory.reserve(addedBytes);
        earlierKeyBytes += addedBytes;
    }

    private void reserveChunkMemory() {
        long missingBytes = chunkBytes - reservedChunkBytes;
        if (missingBytes > 0) {
            memory.reserve(missingBytes);
            reservedChunkBytes = chunkBytes;
        }
    }

    /** Builds rows that have the columns of the table and then a bigint. */
    private Batch buildWithLong(List<List<@Nullable Object>> rows) {
        return Batch.fromRows(listTypesWithLong(), rows);
    }

    private List<DataType> listTypesWithLong() {
        return ImmutableList.copyOf(Iterables.concat(table.getColumnTypes(), List.of(DataType.BIGINT)));
    }

    private int[] getColumnIndexes(List<Integer> columnIds) {
        return columnIds.stream().mapToInt(table::getColumnIndex).toArray();
    }

    private static @Nullable RowKey findKey(@Nullable List<@Nullable Object> values, int[] columns) {
        return values == null ? null : RowKey.extractKey(values, columns);
    }

    private static long getLong(List<@Nullable Object> row, int column) {
        return (Long) requireNonNull(row.get(column));
    }

    private static long estimateBytes(List<@Nullable Object> row) {
        return ROW_OVERHEAD_BYTES + Values.estimateVariableBytes(row);
    }

    private static SqlException createRepetitionError() {
        return new SqlException(
                SqlState.CARDINALITY_VIOLATION,
                "ON CONFLICT DO UPDATE command cannot affect row a second time",
                "Ensure that the statement proposes at most one row for each key.");
    }

    /** No client gets this error. The coordinator divides the batch, and a statement that runs alone has its own outcome. */
    private static SqlException createSequenceError() {
        return new SqlException(SqlState.UNIQUE_VIOLATION, "a statement of the batch may duplicate a key");
    }
}
