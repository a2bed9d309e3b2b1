package gangway.coordinator.query;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.control.catalog.KeyHashes;
import gangway.coordinator.execution.InputBuffer;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.execution.WritePlanner;
import gangway.coordinator.state.Settings;
import gangway.engine.vector.BatchSizes;
import gangway.engine.vector.TableKeyHasher;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.plan.DistributedPlan;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.RowChange;
import gangway.plan.node.RowChecker;
import gangway.plan.node.WriteRules;
import gangway.planner.ExecutionTarget;
import gangway.planner.Planner;
import gangway.sql.analysis.CheckConstraints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@link RowChange}s of one or more statements on one table, and their input rows, as the work of one ticket. */
final class ChangeInput {
    /** {@code arguments} are the values that the change reads besides {@code values}, which has the columns of the table. */
    record Row(int statementIndex, int changeIndex, List<@Nullable Object> values, List<@Nullable Object> arguments) {}

    /** What the writers emit for each affected row. */
    enum Output {
        NOTHING,
        POSITION,
        POSITION_AND_ROW
    }

    private record UnboundChange(RowChange change, List<DataType> argumentTypes) {}

    private record ChangePlanner(
            TableDefinition table, WriteRules rules, List<DataType> types, Batch rows, EvaluationContext context)
            implements WritePlanner {
        @Override
        public DistributedPlan apply(ExecutionTarget target) {
            return Planner.planChanges(table, rules.changes(), types, rows, target);
        }

        @Override
        public WriteRules getWriteRules() {
            return rules;
        }

        @Override
        public EvaluationContext getContext() {
            return context;
        }
    }

    static final RowChange INSERTION =
            new RowChange(RowChange.Kind.INSERT, List.of(), Expression.Constant.TRUE, List.of());

    private final TableDefinition table;
    private final List<RowChange> changes = new ArrayList<>();
    private final List<Integer> argumentOffsets = new ArrayList<>();
    private final List<DataType> argumentTypes = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();
    private final Map<UnboundChange, Integer> indexesByChange = new LinkedHashMap<>();

    ChangeInput(TableDefinition table) {
        this.table = table;
    }

    /** Returns the input of one {@code INSERT}, whose {@code rows} the coordinator has computed. */
    static ChangeInput fromInsert(TableDefinition table, WriteRules rules, Batch rows) {
        ChangeInput input = new ChangeInput(table);
        int changeIndex = input.addChange(Iterables.getOnlyElement(rules.changes(), INSERTION), List.of());
        for (List<@Nullable Object> row : rows.toRows(table.getColumnTypes())) {
            input.addRow(new Row(0, changeIndex, row, Collections.<@Nullable Object>emptyList()));
        }
        return input;
    }

    TableDefinition getTable() {
        return table;
    }

    /** Returns the index of {@code change}, whose expressions read a stored row, a proposed row and then arguments of {@code types}. */
    int addChange(RowChange change, List<DataType> types) {
        Integer knownIndex = indexesByChange.putIfAbsent(new UnboundChange(change, List.copyOf(types)), changes.size());
        if (knownIndex != null) {
            return knownIndex;
        }
        int rowsEnd = 2 * table.columns().size();
        int offset = argumentTypes.size();
        changes.add(change.mapExpressions(
                value -> Expressions.remapColumns(value, index -> index < rowsEnd ? index : index + offset)));
        argumentOffsets.add(offset);
        argumentTypes.addAll(types);
        return changes.size() - 1;
    }

    void addRow(Row row) {
        rows.add(row);
    }

    /** Appends the statements of {@code later}, whose first gets {@code firstStatementIndex}. */
    void addInput(ChangeInput later, int firstStatementIndex) {
        List<Integer> changeIndexes = later.indexesByChange.keySet().stream()
                .map(added -> addChange(added.change(), added.argumentTypes()))
                .toList();
        later.rows.forEach(row -> rows.add(new Row(
                firstStatementIndex + row.statementIndex(),
                changeIndexes.get(row.changeIndex()),
                row.values(),
                row.arguments())));
    }

    /** Returns about the memory of the boxed rows. */
    long estimateBytes() {
        return rows.stream()
                .mapToLong(row ->
                        Values.estimateVariableBytes(row.values()) + Values.estimateVariableBytes(row.arguments()))
                .sum();
    }

    /** Throws if the writers would refuse a proposed row. */
    void checkRows(EvaluationContext context) {
        Batch batch = Batch.fromRows(table.getColumnTypes(), Lists.transform(rows, Row::values));
        new RowChecker(table, CheckConstraints.compileChecks(table, context), context).checkRows(batch);
        BatchSizes.checkStoredRows(batch);
    }

    /** Returns the hashes of the proposed rows. The table must have exactly one enforced key. */
    KeyHashes hashKeys() {
        TableKeyHasher hasher = new TableKeyHasher(
                table, Iterables.getOnlyElement(table.listEnforcedKeys()).columnIds());
        long[] hashes = hasher.hashKeys(Batch.fromRows(table.getColumnTypes(), Lists.transform(rows, Row::values)));
        return new KeyHashes(
                List.of(), Arrays.stream(hashes, 0, rows.size()).sorted().toArray());
    }

    /** The index of a row is its position. */
    List<Row> getRows() {
        return rows;
    }

    /** Returns whether every row is inserted as it is, so that the writers need not report any. */
    boolean onlyInserts() {
        return Iterables.all(changes, change -> change.kind() == RowChange.Kind.INSERT);
    }

    QuerySpecification.Work createWork(Output output, Settings settings, EvaluationContext context) {
        if (onlyInserts()) {
            return TicketClient.createInsertWork(
                    table, Batch.fromRows(table.getColumnTypes(), Lists.transform(rows, Row::values)), settings);
        }
        List<DataType> types = ImmutableList.copyOf(
                Iterables.concat(table.getColumnTypes(), argumentTypes, Collections.nCopies(3, DataType.BIGINT)));
        Batch batch = buildBatch(types);
        List<Expression> returnedValues = new ArrayList<>();
        if (output != Output.NOTHING) {
            returnedValues.add(new Expression.ColumnReference(table.columns().size(), DataType.BIGINT));
        }
        if (output == Output.POSITION_AND_ROW) {
            table.columns()
                    .forEach(column -> returnedValues.add(
                            new Expression.ColumnReference(returnedValues.size() - 1, column.type())));
        }
        return new QuerySpecification.DistributedWork(
                new ChangePlanner(table, new WriteRules(changes, returnedValues), types, batch, context),
                settings.getMaxThreadsPerWorker(),
                InputBuffer.fromBatches(types, List.of(batch)));
    }

    private Batch buildBatch(List<DataType> types) {
        BatchBuilder builder = new BatchBuilder(types);
        List<@Nullable Object> values = new ArrayList<>(types.size());
        for (Row row : rows) {
            values.clear();
            values.addAll(row.values());
            int offset = argumentOffsets.get(row.changeIndex());
            for (int index = -offset; index < argumentTypes.size() - offset; index++) {
                values.add(
                        index >= 0 && index < row.arguments().size()
                                ? row.arguments().get(index)
                                : null);
            }
            values.add((long) builder.getRowCount());
            values.add((long) row.statementIndex());
            values.add((long) row.changeIndex());
            builder.appendRow(values);
        }
        return builder.build();
    }
}
