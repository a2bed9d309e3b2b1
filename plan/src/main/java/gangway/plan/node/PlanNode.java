package gangway.plan.node;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.VirtualTableDefinition;
import gangway.plan.external.ExportTarget;
import gangway.plan.external.ExternalWork;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A physical operator. It computes its result over all rows of its task, whatever the task's thread count.
 *
 * <p>Row order is defined only for the output of a {@link Sort} or {@link TopN}, and is kept by any {@link Filter},
 * {@link Project}, {@link ProjectSet} and {@link Limit} above it. {@link PlanNodes} traverses and rewrites trees.
 */
public sealed interface PlanNode {
    List<DataType> getOutputTypes();

    /** A node with exactly one input, whose columns it emits unless it states otherwise. */
    sealed interface Unary extends PlanNode {
        PlanNode input();

        @Override
        default List<DataType> getOutputTypes() {
            return input().getOutputTypes();
        }
    }

    /**
     * Emits the rows of the task's shards that satisfy every domain.
     *
     * @param scanId unique in the plan; it selects the task's {@code ScanAssignment}
     * @param domains at most one for each column
     */
    record TableScan(int scanId, long tableId, List<ScanColumn> columns, List<ColumnDomain> domains)
            implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return PlanNodes.mapElements(columns, ScanColumn::type);
        }
    }

    /** Emits the columns at {@code columnIndexes} of a virtual table. It occurs only in a local plan. */
    record VirtualScan(VirtualTableDefinition table, List<Integer> columnIndexes) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return selectTypes(table.getColumnTypes(), columnIndexes);
        }
    }

    /** Emits {@code rows}, whose expressions have no column references, once in each task. */
    record ValuesList(List<DataType> types, List<List<Expression>> rows) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return types;
        }
    }

    /** Emits the rows that the tasks of stage {@code sourceStageId} send to this task. */
    record ExchangeSource(int sourceStageId, List<DataType> types) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return types;
        }
    }

    /** Emits the batches that the coordinator sends, as for {@code COPY FROM}. Only the first task of its stage gets any. */
    record ClientInput(List<DataType> types) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return types;
        }
    }

    /** Performs {@code work} for each of the task's units. */
    record ExternalSource(ExternalWork work) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return work.getOutputTypes();
        }
    }

    /** Uploads its input as Parquet files without completing them, and emits a row for each file. */
    record ExternalWrite(PlanNode input, ExportTarget target) implements Unary {
        @Override
        public List<DataType> getOutputTypes() {
            return ExportTarget.UPLOAD_TYPES;
        }
    }

    /** Emits the rows for which {@code condition} is true. */
    record Filter(PlanNode input, Expression condition) implements Unary {}

    /** Emits one column for each expression. */
    record Project(PlanNode input, List<Expression> expressions) implements Unary {
        @Override
        public List<DataType> getOutputTypes() {
            return PlanNodes.mapElements(expressions, Expression::type);
        }
    }

    /**
     * Appends one column for each set-returning call. An input row is repeated until all calls are exhausted, and a
     * call that ends earlier gives NULL.
     */
    record ProjectSet(PlanNode input, List<Call> calls) implements Unary {
        @Override
        public List<DataType> getOutputTypes() {
            return appendTypes(input.getOutputTypes(), calls.stream().map(Call::type));
        }
    }

    /** Emits each input row once for each projection. All projections have the same column types. */
    record Expand(PlanNode input, List<List<Expression>> projections) implements Unary {
        @Override
        public List<DataType> getOutputTypes() {
            return PlanNodes.mapElements(projections.getFirst(), Expression::type);
        }
    }

    /**
     * A hash join, or a nested-loop join if there are no keys. It reads all of {@code build} before {@code probe}.
     *
     * @param residual a further condition over the probe columns followed by the build columns, or null
     * @param outputColumns indexes into the probe columns, followed by the build columns, followed by the mark
     */
    record Join(
            JoinType type,
            PlanNode probe,
            PlanNode build,
            List<JoinKey> keys,
            @Nullable Expression residual,
            List<Integer> outputColumns)
            implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            List<DataType> types = new ArrayList<>(probe.getOutputTypes());
            types.addAll(build.getOutputTypes());
            types.add(DataType.BOOLEAN);
            return selectTypes(types, outputColumns);
        }
    }

    /**
     * Emits the group columns, followed by the result or the state columns of each call. Without group columns, a
     * single or final step emits exactly one row, even for no input.
     */
    record Aggregate(PlanNode input, Step step, List<Integer> groupColumns, List<AggregateCall> calls)
            implements Unary {
        /** The part of an aggregation that a node computes. */
        public enum Step {
            /** From rows to results. */
            SINGLE,
            /** From rows to a {@link PartialLayout}. It may emit a group more than once. */
            PARTIAL,
            /** From states to fewer states, in the same layout. It may emit a group more than once. */
            INTERMEDIATE,
            /**
             * From the output layout of a partial step to that of the same calls without {@code DISTINCT}. No two tasks may
             * receive the same value for the same group.
             */
            DISJOINT,
            /** From the output layout of a partial step to results. */
            FINAL;

            public boolean readsStates() {
                return this == INTERMEDIATE || this == DISJOINT || this == FINAL;
            }

            public boolean emitsStates() {
                return this == PARTIAL || this == INTERMEDIATE;
            }
        }

        @Override
        public List<DataType> getOutputTypes() {
            List<DataType> keyTypes = selectTypes(input.getOutputTypes(), groupColumns);
            if (step.emitsStates()) {
                return PartialLayout.of(keyTypes, calls).types();
            }
            return appendTypes(
                    keyTypes,
                    step == Step.DISJOINT
                            ? calls.stream().flatMap(call -> call.getStateTypes().stream())
                            : calls.stream().map(AggregateCall::resultType));
        }
    }

    /** Emits the rows of all inputs, which have the same column types. */
    record UnionAll(List<PlanNode> inputs) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return inputs.getFirst().getOutputTypes();
        }
    }

    /**
     * Emits the rows of {@code initial}, and then those of repeated evaluations of {@code step}, until one gives no row.
     * Its stage has one task. Each subtree of {@code step} that reads no work table is evaluated once.
     *
     * @param isDistinct whether a row that equals an earlier one is discarded
     */
    record Recursion(int id, PlanNode initial, PlanNode step, boolean isDistinct) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return initial.getOutputTypes();
        }
    }

    /** Emits the rows of the previous iteration of the enclosing {@link Recursion} with the id {@code recursionId}. */
    record WorkTable(int recursionId, List<DataType> types) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return types;
        }
    }

    /**
     * Stores all of {@code rows} on the task's worker until the query ends, and then emits the rows of {@code body}. Storing
     * never waits for a reader.
     */
    record Materialize(int resultId, PlanNode rows, PlanNode body) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return body.getOutputTypes();
        }
    }

    /** Emits the rows that a {@link Materialize} has stored on this worker: an enclosing one, or one of an earlier phase. */
    record MaterializedScan(int resultId, List<DataType> types) implements PlanNode {
        @Override
        public List<DataType> getOutputTypes() {
            return types;
        }
    }

    /** Sorts each partition by {@code orderBy}, and appends one column for each call. */
    record Window(PlanNode input, List<Integer> partitionColumns, List<SortKey> orderBy, List<WindowCall> calls)
            implements Unary {
        /** Returns whether each call is a decomposable aggregate of all rows of the partition. */
        public boolean aggregatesWholePartitions() {
            return orderBy.isEmpty()
                    && calls.stream()
                            .allMatch(call -> call instanceof WindowCall.Aggregated aggregated
                                    && aggregated.call().isDecomposable()
                                    && call.frame().coversUnorderedPartition());
        }

        @Override
        public List<DataType> getOutputTypes() {
            return appendTypes(input.getOutputTypes(), calls.stream().map(WindowCall::resultType));
        }
    }

    /** Emits the rows in the order of {@code keys}, except for the first {@code offset}. */
    record Sort(PlanNode input, List<SortKey> keys, long offset) implements Unary {
        public Sort(PlanNode input, List<SortKey> keys) {
            this(input, keys, 0);
        }
    }

    /**
     * May drop a row if at least {@code limit} rows of its partition precede it by {@code key}.
     *
     * @param isDense whether it counts the different preceding values, and not the rows
     * @param limit an integer without columns. If it is NULL, every row is needed.
     */
    record RankLimit(PlanNode input, List<Integer> partitionColumns, SortKey key, boolean isDense, Expression limit)
            implements Unary {}

    /** Emits the first {@code rowCount} rows, which is positive, in the order of {@code keys}. */
    record TopN(PlanNode input, List<SortKey> keys, int rowCount) implements Unary {}

    /** Skips {@code offset} rows, and then emits at most {@code rowCount}. */
    record Limit(PlanNode input, long offset, long rowCount) implements Unary {
        /** The {@code rowCount} of an {@code OFFSET} without {@code LIMIT}. */
        public static final long UNLIMITED = Long.MAX_VALUE;
    }

    /** Appends a bigint column: the shard into which the row is to be inserted. */
    record AssignShard(PlanNode input, ShardRule rule) implements Unary {
        @Override
        public List<DataType> getOutputTypes() {
            return appendTypes(input.getOutputTypes(), Stream.of(DataType.BIGINT));
        }
    }

    /**
     * Inserts and deletes rows, and emits only what its {@link WriteRules} return. It is the root of the root stage, each task has one thread, and all
     * rows of a shard reach one task, on a worker with a readable replica of that shard.
     *
     * <p>The input has every column of {@code table} unless the operation is a deletion; then the bigint shard; then,
     * unless the operation is an insertion, the bigint write id and row index of the row to delete. The writer refuses
     * an inserted row that violates a constraint. A deletion that returns its rows has their columns last.
     */
    record TableWrite(PlanNode input, TableDefinition table, Operation operation) implements Unary {
        /** What the input rows stand for. */
        public enum Operation {
            INSERT,
            DELETE,
            /** Two input rows for each updated row: an insertion, whose write id is NULL, and a deletion. */
            UPDATE,
            /** Insertions, deletions and updates. A last boolean column tells whether a deletion has no insertion. */
            MERGE,
            /**
             * The {@link RowChange}s of one or more statements, in their order. A row has the table's columns, any values that the changes
             * read, and four bigints: its position in the input, the index of its statement, the index of its change, and the shard.
             */
            CHANGE
        }

        /** Returns the index of the shard among the input columns. */
        public int getShardColumn() {
            return switch (operation) {
                case DELETE -> 0;
                case CHANGE -> input.getOutputTypes().size() - 1;
                case INSERT, UPDATE, MERGE -> table.columns().size();
            };
        }

        /** Returns whether the writers look up keys in their shards. They then need in-sync replicas, as a scan does. */
        public boolean readsTable() {
            return operation == Operation.CHANGE
                    || (operation != Operation.DELETE && !storesRowIds() && table.hasEnforcedKey());
        }

        /** Returns whether the shard of each inserted row is followed by its id, for a compaction, or by its source, for a layout change. */
        public boolean storesRowIds() {
            return operation == Operation.INSERT && input.getOutputTypes().size() > getShardColumn() + 1;
        }

        @Override
        public List<DataType> getOutputTypes() {
            return List.of();
        }
    }

    private static List<DataType> selectTypes(List<DataType> types, List<Integer> indexes) {
        return PlanNodes.mapElements(indexes, types::get);
    }

    private static List<DataType> appendTypes(List<DataType> types, Stream<DataType> appendedTypes) {
        return Stream.concat(types.stream(), appendedTypes).toList();
    }
}
