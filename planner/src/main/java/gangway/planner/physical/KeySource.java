package gangway.planner.physical;

import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.planner.cost.Costs;
import gangway.planner.physical.JoinGraphBuilder.GraphInput;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.QueryNode;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * A query that emits every row of a graph's {@code input} that can be part of the graph's result.
 *
 * @param rows gives the query, whose columns are the fields of {@code input}
 * @param work of one more evaluation
 * @param scanCount the number of inputs that the query reads
 * @param maySelectPeriod whether the query may be restricted to the same period as the rows that it restricts
 * @param valueCounts the number of values of a field in {@code input}
 * @param domainSizes the number of values from which a field draws
 */
record KeySource(
        GraphInput input,
        Supplier<QueryNode> rows,
        double rowCount,
        double work,
        int scanCount,
        boolean maySelectPeriod,
        ToDoubleFunction<ColumnReference> valueCounts,
        ToDoubleFunction<ColumnReference> domainSizes) {
    static KeySource fromScan(GraphInput input, ScanEstimate scan) {
        return new KeySource(
                input,
                input::node,
                scan.bound().rowCount(),
                scan.bound().work(),
                1,
                scan.maySelectPeriod(),
                scan::countValues,
                field -> scan.estimateStoredValues(field).distinctCount());
    }

    /** Returns the part of the values of the {@code targetField} of {@code target} that occurs in {@code field}. */
    double estimateKeyFraction(ColumnReference field, ScanEstimate target, ColumnReference targetField) {
        return countKeys(field)
                / Math.max(
                        domainSizes.applyAsDouble(field),
                        target.estimateStoredValues(targetField).distinctCount());
    }

    /** Returns the work of evaluating the query and of building a table of {@code field} in each task that scans {@code target}. */
    double estimateSemiJoinWork(ColumnReference field, ScanEstimate target, ColumnReference targetField) {
        double keyBytes = target.estimateStoredValues(targetField).byteCount();
        int copyCount = target.isPartitionedBy(List.of(targetField))
                ? 1
                : Math.min(target.getTable().getShardCount(), target.context().getWorkerCount());
        return work
                + copyCount
                        * (2 * Costs.estimateTransfer(countKeys(field), keyBytes)
                                + Costs.estimateHashJoin(0, countKeys(field), keyBytes));
    }

    /** Returns the rows of {@code target} whose {@code targetValue} is the {@code value} of a row of the query. */
    QueryNode addSemiJoin(Expression value, QueryNode target, Expression targetValue, ColumnAllocator allocator) {
        // The target may hold a copy of the query, so a union of one branch gives the key a new id.
        ColumnReference key = allocator.createColumn(value.type());
        QueryNode keys = new QueryNode.Union(List.of(rows.get()), List.of(key), List.of(List.of(value)));
        return new QueryNode.Join(
                QueryNode.Join.Kind.SEMI, target, keys, new Comparison(ComparisonOperator.EQUAL, targetValue, key));
    }

    /** Returns whether {@link #addSemiJoin} created {@code node}. Transferring keys to or from it in turn might never end. */
    static boolean holdsKeys(QueryNode node) {
        return node instanceof QueryNode.Union union && union.inputs().size() == 1;
    }

    private double countKeys(ColumnReference field) {
        return Math.min(rowCount, valueCounts.applyAsDouble(field));
    }
}
