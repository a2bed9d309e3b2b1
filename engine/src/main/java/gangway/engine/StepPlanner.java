package gangway.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.SortBound;
import gangway.columnar.TypeKind;
import gangway.engine.aggregate.AggregationLayout;
import gangway.engine.aggregate.PartialAggregation;
import gangway.engine.aggregate.SharedAggregation;
import gangway.engine.context.BatchReader;
import gangway.engine.context.BatchSource;
import gangway.engine.context.TaskContext;
import gangway.engine.join.HashJoin;
import gangway.engine.memory.TaskResources;
import gangway.engine.operator.AssignShardOperator;
import gangway.engine.operator.ExpressionMemory;
import gangway.engine.operator.FilterOperator;
import gangway.engine.operator.LimitOperator;
import gangway.engine.operator.OutputOperator;
import gangway.engine.operator.ProjectOperator;
import gangway.engine.operator.ProjectSetOperator;
import gangway.engine.operator.TextSharingOperator;
import gangway.engine.partition.Partition;
import gangway.engine.partition.PartitionedRows;
import gangway.engine.pipeline.BlockingOperation;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.OperatorMeter;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.RangeReader;
import gangway.engine.pipeline.Step;
import gangway.engine.sort.RankLimitOperator;
import gangway.engine.sort.SharedSort;
import gangway.engine.vector.Columns;
import gangway.engine.window.SharedWindow;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.evaluation.Evaluator;
import gangway.plan.Partitioning;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Translates a plan tree into the steps of a task, in dependency order. */
final class StepPlanner {
    private final TaskContext context;
    private final TaskResources resources;
    private final MaterializedResults materializedResults;
    private final TaskMeters meters;
    private final IdentityHashMap<PlanNode, BitSet> usedColumnsByWindow = new IdentityHashMap<>();
    private final List<Step> steps = new ArrayList<>();

    /** The join of each {@link GroupJoin} that is being planned. Its aggregation releases it. */
    private final IdentityHashMap<PlanNode.Join, HashJoin> groupedJoins = new IdentityHashMap<>(1);

    /** The join above each aggregation that is being planned as the probe side of a {@link GroupedProbeJoin}. */
    private final IdentityHashMap<PlanNode.Aggregate, GroupedProbeJoin> groupedProbes = new IdentityHashMap<>(1);

    /** The recursion of which this plans one iteration, or null if it plans a task. */
    private final @Nullable RecursiveUnion recursion;

    /** The meter of the node that is being planned. */
    private OperatorMeter meter;

    /** Tells at run time whether a cached table replaces the build side that is being planned. */
    private BooleanSupplier isInputCached = () -> false;

    private StepPlanner(
            TaskContext context,
            TaskResources resources,
            MaterializedResults materializedResults,
            TaskMeters meters,
            OperatorMeter meter,
            @Nullable RecursiveUnion recursion) {
        this.context = context;
        this.resources = resources;
        this.materializedResults = materializedResults;
        this.meters = meters;
        this.meter = meter;
        this.recursion = recursion;
    }

    static List<Step> planSteps(
            PlanNode root,
            Partitioning output,
            TaskContext context,
            TaskResources resources,
            MaterializedResults materializedResults,
            TaskMeters meters) {
        List<DataType> types = (root instanceof PlanNode.TableWrite write ? write.input() : root).getOutputTypes();
        StepPlanner planner =
                new StepPlanner(context, resources, materializedResults, meters, meters.getRootMeter(), null);
        planner.addNode(root, List.of(), driver -> new OutputOperator(types, output, driver));
        return planner.steps;
    }

    /** Appends the steps that push the rows of {@code node} to {@code consumer}. */
    private void addNode(PlanNode node, List<RuntimeFilter> filters, OperatorFactory consumer) {
        if (recursion != null && recursion.isInvariant(node)) {
            addStoredRows(recursion.getInvariantRows(node), consumer);
        } else {
            addMeasured(node, consumer, output -> addOperator(node, filters, output));
        }
    }

