package gangway.engine;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.RowSelection;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.join.HashJoin;
import gangway.engine.key.KeyFinder;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A join whose probe side is grouped by the join keys, as in invoices joined with the sum of their payments. If the build keys turn
 * out to be unique, each row of the aggregation's input finds its build row, whose position indexes the accumulators. The groups
 * then need no table of their own. Otherwise an ordinary aggregation feeds the join. Thread-safe.
 */
final class GroupedProbeJoin {
    private final PlanNode.Aggregate aggregate;
    private final HashJoin join;
    private final boolean emitsUnmatchedRows;
    private final PositionGroups groups;

    /** The input column of the aggregation for each join key. */
    private final int[] keyColumns;

    private final int[] buildColumns;

    /** Indexes into {@link #buildColumns}, followed by the results. */
    private final int[] outputColumns;

    private boolean isActive;

    private GroupedProbeJoin(
            PlanNode.Join node,
            HashJoin join,
            PlanNode.Aggregate aggregate,
            int[] probeColumns,
            TaskResources resources) {
        this.aggregate = aggregate;
        this.join = join;
        emitsUnmatchedRows = node.type().emitsUnmatchedBuildRows();
        groups = new PositionGroups(aggregate, resources);
        keyColumns = node.keys().stream()
                .mapToInt(key -> aggregate.groupColumns().get(probeColumns[key.probeColumn()]))
                .toArray();
        buildColumns = node.outputColumns().stream()
                .mapToInt(column -> column - probeColumns.length)
                .filter(column -> column >= 0)
                .toArray();
        outputColumns = node.outputColumns().stream()
                .mapToInt(column -> column < probeColumns.length
                        ? buildColumns.length + probeColumns[column] - keyColumns.length
                        : Ints.indexOf(buildColumns, column - probeColumns.length))
                .toArray();
    }

    /** Returns null unless {@code node} has this form, no residual, and no output of a group column. */
    static @Nullable GroupedProbeJoin tryCreate(PlanNode.Join node, HashJoin join, TaskResources resources) {
        PlanNode input = node.probe() instanceof PlanNode.Project project ? project.input() : node.probe();
        if (!(input instanceof PlanNode.Aggregate aggregate)
                || (node.type() != JoinType.INNER && node.type() != JoinType.RIGHT)
                || node.residual() != null
                || aggregate.step().readsStates()
                || !PositionGroups.isSupported(aggregate)) {
            return null;
        }
        int[] probeColumns = node.probe() instanceof PlanNode.Project project
                ? project.expressions().stream()
                        .mapToInt(value -> value instanceof ColumnReference column ? column.index() : -1)
                        .toArray()
                : Columns.createRange(0, aggregate.getOutputTypes().size());
        int keyCount = aggregate.groupColumns().size();
        int[] joinedColumns = node.keys().stream()
                .mapToInt(key -> key.nullsEqual() ? -1 : probeColumns[key.probeColumn()])
                .sorted()
                .toArray();
        return keyCount > 0
                        && Arrays.equals(joinedColumns, Columns.createRange(0, keyCount))
                        && node.outputColumns().stream()
                                .allMatch(column -> column >= probeColumns.length || probeColumns[column] >= keyCount)
                ? new GroupedProbeJoin(node, join, aggregate, probeColumns, resources)
                : null;
    }

    PlanNode.Aggregate getAggregate() {
        return aggregate;
    }

    /** Chooses the method, after the join's table is built. */
    void prepareGroups() {
        isActive = groups.tryCreateGroups(join.countUniqueRows());
    }

    /** Returns the consumer of the aggregation's input. */
    Operator createCollector(OperatorFactory fallback, Driver driver) {
        return isActive ? new Collector() : fallback.createOperator(driver);
    }

    /** Starts a {@link Step} that pushes the join's matched or unmatched rows to {@code consumer}. */
    Step.@Nullable SharedWork startOutput(OperatorFactory consumer, boolean emitsMatched) {
        if (!isActive || !(emitsMatched || emitsUnmatchedRows)) {
            return isActive || emitsMatched ? null : join.startRemainingOutput(consumer);
        }
        AtomicInteger nextPosition = new AtomicInteger();
        return driver -> {
            BatchReader reader = groups.openReader(join.createPositionReader(buildColumns), nextPosition, emitsMatched);
            BatchReader projected = () -> {
                Batch batch = reader.readBatch();
                return batch == null || batch.rowCount() == 0
                        ? batch
                        : new Batch(batch.rowCount(), Columns.selectColumns(batch, outputColumns));
            };
            Pipeline.runPipeline(projected, consumer, driver);
        };
    }

    void releaseGroups() {
        groups.releaseGroups();
    }

    private final class Collector implements Operator {
        private final KeyFinder finder = join.createPositionFinder();
        private final BiConsumer<Batch, int[]> collector = groups.createCollector();
        private final BatchGatherer gatherer =
                new BatchGatherer(aggregate.input().getOutputTypes());
        private final RowSelection matches = new RowSelection();
        private final int[] positions = new int[Batch.MAX_ROW_COUNT];

        @Override
        public void processBatch(Batch batch) {
            Vector[] keys = Columns.selectColumns(batch, keyColumns);
            finder.findKeys(keys, batch.rowCount(), positions);
            matches.selectAll(batch.rowCount()).retainAtLeast(positions, 0);
            for (Vector key : keys) {
                boolean[] nulls = key.nulls();
                if (nulls != null) {
                    matches.retainFlags(nulls, false);
                }
            }
            if (matches.getCount() > 0) {
                matches.gatherInts(positions, positions);
                collector.accept(gatherer.gatherRows(batch.columns(), matches), positions);
            }
        }

        @Override
        public boolean needsInput() {
            return true;
        }

        @Override
        public void finish() {}
    }
}
