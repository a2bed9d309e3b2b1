/**
 * Estimates of row counts ({@link Selectivity}, {@link Cardinality}) and of work ({@link Costs}).
 *
 * <p>Invariant: an estimate influences only the speed of a plan, never its result.
 */
@NullMarked
package gangway.planner.cost;

import org.jspecify.annotations.NullMarked;
