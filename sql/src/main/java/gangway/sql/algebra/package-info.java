/**
 * The logical plan, {@link QueryNode}, which the analyzer builds and the planner rewrites.
 *
 * <p>Here the index of a {@code ColumnReference} is an id that is unique in the statement, not a position in a row. An
 * expression therefore keeps its meaning when it moves between nodes, and a correlated reference is just an id that the
 * node's input does not provide.
 */
@NullMarked
package gangway.sql.algebra;

import org.jspecify.annotations.NullMarked;
