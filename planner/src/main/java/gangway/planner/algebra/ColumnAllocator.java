package gangway.planner.algebra;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;

/** Assigns the ids of the columns and shared queries of one statement. */
public final class ColumnAllocator {
    private int nextId;

    public ColumnReference createColumn(DataType type) {
        return new ColumnReference(nextId++, type);
    }

    public Definition<Expression> defineColumn(Expression value) {
        return new Definition<>(createColumn(value.type()), value);
    }

    public Definition<AggregateComputation> defineAggregate(AggregateComputation value) {
        return new Definition<>(createColumn(value.type()), value);
    }

    public int createSharedId() {
        return nextId++;
    }
}
