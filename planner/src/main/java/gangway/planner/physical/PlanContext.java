package gangway.planner.physical;

import com.google.common.base.Suppliers;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ScanColumn;
import gangway.planner.cost.Cardinality;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Costs;
import gangway.planner.cost.Selectivity;
import gangway.planner.rewrite.LogicalPlan;
import gangway.planner.scan.SplitPredicate;
import gangway.planner.template.Bindings;
import gangway.planner.template.BoundScan;
import gangway.planner.template.PlanTemplate;
import gangway.planner.template.ScanTemplate;
import gangway.planner.template.StageTemplate;
import gangway.planner.template.WriteTemplate;
import gangway.sql.algebra.ColumnAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The state that the planning of one statement accumulates: columns, scans, finished stages and pinned values. */
final class PlanContext {
    /** These functions merge few values, so their results have about the statistics of their argument. */
    private static final Set<String> TEXT_NORMALIZERS = Set.of("lower", "upper", "btrim", "ltrim", "rtrim");

    private final Bindings bindings;
    private final DataLayout layout;
    private final List<ColumnEstimate> estimatesByColumn = new ArrayList<>();
    private final Selectivity selectivity = new Selectivity(estimatesByColumn::get);
    private final SharedQueryPlanner sharedQueries;
    private final ColumnAllocator allocator;
    private final List<Expression> checkedExpressions;
    private final List<BoundScan> scans = new ArrayList<>();
    private final Map<Expression, Integer> columnIdsOfModifiedRows = new HashMap<>();
    private final Map<Expression, KeyRange> keyRangesByColumn = new HashMap<>();
    private final KeyUseCollector keyUses = new KeyUseCollector();
    private final List<StageTemplate> stages = new ArrayList<>();
    private final List<PlanTemplate.PinnedValue> pinnedValues = new ArrayList<>();
    private final Supplier<Double> remoteFraction = Suppliers.memoize(this::computeRemoteFraction);

    PlanContext(LogicalPlan plan, Bindings bindings, DataLayout layout) {
        sharedQueries = new SharedQueryPlanner(plan.sharedQueries());
        allocator = plan.allocator();
        checkedExpressions = plan.checkedExpressions();
        this.bindings = bindings;
        this.layout = layout;
    }

    EvaluationContext getEvaluationContext() {
        return bindings.context();
    }

    /** Returns the allocator of logical columns. */
    ColumnAllocator getAllocator() {
        return allocator;
    }

    SharedQueryPlanner getSharedQueries() {
        return sharedQueries;
    }

    KeyUseCollector getKeyUses() {
        return keyUses;
    }

    long getRowCount(long tableId) {
        return layout.getRowCount(tableId);
    }

    long getShardRowCount(TableDefinition table, int shard) {
        return layout.getShardRowCount(table.id(), shard);
    }

    int getWorkerCount() {
        return Math.max(1, layout.getLiveWorkers().length);
    }

    /** Returns the cores of a typical worker. */
    int getCoreCount() {
        int[] workers = layout.getLiveWorkers();
        return workers.length == 0 ? 1 : layout.getCoreCount(workers[workers.length / 2]);
    }

    /** Returns the work that sending or receiving rows adds to {@link Costs#estimateTransfer} if workers are on several hosts. */
    double estimateNetworkWork(double rowCount, double rowBytes) {
        return remoteFraction.get() * Costs.estimateNetworkWork(rowCount * rowBytes) / 2;
    }

    /** Returns the work of either sending or receiving rows, including that of the network. */
    double estimateRemoteTransfer(double rowCount, double rowBytes) {
        return Costs.estimateTransfer(rowCount, rowBytes) + estimateNetworkWork(rowCount, rowBytes);
    }

    /** Returns the fraction of a shuffle's rows that leave their host. */
    private double computeRemoteFraction() {
        long hostCount = Arrays.stream(layout.getLiveWorkers())
                .mapToObj(layout::getWorkerHost)
                .distinct()
                .count();
        return 1 - 1.0 / (double) Math.max(1, hostCount);
    }

    ColumnReference createColumn(DataType type, ColumnEstimate estimate) {
        estimatesByColumn.add(estimate);
        return new ColumnReference(estimatesByColumn.size() - 1, type);
    }

    ColumnReference createColumn(DataType type, double distinctCount) {
        return createColumn(type, ColumnEstimate.fromDistinctCount(distinctCount, type));
    }

    List<ColumnReference> createColumns(PlanNode node, double distinctCount) {
        return node.getOutputTypes().stream()
                .map(type -> createColumn(type, distinctCount))
                .toList();
    }

