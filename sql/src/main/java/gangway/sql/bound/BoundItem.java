package gangway.sql.bound;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.FromItem.JoinKind;
import java.util.List;
import java.util.Objects;

/** An item of {@code FROM}. {@code number} identifies it within its block, for {@link BoundExpression.Column}. */
public sealed interface BoundItem {
    /** One row without columns, for a block without {@code FROM}. */
    record SingleRow() implements BoundItem {}

    record Table(int number, Relation relation, List<ColumnDefinition> columns) implements BoundItem {}

    /** A view. Its {@code rows} refer to nothing outside it. */
    record View(int number, ViewDefinition view, QueryTree.Input rows) implements BoundItem {
        /** {@code view} decides {@code rows}, apart from the ids of their calls and subqueries. */
        @Override
        public boolean equals(Object other) {
            return other instanceof View item && number == item.number && view.equals(item.view);
        }

        @Override
        public int hashCode() {
            return Objects.hash(number, view);
        }
    }

    /** A subquery, which reads the items on its left if it is lateral. */
    record Derived(int number, QueryTree query) implements BoundItem {}

    /** The item at {@code tableIndex} of the {@link QueryTree.With} at {@code level}. */
    record CommonTableScan(int number, int level, int tableIndex) implements BoundItem {}

    /** Like {@link CommonTableScan}, for the rows of the previous iteration of a recursive item. */
    record WorkTableScan(int number, int level, int tableIndex, List<DataType> types) implements BoundItem {}

    /**
     * A function. Several of its set-returning calls may need one argument, so {@code columns} reads the element of
     * {@code arguments} at index i as the {@link BoundExpression.ResultColumn} i.
     *
     * @param hasOrdinality whether the last column numbers the rows
     */
    record TableFunction(int number, List<Expression> arguments, List<Expression> columns, boolean hasOrdinality)
            implements BoundItem {}

    /** A call of a SQL function. {@code query} reads the {@code arguments} as {@link BoundExpression.FunctionArgument}s. */
    record FunctionScan(int number, List<Expression> arguments, QueryTree query) implements BoundItem {}

    record Join(JoinKind kind, BoundItem left, BoundItem right, Expression condition) implements BoundItem {}

    /** {@code TABLESAMPLE}. {@code condition} is a volatile call whose argument is the percentage. */
    record Sampled(BoundItem input, Expression condition) implements BoundItem {}

    /** {@code input} with further columns and a row marker of its own, as for {@code USING} or the alias of a join. */
    record Extended(int number, BoundItem input, List<Expression> columns) implements BoundItem {}
}
