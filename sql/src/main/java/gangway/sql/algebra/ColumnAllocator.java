package gangway.sql.algebra;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;

/** Assigns the ids of the columns and shared queries of one statement. */
public final class ColumnAllocator {
    private int nextId;

    /** Returns an allocator whose columns do not occur in {@code tree}. */
    public static ColumnAllocator continueAfter(QueryNode tree) {
        ColumnAllocator allocator = new ColumnAllocator();
        for (QueryNode node : QueryNodes.listNodes(tree)) {
            QueryNodes.getDefinedColumns(node)
                    .forEach(column -> allocator.nextId = Math.max(allocator.nextId, column.index() + 1));
        }
        return allocator;
    }

    public ColumnReference createColumn(DataType type) {
        return new ColumnReference(nextId++, type);
    }

    public Definition<Expression> defineColumn(Expression value) {
        return new Definition<>(createColumn(value.type()), value);
    }

    public Definition<AggregateComputation> defineAggregate(AggregateComputation value) {
        return new Definition<>(createColumn(value.type()), value);
    }

    public int getIdCount() {
        return nextId;
    }

    public int createSharedId() {
        return nextId++;
    }
}