    /** Replaces an estimate. That is safe because each column has one consumer, and operators are planned bottom-up. */
    void updateEstimate(int columnId, UnaryOperator<ColumnEstimate> updater) {
        estimatesByColumn.set(columnId, updater.apply(estimatesByColumn.get(columnId)));
    }

    ColumnEstimate estimateValues(Expression expression) {
        Expression stripped = Locality.stripCasts(expression);
        return stripped instanceof Expression.Call call
                        && call.arguments().size() == 1
                        && TEXT_NORMALIZERS.contains(call.getName())
                ? estimateValues(call.arguments().getFirst())
                : selectivity.estimateValues(stripped);
    }

    double estimateGroups(List<? extends Expression> keys, double rowCount) {
        return Cardinality.estimateGroups(
                keys.stream().map(this::estimateValues).toList(), rowCount);
    }

    /** Returns the work of hashing the strings among {@code keys} in {@code rowCount} rows. */
    double estimateTextHashing(List<? extends Expression> keys, double rowCount) {
        double work = 0;
        for (Expression key : keys) {
            if (key.type().getRepresentation() == TypeKind.Representation.TEXT) {
                work += Costs.estimateTextKeys(rowCount, estimateValues(key).domainSize(), 1);
            }
        }
        return work;
    }

    double estimateRowBytes(Collection<? extends Expression> columns) {
        return columns.stream()
                .mapToDouble(column -> estimateValues(column).byteCount())
                .sum();
    }

    /** Splits {@code predicate} with the values of the current execution. Use the result for estimates only. */
    SplitPredicate splitPredicate(Expression predicate) {
        return SplitPredicate.split(bindings.foldConstants(predicate));
    }

    /** Folds {@code expression} with the values of the current execution. Use the result for estimates only. */
    Expression foldConstants(Expression expression) {
        return bindings.foldConstants(expression);
    }

    double estimateSelectivity(Expression predicate) {
        return selectivity.estimatePredicate(splitPredicate(predicate));
    }

    /** Returns the value of an expression without columns, and restricts the plan to executions with that value. */
    @Nullable
    Object pinValue(Expression expression) {
        Object value = bindings.evaluateConstant(expression);
        pinnedValues.add(new PlanTemplate.PinnedValue(expression, value));
        return value;
    }

    BoundScan addScan(TableDefinition table, List<ScanColumn> columns, Expression predicate) {
        scans.add(bindScan(table, columns, predicate));
        return scans.getLast();
    }

    BoundScan getScan(int scanId) {
        return scans.get(scanId);
    }

    /** Returns the scan that {@link #addScan} would add. */
    BoundScan bindScan(TableDefinition table, List<ScanColumn> columns, Expression predicate) {
        return new ScanTemplate(scans.size(), table, columns, predicate).bindValues(bindings, layout);
    }

    ColumnEstimate estimateStoredColumn(ScanTemplate scan, int columnIndex) {
        return scan.estimateColumn(columnIndex, layout);
    }

    List<ColumnReference> createScanColumns(ScanTemplate scan) {
        List<ColumnReference> columns = new ArrayList<>();
        for (ScanColumn column : scan.columns()) {
            columns.add(createColumn(column.type(), scan.estimateColumn(columns.size(), layout)));
            keyUses.addColumn(columns.getLast(), scan, column.id());
            if (scan.readsRowId()) {
                columnIdsOfModifiedRows.put(columns.getLast(), column.id());
            }
        }
        return columns;
    }

    /** Returns whether {@code column} is the old value of {@code storedColumnId} in the rows that are being updated. */
    boolean isUnmodified(Expression column, int storedColumnId) {
        return Objects.equals(columnIdsOfModifiedRows.get(column), storedColumnId);
    }

    void addKeyRange(ColumnReference column, KeyRange range) {
        keyRangesByColumn.put(column, range);
    }

    /** Returns null unless {@code key} is an integer column of a sharded table. */
    @Nullable
    KeyRange findKeyRange(Expression key) {
        return keyRangesByColumn.get(key);
    }

    /** Returns the id of the added stage. */
    int addStage(StageTemplate stage) {
        stages.add(stage);
        return stages.size() - 1;
    }

    double sumFinishedWork() {
        return stages.stream().mapToDouble(StageTemplate::work).sum();
    }

    PlanTemplate buildTemplate(@Nullable WriteTemplate write) {
        return new PlanTemplate(
                List.copyOf(stages),
                List.copyOf(scans),
                List.copyOf(pinnedValues),
                checkedExpressions,
                write,
                keyUses.getRowCounts());
    }
}
