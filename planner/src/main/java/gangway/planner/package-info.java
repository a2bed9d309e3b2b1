/**
 * Translates SQL into executable plans. The entry point is {@link Planner}.
 *
 * <p>Analysis and optimization are expensive, so they run once for all statements that differ only in their literals.
 * Everything that depends on values, replicas or limits is cheap, and runs for each execution.
 */
@NullMarked
package gangway.planner;

import org.jspecify.annotations.NullMarked;
