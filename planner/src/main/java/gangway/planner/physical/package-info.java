/**
 * Chooses join orders, algorithms and data movement by cost, and cuts the result into stages. The entry point is
 * {@link PhysicalPlanner}.
 *
 * <p>Inside this package, the index of a column reference is an id that is unique in the statement, so that estimates
 * and partitioning keys stay valid when operators reorder columns. Only {@link Subplan} translates ids to positions.
 */
@NullMarked
package gangway.planner.physical;

import org.jspecify.annotations.NullMarked;