    /** Calls {@code planner} with the measured form of {@code consumer}, and charges the steps that it adds to {@code node}. */
    private void addMeasured(PlanNode node, OperatorFactory consumer, Consumer<OperatorFactory> planner) {
        OperatorMeter parent = meter;
        meter = meters.getMeter(node, parent);
        planner.accept(meter.measureOutput(consumer, parent));
        meter = parent;
    }

    private void addStep(Step step) {
        steps.add(meter.measureStep(step));
    }

    private void addOperator(PlanNode node, List<RuntimeFilter> filters, OperatorFactory consumer) {
        switch (node) {
            case PlanNode.TableScan scan -> {
                filters.forEach(filter -> filter.keys().requestSummary());
                BooleanSupplier isSkipped = isInputCached;
                addSource(
                        () -> isSkipped.getAsBoolean()
                                ? context.skipScan(scan)
                                : RuntimeFilter.openScan(scan, filters, context),
                        consumer);
            }
            case PlanNode.VirtualScan scan -> {
                filters.forEach(filter -> filter.keys().requestSummary());
                addSource(() -> RuntimeFilter.openScan(scan, filters, context), consumer);
            }
            case PlanNode.ExchangeSource _, PlanNode.ClientInput _, PlanNode.ExternalSource _ ->
                addSource(() -> context.openSource(node), consumer);
            case PlanNode.ValuesList values -> addValues(values, consumer);
            case PlanNode.Filter filter ->
                addFilter(filter, Columns.createRange(0, filter.getOutputTypes().size()), filters, consumer);
            case PlanNode.Project project -> addProject(project, filters, consumer);
            case PlanNode.Expand expand ->
                addNode(
                        expand.input(),
                        List.of(),
                        ExpressionMemory.wrapOperator(
                                expand.input()::getOutputTypes,
                                Iterables.concat(expand.projections()),
                                driver -> new TextSharingOperator(new ProjectOperator(
                                        expand.projections(), driver, consumer.createOperator(driver)))));
            case PlanNode.ProjectSet projectSet ->
                addNode(
                        projectSet.input(),
                        List.of(),
                        ExpressionMemory.wrapOperator(
                                projectSet.input()::getOutputTypes,
                                projectSet.calls(),
                                driver -> new ProjectSetOperator(projectSet, driver, consumer.createOperator(driver))));
            case PlanNode.Join join -> addJoin(join, filters, consumer);
            case PlanNode.Aggregate aggregate -> addAggregate(aggregate, filters, consumer);
            case PlanNode.UnionAll union -> union.inputs().forEach(input -> addNode(input, filters, consumer));
            case PlanNode.Materialize materialize -> addMaterialize(materialize, filters, consumer);
            case PlanNode.MaterializedScan scan -> addMaterializedScan(scan, consumer);
            case PlanNode.Recursion union -> addRecursion(union, consumer);
            case PlanNode.WorkTable _ -> addStoredRows(requireNonNull(recursion).getWorkTable(), consumer);
            case PlanNode.Window window -> {
                SharedWindow windows = new SharedWindow(window, usedColumnsByWindow.get(window));
                addKeyedOperation(
                        windows.getInput(),
                        windows.getCommonColumns(),
                        List.of(),
                        output -> windows.createOperation(resources, output),
                        consumer);
            }
            case PlanNode.RankLimit limit -> addRankLimit(limit, filters, consumer);
            case PlanNode.Sort sort -> addSort(sort.input(), sort.keys(), sort.offset(), SharedSort.NO_LIMIT, consumer);
            case PlanNode.TopN topN -> addSort(topN.input(), topN.keys(), 0, topN.rowCount(), consumer);
            case PlanNode.Limit limit -> {
                AtomicLong inputRowCount = new AtomicLong();
                addNode(
                        limit.input(),
                        List.of(),
                        driver -> new LimitOperator(limit, inputRowCount, consumer.createOperator(driver)));
            }
            case PlanNode.AssignShard assignShard ->
                addNode(
                        assignShard.input(),
                        List.of(),
                        driver -> new AssignShardOperator(assignShard, consumer.createOperator(driver)));
            case PlanNode.ExternalWrite write ->
                addNode(
                        write.input(),
                        List.of(),
                        driver -> context.openExport(write, driver.context(), consumer.createOperator(driver)));
            case PlanNode.TableWrite write -> addNode(write.input(), List.of(), consumer);
        }
    }

