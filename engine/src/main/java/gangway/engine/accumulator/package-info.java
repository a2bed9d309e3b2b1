/**
 * The aggregate functions. The entry point is {@link Accumulators}.
 *
 * <p>An accumulator holds one function's state for all groups, in arrays indexed by group id, and updates it with one
 * loop per batch. Its state is a few ordinary columns, so one mechanism serves partial aggregation, the merge between
 * drivers, spilling and window frames.
 */
@NullMarked
package gangway.engine.accumulator;

import org.jspecify.annotations.NullMarked;
