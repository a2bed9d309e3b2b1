package gangway.engine;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.engine.context.BatchSource;
import gangway.engine.pipeline.RangeReader;
import gangway.expression.AggregateFunction;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.WindowFunction;
import gangway.plan.Partitioning;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.plan.node.WindowFrame;
import gangway.plan.node.WindowFrame.Mode;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Prints the CPU time per input row of each operator on one driver, at two input sizes, with and without enough memory.
 * An operator that scales linearly has the same figure at both sizes.
 */
final class OperatorBenchmark extends TestHost {
    private static final int SMALL_ROW_COUNT = 1_000_000;
    private static final long SPILLING_MEMORY_BYTES = 16 << 20;
    private static final int RUN_COUNT = 3;

    /** A permutation of the row numbers. */
    private static final int DENSE_KEY = 0;
    /** Unique, and spread over 64 bits. */
    private static final int SPARSE_KEY = 1;
    /** One of 1,024 values. */
    private static final int CATEGORY = 2;

    private static final PlanNode INPUT =
            new PlanNode.ExchangeSource(0, List.of(DataType.INTEGER, DataType.BIGINT, DataType.INTEGER));
    private static final AggregateCall SUM =
            new AggregateCall(AggregateFunction.SUM, List.of(DENSE_KEY), List.of(DataType.INTEGER), DataType.BIGINT);

    private final int rowCount;

    private OperatorBenchmark(int rowCount, long memoryBytes) {
        super(Mode.ONE_DRIVER);
        this.rowCount = rowCount;
        memory.softLimit = memoryBytes;
    }

    /** The optional argument is a regular expression for the operator names. */
    public static void main(String[] arguments) {
        System.out.println("| CPU ns per row | 1M rows | 10M rows | 1M rows in 16 MiB | 10M rows in 16 MiB |");
        createPlans().forEach((name, plan) -> {
            if (arguments.length == 0 || name.matches(arguments[0])) {
                System.out.print("| " + name + " |");
                for (long memoryBytes : new long[] {Long.MAX_VALUE, SPILLING_MEMORY_BYTES}) {
                    double large = new OperatorBenchmark(10 * SMALL_ROW_COUNT, memoryBytes).measureBestRun(plan);
                    double small = new OperatorBenchmark(SMALL_ROW_COUNT, memoryBytes).measureBestRun(plan);
                    System.out.printf(Locale.ROOT, " %.1f | %.1f |", small, large);
                }
                System.out.println();
            }
        });
    }

    private static Map<String, PlanNode> createPlans() {
        List<SortKey> order = List.of(new SortKey(SPARSE_KEY, false, false));
        Expression sparseKey = new Expression.ColumnReference(SPARSE_KEY, DataType.BIGINT);
        Expression isNegative = new Expression.Comparison(
                ComparisonOperator.LESS, sparseKey, new Expression.Constant(0L, DataType.BIGINT));
        AggregateCall countDistinct = new AggregateCall(
                AggregateFunction.COUNT,
                List.of(DENSE_KEY),
                List.of(DataType.INTEGER),
                true,
                AggregateCall.NO_FILTER,
                List.of(),
                DataType.BIGINT);
        PlanNode withFraction =
                new PlanNode.Project(INPUT, List.of(sparseKey, new Expression.Constant(0.5, DataType.DOUBLE)));
        AggregateCall median = new AggregateCall(
                AggregateFunction.PERCENTILE_DISC,
                List.of(0, 1),
                withFraction.getOutputTypes(),
                false,
                AggregateCall.NO_FILTER,
                List.of(new SortKey(0, false, false)),
                DataType.BIGINT);
        PlanNode withText = new PlanNode.Project(
                INPUT,
                List.of(
                        new Expression.ColumnReference(DENSE_KEY, DataType.INTEGER),
                        new Expression.Cast(sparseKey, DataType.TEXT, true),
                        new Expression.ColumnReference(CATEGORY, DataType.INTEGER)));
        WindowCall rank = new WindowCall.Builtin(WindowFunction.RANK, List.of(), WindowFrame.DEFAULT, DataType.BIGINT);
        Map<String, PlanNode> plans = new LinkedHashMap<>();
        plans.put("input only", INPUT);
        plans.put("filter", new PlanNode.Filter(INPUT, isNegative));
        plans.put("cast to text", withText);
        plans.put("top 100", new PlanNode.TopN(INPUT, order, 100));
        plans.put("aggregate, 1,024 groups", AggregationTest.createSingleStep(INPUT, List.of(CATEGORY), List.of(SUM)));
        plans.put(
                "aggregate, unique dense key",
                AggregationTest.createSingleStep(INPUT, List.of(DENSE_KEY), List.of(SUM)));
        plans.put(
                "aggregate, unique sparse key",
                AggregationTest.createSingleStep(INPUT, List.of(SPARSE_KEY), List.of(SUM)));
        plans.put("count distinct", AggregationTest.createSingleStep(INPUT, List.of(CATEGORY), List.of(countDistinct)));
        plans.put("median", AggregationTest.createSingleStep(withFraction, List.of(), List.of(median)));
        plans.put("self-join, dense key", createSelfJoin(INPUT, DENSE_KEY));
        plans.put("self-join, sparse key", createSelfJoin(INPUT, SPARSE_KEY));
        plans.put("self-join, text key", createSelfJoin(withText, SPARSE_KEY));
        plans.put("sort", new PlanNode.Sort(INPUT, order));
        plans.put("sort, text key", new PlanNode.Sort(withText, order));
        plans.put("rank, 1,024 partitions", new PlanNode.Window(INPUT, List.of(CATEGORY), order, List.of(rank)));
        plans.put(
                "running sum, one partition",
                new PlanNode.Window(
                        INPUT, List.of(), order, List.of(new WindowCall.Aggregated(SUM, WindowFrame.DEFAULT))));
        return plans;
    }

    private static PlanNode createSelfJoin(PlanNode input, int keyColumn) {
        int buildCategory = INPUT.getOutputTypes().size() + CATEGORY;
        return new PlanNode.Join(
                JoinType.INNER,
                input,
                input,
                List.of(new JoinKey(keyColumn, keyColumn, false)),
                null,
                List.of(CATEGORY, buildCategory));
    }

    private double measureBestRun(PlanNode plan) {
        long bestNanos = Long.MAX_VALUE;
        for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            try (TaskExecution task =
                    new TaskExecution(plan, new Partitioning.Result(), this, new MaterializedResults())) {
                task.runDriver(new TestDriver(), (_, _) -> {});
            }
            bestNanos = Math.min(bestNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
        }
        return (double) bestNanos / rowCount;
    }

    @Override
    public BatchSource openSource(PlanNode leaf) {
        long[] denseKeys = new long[Batch.MAX_ROW_COUNT];
        long[] sparseKeys = new long[Batch.MAX_ROW_COUNT];
        long[] categories = new long[Batch.MAX_ROW_COUNT];
        int stride = 611_953; // A prime, so its multiples modulo rowCount are a permutation.
        return _ -> new RangeReader(rowCount, (startRow, count) -> {
            long denseKey = (long) startRow * stride % rowCount;
            for (int index = 0; index < count; index++) {
                denseKeys[index] = denseKey;
                sparseKeys[index] = KeyHash.hashLong(denseKey);
                categories[index] = sparseKeys[index] & 1023;
                denseKey += denseKey < rowCount - stride ? stride : stride - rowCount;
            }
            return new Batch(
                    count,
                    new LongVector(denseKeys, null),
                    new LongVector(sparseKeys, null),
                    new LongVector(categories, null));
        });
    }
}
