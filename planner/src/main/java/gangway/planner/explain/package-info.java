/** Formats plans for {@code EXPLAIN}. The entry point is {@link PlanFormatter}. */
@NullMarked
package gangway.planner.explain;

import org.jspecify.annotations.NullMarked;
