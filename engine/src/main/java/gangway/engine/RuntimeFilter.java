package gangway.engine;

import gangway.columnar.DataType;
import gangway.columnar.KeyFilter;
import gangway.columnar.SortBound;
import gangway.columnar.TypeKind;
import gangway.engine.context.BatchSource;
import gangway.engine.context.TaskContext;
import gangway.engine.join.BuildKeySummary;
import gangway.expression.Expression;
import gangway.plan.node.ColumnDomain;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ScanColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Permission to drop the rows whose value in {@code column} is no build key of a join above, or is beyond the bound
 * of a top-N above.
 *
 * @param bound null for a join
 */
record RuntimeFilter(int column, KeySource keys, @Nullable SortBound bound) {
    /** The result of a mapping for a column that is not a copy of an input column. */
    static final int NO_COLUMN = -1;

    /** The join that provides a filter's keys. */
    @FunctionalInterface
    interface KeySource {
        /** Returns null if every row is needed. Called after the join's build side is complete. */
        @Nullable
        BuildKeySummary findSummary();

        /** Called before the first step if the filter has reached a scan. No other summary is computed. */
        default void requestSummary() {}

        static KeySource of(Supplier<@Nullable BuildKeySummary> summary, Runnable request) {
            return new KeySource() {
                @Override
                public @Nullable BuildKeySummary findSummary() {
                    return summary.get();
                }

                @Override
                public void requestSummary() {
                    request.run();
                }
            };
        }
    }

    /** Translates {@code filters} from the results of {@code expressions} to their input columns. */
    static List<RuntimeFilter> mapExpressions(List<RuntimeFilter> filters, List<Expression> expressions) {
        List<RuntimeFilter> mapped = new ArrayList<>();
        for (RuntimeFilter filter : filters) {
            Expression expression = expressions.get(filter.column);
            if (expression instanceof Expression.Cast(Expression operand, DataType type, boolean _)
                    && type.equals(DataType.TEXT)
                    && operand.type().kind() == TypeKind.VARCHAR) {
                expression = operand;
            }
            TruncatedTime time = TruncatedTime.fromExpression(expression);
            if (expression instanceof Expression.ColumnReference column) {
                mapped.add(new RuntimeFilter(column.index(), filter.keys, filter.bound));
            } else if (filter.bound == null && time != null) {
                mapped.add(new RuntimeFilter(
                        time.column().index(),
                        KeySource.of(
                                () -> time.findColumnRange(filter.keys.findSummary()), filter.keys::requestSummary),
                        null));
            }
        }
        return mapped;
    }

    /** Returns the filters of joins among {@code filters} that remove whole partitions by {@code partitionColumns}. */
    static List<RuntimeFilter> selectPartitionFilters(List<RuntimeFilter> filters, List<Integer> partitionColumns) {
        return filters.stream()
                .filter(filter -> filter.bound == null && partitionColumns.contains(filter.column))
                .toList();
    }

    /** Translates {@code filters} from the output columns of a node to its input columns. */
    static List<RuntimeFilter> mapColumns(List<RuntimeFilter> filters, IntUnaryOperator mapping) {
        List<RuntimeFilter> mapped = new ArrayList<>();
        for (RuntimeFilter filter : filters) {
            int inputColumn = mapping.applyAsInt(filter.column);
            if (inputColumn != NO_COLUMN) {
                mapped.add(new RuntimeFilter(inputColumn, filter.keys, filter.bound));
            }
        }
        return mapped;
    }

    /** Opens {@code scan} with the domains of {@code filters} appended to its own, and with their key filters. */
    static BatchSource openScan(PlanNode.TableScan scan, List<RuntimeFilter> filters, TaskContext context) {
        List<ColumnDomain> domains = new ArrayList<>(scan.domains());
        for (RuntimeFilter filter : filters) {
            ScanColumn column = scan.columns().get(filter.column);
            BuildKeySummary keys = filter.keys.findSummary();
            if (BuildKeySummary.EMPTY.equals(keys)) {
                return context.skipScan(scan);
            }
            // A negative id is a row id pseudo-column, which is not stored.
            if (keys != null && keys.domain() != null && column.id() >= 0) {
                domains.add(new ColumnDomain(column, keys.domain()));
            }
        }
        BatchSource source =
                context.openSource(new PlanNode.TableScan(scan.scanId(), scan.tableId(), scan.columns(), domains));
        // The lowest join comes first, because the planner expects it to be the most selective.
        for (RuntimeFilter filter : filters.reversed()) {
            if (filter.keys.findSummary() instanceof BuildKeySummary(var _, KeyFilter keyFilter) && keyFilter != null) {
                source.addKeyFilter(filter.column, keyFilter);
            }
            if (filter.bound != null) {
                source.setSortBound(filter.column, filter.bound);
            }
        }
        return source;
    }

    static BatchSource openScan(PlanNode.VirtualScan scan, List<RuntimeFilter> filters, TaskContext context) {
        BatchSource source = context.openSource(scan);
        for (RuntimeFilter filter : filters) {
            BuildKeySummary keys = filter.keys.findSummary();
            if (keys != null && keys.domain() != null) {
                source.addDomain(filter.column, keys.domain());
            }
        }
        return source;
    }
}