    private void addSource(Supplier<BatchSource> opener, OperatorFactory consumer) {
        AtomicReference<BatchSource> openSource = new AtomicReference<>();
        addStep(_ -> {
            BatchSource source = opener.get();
            openSource.set(source);
            return driver -> Pipeline.runPipeline(source.openReader(driver.context()), consumer, driver);
        });
        addStep(Step.createSerial(_ -> requireNonNull(openSource.get()).finishReading()));
    }

    private void addValues(PlanNode.ValuesList values, OperatorFactory consumer) {
        addStep(Step.createSerial(driver -> {
            BatchReader reader = new RangeReader(values.rows().size(), (startIndex, count) -> {
                BatchBuilder builder = new BatchBuilder(values.types());
                for (List<Expression> expressions : values.rows().subList(startIndex, startIndex + count)) {
                    List<@Nullable Object> row = new ArrayList<>();
                    expressions.forEach(
                            expression -> row.add(Evaluator.evaluateConstant(expression, driver.context())));
                    builder.appendRow(row);
                }
                return builder.build();
            });
            Pipeline.runPipeline(reader, consumer, driver);
        }));
    }

    private void addFilter(
            PlanNode.Filter filter, int[] outputColumns, List<RuntimeFilter> inputFilters, OperatorFactory consumer) {
        List<DataType> types = filter.getOutputTypes();
        recordUsedColumns(filter.input(), List.of(filter.condition()), outputColumns);
        addNode(
                filter.input(),
                inputFilters,
                ExpressionMemory.wrapOperator(
                        () -> types,
                        List.of(filter.condition()),
                        driver -> new FilterOperator(
                                filter.condition(), types, outputColumns, driver, consumer.createOperator(driver))));
    }

    /** Lets a window skip the reordering of the columns that its parent does not read, such as its keys. */
    private void recordUsedColumns(PlanNode input, List<Expression> expressions, int... otherColumns) {
        if (input instanceof PlanNode.Window) {
            BitSet usedColumns = new BitSet();
            expressions.forEach(expression -> usedColumns.or(Expressions.getColumnIndexes(expression)));
            Arrays.stream(otherColumns).forEach(usedColumns::set);
            usedColumnsByWindow.put(input, usedColumns);
        }
    }

    private void addProject(PlanNode.Project project, List<RuntimeFilter> filters, OperatorFactory consumer) {
        List<Expression> expressions = new ArrayList<>(project.expressions());
        recordUsedColumns(project.input(), expressions);
        List<RuntimeFilter> inputFilters = RuntimeFilter.mapExpressions(filters, expressions);
        OperatorFactory projection =
                driver -> new ProjectOperator(List.of(expressions), driver, consumer.createOperator(driver));
        if (project.input() instanceof PlanNode.Filter filter) {
            // The filter copies only the columns that the projection reads.
            BitSet usedColumns = new BitSet();
            expressions.forEach(expression -> usedColumns.or(Expressions.getColumnIndexes(expression)));
            int[] columns = usedColumns.stream().toArray();
            expressions.replaceAll(
                    expression -> Expressions.remapColumns(expression, column -> Arrays.binarySearch(columns, column)));
            addMeasured(
                    filter,
                    ExpressionMemory.wrapOperator(
                            () -> Columns.selectTypes(filter.getOutputTypes(), columns), expressions, projection),
                    output -> addFilter(filter, columns, inputFilters, output));
        } else {
            addNode(
                    project.input(),
                    inputFilters,
                    ExpressionMemory.wrapOperator(project.input()::getOutputTypes, expressions, projection));
        }
    }

