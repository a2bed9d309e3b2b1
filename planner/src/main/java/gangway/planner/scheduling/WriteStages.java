package gangway.planner.scheduling;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.plan.Partitioning;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.AssignShard;
import gangway.plan.node.PlanNode.ClientInput;
import gangway.plan.node.PlanNode.ExchangeSource;
import gangway.plan.node.PlanNode.Expand;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.plan.node.ShardRule;
import gangway.planner.scan.ShardPruner;
import gangway.planner.template.BoundPlan;
import gangway.planner.template.BoundScan;
import gangway.planner.template.StageTemplate;
import gangway.planner.template.WriteTemplate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The stages that end a write.
 *
 * @param stages the first computes the rows and their shards, and the last runs where the shards are
 * @param access the shards that may receive rows
 */
record WriteStages(List<StageTemplate> stages, ShardAccess access) {
    /** An unkeyed table takes another shard into use for each this many rows. */
    private static final int SHARD_FILL_ROW_COUNT = 1 << 17;

    /** Or for each this many bytes of a query's result, so that wide rows are written in parallel. */
    private static final int SHARD_FILL_BYTES = 16 << 20;

    /** The work of encoding and storing one byte. */
    private static final double BYTE_WORK = 5;

    /** The work of looking up and applying one row of a batch. See journal/writes-during-close.md. */
    private static final double CHANGED_ROW_WORK = 4000;

    /** The work of opening a shard for such lookups, which locates its latest deletions. */
    private static final double CHANGED_SHARD_WORK = 500_000;

    /**
     * Extends the last stage of {@code plan}.
     *
     * @param insertedShards the shards of a hashed table into which rows may be inserted
     */
    static WriteStages create(BoundPlan plan, WriteTemplate write, BitSet insertedShards, DataLayout layout) {
        TableDefinition table = write.table();
        StageTemplate query = plan.stages().getLast();
        PlanNode rows = query.root();
        BitSet shards = new BitSet();
        plan.scans().stream().filter(scan -> scan.template().readsRowId()).forEach(scan -> shards.or(scan.shards()));
        if (!write.keepsShards() && table.distribution() instanceof Distribution.Hashed) {
            shards.or(insertedShards);
            rows = new AssignShard(rows, ShardRule.ByKey.fromTable(table));
        } else if (!write.keepsShards()) {
            ShardRule.RoundRobin rule = createRoundRobin(table, plan, layout);
            rule.shards().forEach(shards::set);
            rows = new AssignShard(rows, rule);
        }
        if (write.operation() == TableWrite.Operation.UPDATE || write.operation() == TableWrite.Operation.MERGE) {
            rows = splitUpdates(rows, write);
        }
        return new WriteStages(createStages(plan, rows, write), new ShardAccess(ShardAccess.WRITE, table, shards));
    }

    /** Extends the last stage of {@code plan}, whose rows already have the layout of the writer's input. */
    static WriteStages createForAssignedRows(BoundPlan plan, WriteTemplate write) {
        return new WriteStages(
                createStages(plan, plan.stages().getLast().root(), write),
                new ShardAccess(
                        ShardAccess.WRITE,
                        write.table(),
                        ShardPruner.getAllShards(write.table().getShardCount())));
    }

    private static List<StageTemplate> createStages(BoundPlan plan, PlanNode rows, WriteTemplate write) {
        StageTemplate query = plan.stages().getLast();
        TableWrite tableWrite = new TableWrite(
                new ExchangeSource(plan.stages().size() - 1, rows.getOutputTypes()), write.table(), write.operation());
        Partitioning.ByShard toWriters = new Partitioning.ByShard(tableWrite.getShardColumn(), new int[0]);
        double writeWork = BYTE_WORK * query.rowCount() * query.rowBytes();
        if (write.operation() == TableWrite.Operation.CHANGE) {
            writeWork += CHANGED_ROW_WORK * query.rowCount()
                    + CHANGED_SHARD_WORK
                            * Math.min(query.rowCount(), write.table().getShardCount());
        }
        return List.of(
                query.withWriterOutput(rows, toWriters, write.table().getShardCount()),
                new StageTemplate(tableWrite, new Partitioning.Result(), false, writeWork, 0, 0));
    }

