package gangway.sql.analysis;

import gangway.columnar.SqlException;
import gangway.expression.Expression;
import gangway.sql.algebra.AggregateComputation;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.QueryNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * An analyzed query.
 *
 * @param fields each is a column of {@code node}, or a literal or parameter whose type its consumer decides
 * @param ordering the order of the rows, over columns of {@code node}; empty if it is undefined
 */
record AnalyzedQuery(QueryNode node, List<Field> fields, List<OrderKey> ordering) {
    /** Returns the same rows in any order. */
    QueryNode getUnsortedNode() {
        return node instanceof QueryNode.Sort sort && !sort.isLimited() ? sort.input() : node;
    }

    /** Returns one row for each distinct row. The ordering must use only the fields. */
    AnalyzedQuery groupByFields(ColumnAllocator allocator, List<Definition<AggregateComputation>> aggregates) {
        Map<Expression, Expression.ColumnReference> keys = new LinkedHashMap<>();
        UnaryOperator<Expression> addKey =
                value -> keys.computeIfAbsent(value, _ -> allocator.createColumn(value.type()));
        List<Field> groupedFields = Field.mapValues(fields, addKey);
        if (keys.isEmpty()) {
            throw SqlException.createUnsupported("duplicate elimination without columns");
        }
        return new AnalyzedQuery(
                new QueryNode.Aggregate(node, Definition.fromMap(keys), aggregates),
                groupedFields,
                OrderKey.mapExpressions(ordering, addKey));
    }
}