    private void addJoin(PlanNode.Join node, List<RuntimeFilter> filters, OperatorFactory consumer) {
        HashJoin builtJoin = recursion == null ? null : recursion.findBuiltJoin(node);
        HashJoin groupedJoin = groupedJoins.remove(node);
        HashJoin join =
                groupedJoin != null ? groupedJoin : builtJoin != null ? builtJoin : new HashJoin(node, resources);
        JoinFilters inputFilters = JoinFilters.deriveFilters(node, join, filters);
        if (builtJoin == null) {
            addBuildSide(node, join, inputFilters);
            addStep(join::startBuild);
            addStep(Step.createSerial(join::finishBuild));
        }
        GroupedProbeJoin groupedProbe =
                recursion == null && groupedJoin == null ? GroupedProbeJoin.tryCreate(node, join, resources) : null;
        if (groupedProbe != null) {
            groupedProbes.put(groupedProbe.getAggregate(), groupedProbe);
            addStep(Step.createSerial(_ -> groupedProbe.prepareGroups()));
        }
        addNode(node.probe(), inputFilters.probe(), driver -> join.createProbe(consumer, driver));
        if (groupedProbe == null) {
            addStep(_ -> join.startRemainingOutput(consumer));
        } else {
            addStep(_ -> groupedProbe.startOutput(consumer, /* emitsMatched= */ true));
            addStep(_ -> groupedProbe.startOutput(consumer, /* emitsMatched= */ false));
            addStep(Step.createSerial(_ -> groupedProbe.releaseGroups()));
        }
        addStep(Step.createSerial(_ -> {
            if (groupedJoin == null && (recursion == null || !recursion.retainJoin(node, join))) {
                join.releaseTable();
            }
        }));
    }

    private void addBuildSide(PlanNode.Join node, HashJoin join, JoinFilters filters) {
        if (!filters.build().isEmpty() || recursion != null || !join.attachCache(node.build(), context)) {
            filters.build().addAll(filters.impliedBuild());
            addNode(node.build(), filters.build(), join::createBuildCollector);
            return;
        }
        addStep(Step.createSerial(_ -> join.loadCachedTable()));
        isInputCached = join::isCached;
        addNode(node.build(), List.of(), join::createBuildCollector);
        isInputCached = () -> false;
    }

    private void addAggregate(PlanNode.Aggregate node, List<RuntimeFilter> filters, OperatorFactory consumer) {
        List<Integer> groupColumns = node.groupColumns();
        List<RuntimeFilter> inputFilters = RuntimeFilter.mapColumns(
                filters, column -> column < groupColumns.size() ? groupColumns.get(column) : RuntimeFilter.NO_COLUMN);
        // A top-N has no bound until the groups are complete, and a reversed scan would not be clustered.
        inputFilters.removeIf(filter -> filter.bound() != null);
        AggregationLayout layout = new AggregationLayout(node);
        if (node.step().emitsStates()) {
            addNode(node.input(), inputFilters, driver -> new PartialAggregation(layout, driver, consumer));
            return;
        }
        GroupedProbeJoin groupedProbe = groupedProbes.remove(node);
        GroupJoin groupJoin = recursion == null && groupedProbe == null ? GroupJoin.tryCreate(node, resources) : null;

        if (groupJoin == null && groupedProbe == null) {
            addKeyedOperation(
                    node.input(),
                    groupColumns,
                    inputFilters,
                    output -> SharedAggregation.create(layout, resources, output),
                    consumer);
            return;
        }
        BlockingOperation fallback = SharedAggregation.create(layout, resources, consumer);
        if (groupJoin == null) {
            addNode(
                    node.input(),
                    inputFilters,
                    driver -> requireNonNull(groupedProbe).createCollector(fallback.collector(), driver));
        } else {
            groupedJoins.put(groupJoin.getJoinNode(), groupJoin.getJoin());
            addNode(node.input(), inputFilters, driver -> groupJoin.createCollector(fallback.collector(), driver));
            addStep(_ -> groupJoin.startOutput(consumer));
            addStep(Step.createSerial(_ -> groupJoin.releaseGroups()));
        }
        fallback.outputSteps().forEach(this::addStep);
    }

