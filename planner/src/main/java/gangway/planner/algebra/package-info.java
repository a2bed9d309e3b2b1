/**
 * The analyzer's relational algebra, {@link QueryNode}, and the removal of subqueries from it, {@link DependentJoins}.
 *
 * <p>Here the index of a {@code ColumnReference} is an id that is unique in the statement, not a position in a row. An
 * expression therefore keeps its meaning when it moves between nodes, and a correlated reference is just an id that the
 * node's input does not provide.
 */
@NullMarked
package gangway.planner.algebra;

import org.jspecify.annotations.NullMarked;
