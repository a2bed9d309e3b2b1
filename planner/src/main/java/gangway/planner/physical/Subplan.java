package gangway.planner.physical;

import static com.google.common.base.Preconditions.checkArgument;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.WindowFunction;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.Partitioning;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.ExchangeSource;
import gangway.plan.node.PlanNode.Expand;
import gangway.plan.node.PlanNode.Filter;
import gangway.plan.node.PlanNode.Join;
import gangway.plan.node.PlanNode.Project;
import gangway.plan.node.PlanNode.Window;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.plan.node.WindowFrame;
import gangway.planner.cost.Cardinality;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Costs;
import gangway.planner.cost.ExpressionCosts;
import gangway.planner.cost.Selectivity;
import gangway.planner.template.RowOrigin;
import gangway.planner.template.StageTemplate;
import gangway.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A physical plan whose top stage is still open.
 *
 * @param columns the column at each output position of {@code node}; one may occur more than once
 * @param work the estimated work of the open stage
 */
record Subplan(
        PlanContext context,
        PlanNode node,
        List<ColumnReference> columns,
        Locality locality,
        double rowCount,
        double work) {
    /** Returns this plan with {@code parent} on top. */
    Subplan addNode(PlanNode parent, List<ColumnReference> newColumns, double newRowCount, double addedWork) {
        return new Subplan(
                context, parent, newColumns, locality, Cardinality.clampRowCount(newRowCount), work + addedWork);
    }

    Subplan withLocality(Locality newLocality) {
        return new Subplan(context, node, columns, newLocality, rowCount, work);
    }

    Subplan withRowCount(double newRowCount) {
        return addNode(node, columns, newRowCount, 0);
    }

    /** Prepares for an operator whose result may differ between tasks that have the same input. */
    Subplan forbidReplication() {
        return withLocality(locality.forbidReplication());
    }

    int getPosition(Expression column) {
        int position = columns.indexOf((ColumnReference) column);
        checkArgument(position >= 0, "column %s is not among %s", column, columns);
        return position;
    }

    List<Integer> getPositions(List<? extends Expression> selectedColumns) {
        return selectedColumns.stream().map(this::getPosition).toList();
    }

    /** Replaces the column ids in {@code expression} by output positions. */
    Expression toPositional(Expression expression) {
        return toPositional(expression, columns);
    }

    static Expression toPositional(Expression expression, List<ColumnReference> layout) {
        return Expressions.rewriteBottomUp(
                expression,
                node -> node instanceof ColumnReference column
                        ? new ColumnReference(layout.indexOf(column), column.type())
                        : node);
    }

    double getRowBytes() {
        return context.estimateRowBytes(columns);
    }

    Subplan addFilter(List<Expression> conjuncts) {
        if (conjuncts.isEmpty()) {
            return this;
        }
        Expression condition = Expressions.combineConjuncts(conjuncts);
        double newRowCount = rowCount * context.estimateSelectivity(condition);
        restrictEstimates(condition);
        return prepareToEvaluate(conjuncts)
                .addNode(
                        new Filter(node, toPositional(condition)), columns, newRowCount, estimateEvaluation(conjuncts));
    }

    /** Narrows the estimates of the columns that {@code condition} restricts. */
    void restrictEstimates(Expression condition) {
        context.splitPredicate(condition)
                .domains()
                .forEach((columnId, domain) -> context.updateEstimate(
                        columnId,
                        estimate -> estimate.restrictDomain(Selectivity.estimateValueFraction(estimate, domain))));
    }

    /** Returns a plan whose columns are exactly {@code expressions}. A column reference keeps its id. */
    Subplan addProjection(List<? extends Expression> expressions) {
        if (expressions.equals(columns)) {
            return this;
        }
        List<ColumnReference> newColumns = new ArrayList<>();
        Locality newLocality = prepareToEvaluate(expressions).locality;
        for (Expression expression : expressions) {
            if (expression instanceof ColumnReference column) {
                newColumns.add(column);
            } else {
                newColumns.add(context.createColumn(
                        expression.type(), context.estimateValues(expression).limitToRows(rowCount)));
                newLocality = newLocality.addEquality(expression, newColumns.getLast());
            }
        }
        PlanNode parent =
                createProject(node, expressions.stream().map(this::toPositional).toList());
        return addNode(parent, newColumns, rowCount, estimateEvaluation(expressions))
                .withLocality(newLocality);
    }

    /** Returns a plan with this plan's columns, followed by those of {@code expressions} that are not among them. */
    Extension addColumns(List<? extends Expression> expressions) {
        List<Expression> layout = new ArrayList<>(columns);
        expressions.stream()
                .filter(expression -> !(expression instanceof ColumnReference))
                .distinct()
                .forEach(layout::add);
        return new Extension(
                addProjection(layout), expressions.stream().map(layout::indexOf).toList());
    }

    /** A plan, and the output positions of the expressions that were requested from it. */
    record Extension(Subplan plan, List<Integer> positions) {}

    /** Emits several copies of each row. Each element of {@code valuesByColumn} has one column's value in each copy. */
    Subplan addExpansion(List<List<Expression>> valuesByColumn) {
        int copyCount = valuesByColumn.getFirst().size();
        List<ColumnReference> newColumns = new ArrayList<>();
        for (List<Expression> values : valuesByColumn) {
            Set<Expression> distinctValues = new HashSet<>(values);
            if (distinctValues.size() == 1 && values.getFirst() instanceof ColumnReference column) {
                newColumns.add(column);
            } else {
                DataType type = values.getFirst().type();
                double distinctCount = distinctValues.stream()
                        .mapToDouble(value -> context.estimateValues(value).distinctCount())
                        .sum();
                double nullFraction = (double) Collections.frequency(values, new Constant(null, type)) / copyCount;
                newColumns.add(context.createColumn(
                        type,
                        ColumnEstimate.fromDistinctCount(distinctCount, type).withNullFraction(nullFraction)));
            }
        }
        List<List<Expression>> projections = IntStream.range(0, copyCount)
                .mapToObj(copyIndex -> valuesByColumn.stream()
                        .map(values -> toPositional(values.get(copyIndex)))
                        .toList())
                .toList();
        return prepareToEvaluate(valuesByColumn.stream().flatMap(List::stream).toList())
                .addNode(
                        new Expand(node, projections),
                        newColumns,
                        rowCount * copyCount,
                        rowCount * copyCount * Costs.EXPRESSION_WORK);
    }

    /** Brings each partition to one task, and appends the results of {@code calls}. All indexes are output positions. */
    Subplan addWindow(List<Integer> partitionColumns, List<SortKey> orderBy, List<WindowCall> calls) {
        List<ColumnReference> keys = partitionColumns.stream().map(columns::get).toList();
        double partitionSize = rowCount / context.estimateGroups(keys, rowCount);
        List<ColumnReference> newColumns = new ArrayList<>(columns);
        for (WindowCall call : calls) {
            double valueCount = call instanceof WindowCall.Builtin ? partitionSize : rowCount;
            if (call instanceof WindowCall.Builtin builtin
                    && !builtin.argumentColumns().isEmpty()
                    && builtin.function() != WindowFunction.NTILE) {
                valueCount = context.estimateValues(
                                columns.get(builtin.argumentColumns().getFirst()))
                        .distinctCount();
            }
            newColumns.add(context.createColumn(call.resultType(), valueCount));
        }
        context.getKeyUses().addWindow(keys, rowCount);
        Subplan input = forbidReplication().colocateGroups(keys);
        return input.addNode(
                new Window(input.node, partitionColumns, orderBy, calls),
                newColumns,
                rowCount,
                Costs.estimateSort(rowCount, rowCount));
    }

    /** Keeps every {@code interval}-th row of each task in the order of {@code orderBy}, from {@code firstPosition}, which counts from 1. */
    Subplan sampleRows(List<SortKey> orderBy, long interval, long firstPosition) {
        List<ColumnReference> numbered = new ArrayList<>(columns);
        numbered.add(context.createColumn(DataType.BIGINT, rowCount));
        WindowCall rowNumber =
                new WindowCall.Builtin(WindowFunction.ROW_NUMBER, List.of(), WindowFrame.DEFAULT, DataType.BIGINT);
        Expression remainder =
                FunctionRegistry.resolveOperator("%", numbered.getLast(), new Constant(interval, DataType.BIGINT));
        return addNode(
                        new Window(node, List.of(), orderBy, List.of(rowNumber)),
                        numbered,
                        rowCount,
                        Costs.estimateSort(rowCount, 0))
                .addFilter(List.of(FunctionRegistry.resolveOperator(
                        "=", remainder, new Constant(firstPosition % interval, DataType.BIGINT))))
                .withRowCount(rowCount / (double) interval)
                .addProjection(columns);
    }

    /** Adds a semi or anti join with {@code build}, whose rows are in this plan's tasks already. */
    Subplan addFilteringJoin(
            JoinType type,
            Subplan build,
            List<JoinKey> keys,
            @Nullable Expression residual,
            double newRowCount,
            double addedWork) {
        List<ColumnReference> layout = new ArrayList<>(columns);
        layout.addAll(build.columns);
        Join join = new Join(
                type,
                node,
                build.node,
                keys,
                residual == null ? null : toPositional(residual, layout),
                IntStream.range(0, columns.size()).boxed().toList());
        return addNode(join, columns, newRowCount, addedWork);
    }

    Subplan prepareToEvaluate(List<? extends Expression> expressions) {
        return expressions.stream().anyMatch(FunctionRegistry::isVolatile) ? forbidReplication() : this;
    }

    /** Brings all rows to one task. */
    Subplan gatherRows() {
        return locality.isPartitioned()
                ? addExchange(new Partitioning.Broadcast(), null, Locality.SINGLE)
                : forbidReplication();
    }

    Subplan broadcastRows() {
        return addExchange(new Partitioning.Broadcast(), null, Locality.REPLICATED);
    }

    /** Partitions the rows by the hash of {@code keys}, of which there is at least one. */
    Subplan repartitionRows(List<? extends Expression> keys) {
        return repartitionRows(keys, Partitioning.HotKeys.NONE);
    }

    Subplan repartitionRows(List<? extends Expression> keys, Partitioning.HotKeys hotKeys) {
        Extension extension = addColumns(keys.stream().map(Locality::stripCasts).toList());
        boolean isByHash = hotKeys.hashes().isEmpty();
        return extension
                .plan
                .addExchange(
                        new Partitioning.Hash(extension.positions, new int[0], hotKeys),
                        isByHash && locality.spreading() != null ? locality.findOrigin(keys) : null,
                        Locality.createPartitioned(
                                Locality.FREE_SCHEME, isByHash ? keys : List.of(), estimateShuffleWidth()))
                .addProjection(columns);
    }

    /** Returns the number of tasks that would receive a shuffle of the rows. */
    int estimateShuffleWidth() {
        double consumerWork = 2 * Costs.estimateTransfer(rowCount, getRowBytes());
        return Costs.chooseTaskCount(consumerWork, locality.taskCount(), context.getWorkerCount());
    }

    /**
     * Sends the rows to the shards that the map of {@code target} gives for {@code keys} and {@code spreadKey}. If that is null,
     * each part of a hot key gets all rows of the key, so they may only be joined with rows that are spread by that map.
     */
    Subplan spreadRows(List<? extends Expression> keys, @Nullable Expression spreadKey, Spreading target) {
        List<Expression> spreadKeys = spreadKey == null ? List.of() : List.of(spreadKey);
        Extension extension = addColumns(Stream.concat(keys.stream(), spreadKeys.stream())
                .map(Locality::stripCasts)
                .toList());
        Partitioning output = new Partitioning.Spread(
                List.copyOf(extension.positions.subList(0, keys.size())),
                spreadKey == null ? Partitioning.Spread.ALL_PARTS : extension.positions.getLast(),
                target.hotKeys(),
                new int[0]);
        Locality newLocality = Locality.createPartitioned(target.shardCount(), List.of(), locality.taskCount());
        return extension
                .plan
                .addExchange(
                        output, locality.findOrigin(keys), newLocality.withSpreading(target.withKeys(keys, spreadKeys)))
                .addProjection(columns);
    }

    /** Sends each row to the task that scans the shard in {@code shardColumn}, in a stage with {@code target} as its locality. */
    Subplan routeToShards(ColumnReference shardColumn, Locality target) {
        return addExchange(
                new Partitioning.ByShard(getPosition(shardColumn), new int[0], /* allowsPrunedShards= */ true),
                null,
                target.withKeys(List.of()));
    }

    /** Brings rows that agree on {@code keys} to the same task, unless they already are there. */
    Subplan colocateGroups(List<? extends Expression> keys) {
        if (locality.keepsGroupsTogether(keys)) {
            return this;
        }
        if (keys.isEmpty()) {
            return gatherRows();
        }
        Subplan regrouped = HotKeyGroups.colocateGroups(this, keys, /* isAggregated= */ false);
        return regrouped == null ? repartitionRows(keys) : regrouped;
    }

    /** Closes the open stage, and returns its id. */
    int finishStage(Partitioning output) {
        return finishStage(output, null, 0);
    }

    private int finishStage(Partitioning output, @Nullable RowOrigin origin, int consumerShardCount) {
        double rowBytes = getRowBytes();
        return context.addStage(new StageTemplate(
                node,
                output,
                locality.hasFreeWidth(),
                work + Costs.estimateTransfer(rowCount, rowBytes),
                rowCount,
                rowBytes,
                origin,
                locality.getShardCount(),
                consumerShardCount,
                countHashKeys(output)));
    }

    private double countHashKeys(Partitioning output) {
        if (!(output instanceof Partitioning.Hash hash)
                || !hash.hotKeys().hashes().isEmpty()) {
            return Double.POSITIVE_INFINITY;
        }
        double keyCount = 1;
        for (int position : hash.keyColumns()) {
            ColumnEstimate key = context.estimateValues(columns.get(position));
            keyCount *= key.hasStatistics() ? key.domainSize() : Double.POSITIVE_INFINITY;
        }
        return keyCount;
    }

    private Subplan addExchange(Partitioning output, @Nullable RowOrigin origin, Locality newLocality) {
        PlanNode source = new ExchangeSource(
                finishStage(output, origin, newLocality.getShardCount()),
                columns.stream().map(Expression::type).toList());
        return new Subplan(
                context, source, columns, newLocality, rowCount, Costs.estimateTransfer(rowCount, getRowBytes()));
    }

    private double estimateEvaluation(List<? extends Expression> expressions) {
        return rowCount * ExpressionCosts.estimateWork(expressions);
    }

    /** Creates a projection, merged into {@code input} where that neither repeats nor drops an evaluation. */
    private static PlanNode createProject(PlanNode input, List<Expression> expressions) {
        boolean isSelection = areColumns(expressions) && new HashSet<>(expressions).size() == expressions.size();
        if (input instanceof Project(PlanNode source, List<Expression> inner)
                && (areColumns(inner) || (isSelection && inner.stream().noneMatch(FunctionRegistry::isVolatile)))) {
            return new Project(
                    source,
                    expressions.stream()
                            .map(expression -> Predicates.substituteColumns(expression, inner::get))
                            .toList());
        }
        if (input instanceof Join join && isSelection) {
            List<Integer> outputColumns = expressions.stream()
                    .map(column -> join.outputColumns().get(((ColumnReference) column).index()))
                    .toList();
            return new Join(join.type(), join.probe(), join.build(), join.keys(), join.residual(), outputColumns);
        }
        return new Project(input, expressions);
    }

    private static boolean areColumns(List<Expression> expressions) {
        return expressions.stream().allMatch(ColumnReference.class::isInstance);
    }
}