    /** Adds an operation in which rows that differ in {@code keyColumns} do not affect each other. */
    private void addKeyedOperation(
            PlanNode input,
            List<Integer> keyColumns,
            List<RuntimeFilter> inputFilters,
            Function<OperatorFactory, BlockingOperation> factory,
            OperatorFactory consumer) {
        // A recursion may store its input in another order.
        List<Integer> adjacentKey =
                recursion == null ? SegmentedOperator.findAdjacentKey(input, keyColumns) : List.of();
        if (adjacentKey.isEmpty()) {
            BlockingOperation operation = factory.apply(consumer);
            addNode(input, inputFilters, operation.collector());
            operation.outputSteps().forEach(this::addStep);
        } else {
            addNode(
                    input,
                    inputFilters,
                    driver -> new SegmentedOperator(input.getOutputTypes(), adjacentKey, factory, consumer, driver));
        }
    }

    private void addRecursion(PlanNode.Recursion node, OperatorFactory consumer) {
        RecursiveUnion union = new RecursiveUnion(node, resources);
        for (PlanNode input : union.getInvariants()) {
            addNode(input, List.of(), _ -> union.getInvariantRows(input).createWriter());
        }
        addStep(Step.createSerial(driver -> union.emitRows(consumer, driver, (term, collector) -> {
            StepPlanner planner = new StepPlanner(
                    context, resources, materializedResults, meters, meters.getMeter(node, meter), union);
            planner.addNode(term, List.of(), collector);
            return planner.steps;
        })));
    }

    private void addMaterialize(PlanNode.Materialize node, List<RuntimeFilter> filters, OperatorFactory consumer) {
        int resultId = node.resultId();
        addStep(Step.createSerial(_ -> materializedResults.createResult(node, context)));
        addNode(
                node.rows(),
                List.of(),
                _ -> materializedResults.getRows(resultId).createWriter());
        addStep(Step.createSerial(_ -> materializedResults.getRows(resultId).finishWriting()));
        addNode(node.body(), filters, consumer);
    }

    private void addMaterializedScan(PlanNode.MaterializedScan scan, OperatorFactory consumer) {
        addStep(_ -> {
            Partition rows = materializedResults.getRows(scan.resultId()).getPartition(0);
            AtomicInteger nextBatchIndex = new AtomicInteger();
            return driver -> Pipeline.runPipeline(rows.openReader(driver, nextBatchIndex), consumer, driver);
        });
    }

    private void addStoredRows(PartitionedRows rows, OperatorFactory consumer) {
        addStep(Step.createSerial(
                driver -> Pipeline.runPipeline(rows.getPartition(0).openReader(driver), consumer, driver)));
    }

    private void addRankLimit(PlanNode.RankLimit node, List<RuntimeFilter> outputFilters, OperatorFactory consumer) {
        SortKey key = node.key();
        List<RuntimeFilter> filters =
                new ArrayList<>(RuntimeFilter.selectPartitionFilters(outputFilters, node.partitionColumns()));
        if (node.getOutputTypes().get(key.column()).getRepresentation() == TypeKind.Representation.LONG) {
            // This bound excludes nothing, but lets a scan begin where the first rows are likely to be.
            filters.add(
                    new RuntimeFilter(key.column(), () -> null, new SortBound(key.isDescending(), key.isNullsFirst())));
        }
        addNode(node.input(), filters, driver -> new RankLimitOperator(node, driver, consumer));
    }

    private void addSort(PlanNode input, List<SortKey> keys, long offset, long rowLimit, OperatorFactory consumer) {
        SharedSort sort = new SharedSort(input.getOutputTypes(), keys, offset, rowLimit);
        SortBound bound = sort.getBound();
        addNode(
                input,
                bound == null
                        ? List.of()
                        : List.of(new RuntimeFilter(keys.getFirst().column(), () -> null, bound)),
                sort::createCollector);
        addStep(sort::startSorting);
        addStep(Step.createSerial(driver -> sort.emitRows(consumer, driver)));
    }
}
