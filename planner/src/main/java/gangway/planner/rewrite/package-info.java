/**
 * Logical rewrites that need no statistics: they move predicates towards the scans and infer further ones. The entry
 * point is {@link LogicalRewriter}.
 *
 * <p>Invariants: no rewrite reads the value of a constant or parameter, and none moves or repeats a volatile expression.
 */
@NullMarked
package gangway.planner.rewrite;

import org.jspecify.annotations.NullMarked;
