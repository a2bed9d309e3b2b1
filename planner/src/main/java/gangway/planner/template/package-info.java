/**
 * The cached result of optimization, {@link PlanTemplate}, and the binding of one execution's values to it.
 *
 * <p>Invariant: a template gives correct results for all values that satisfy its pinned expressions, on any cluster in
 * which the shards that it joins without an exchange have a common replica.
 */
@NullMarked
package gangway.planner.template;

import org.jspecify.annotations.NullMarked;