    /**
     * Continues at the shard that the table's size indicates. One producer fills a shard before it takes the next, so a
     * stream of unknown length uses few shards if it is short. Parallel producers alternate between the shards.
     */
    private static ShardRule.RoundRobin createRoundRobin(TableDefinition table, BoundPlan plan, DataLayout layout) {
        StageTemplate query = plan.stages().getLast();
        // Too few shards would slow every later scan, and the estimate of a join or a function can be far too low.
        double rowCount =
                plan.scans().stream().mapToDouble(BoundScan::emittedRowCount).reduce(query.rowCount(), Math::max);
        int shardCount = table.getShardCount();
        // Tables share their placement, so small ones must start at different shards to be on different workers.
        int firstShard = Math.floorMod(
                Long.hashCode(table.id()) + layout.getRowCount(table.id()) / SHARD_FILL_ROW_COUNT, shardCount);
        int usedShardCount = Math.clamp(
                (long) Math.ceil(Math.max(
                        rowCount / SHARD_FILL_ROW_COUNT,
                        query.root() instanceof ClientInput ? 0 : rowCount * query.rowBytes() / SHARD_FILL_BYTES)),
                1,
                shardCount);
        // A small write, such as the query history's, need not wait for a repair. A large one would leave the shards
        // uneven.
        int skippedCount = usedShardCount > 1
                ? 0
                : IntStream.range(0, shardCount)
                        .filter(index -> layout.isShardWritable(table.id(), (firstShard + index) % shardCount))
                        .findFirst()
                        .orElse(0);
        List<Integer> shards = IntStream.range(0, usedShardCount)
                .mapToObj(index -> (firstShard + skippedCount + index) % shardCount)
                .toList();
        return new ShardRule.RoundRobin(
                shards, query.root() instanceof ClientInput ? SHARD_FILL_ROW_COUNT : Batch.MAX_ROW_COUNT);
    }

    /** Turns each row of new values, row id and possibly new shard into an insertion and a deletion. */
    private static PlanNode splitUpdates(PlanNode rows, WriteTemplate write) {
        List<DataType> types = rows.getOutputTypes();
        IntFunction<Expression> columns = index -> new ColumnReference(index, types.get(index));
        int columnCount = write.table().columns().size();
        boolean isMerge = write.operation() == TableWrite.Operation.MERGE;
        int rowIdIndex = columnCount + (isMerge ? 1 : 0);
        List<Expression> insertion = new ArrayList<>();
        List<Expression> deletion = new ArrayList<>();
        for (int index = 0; index < columnCount; index++) {
            insertion.add(columns.apply(index));
            deletion.add(new Constant(null, types.get(index)));
        }
        Expression absent = new Constant(null, DataType.BIGINT);
        Expression newShard = columns.apply(write.keepsShards() ? rowIdIndex : types.size() - 1);
        for (int index = 0; index < ColumnDefinition.ROW_ID.size(); index++) {
            insertion.add(index == 0 ? newShard : absent);
            deletion.add(columns.apply(rowIdIndex + index));
        }
        if (!isMerge) {
            return new Expand(rows, List.of(insertion, deletion));
        }
        // The half that a merged row does not need has no shard, and is dropped.
        Expression isDeleted = columns.apply(columnCount);
        insertion.set(
                columnCount,
                new Expression.Case(List.of(new Expression.Case.Branch(isDeleted, absent)), newShard, DataType.BIGINT));
        insertion.add(isDeleted);
        deletion.add(isDeleted);
        return new PlanNode.Filter(
                new Expand(rows, List.of(insertion, deletion)),
                new Expression.Not(new Expression.IsNull(new ColumnReference(columnCount, DataType.BIGINT))));
    }
}
