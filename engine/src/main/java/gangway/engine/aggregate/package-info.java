/**
 * Hash aggregation. The entry points are {@link PartialAggregation} and {@link SharedAggregation}.
 *
 * <p>A state row holds a group's key columns followed by the state columns of every call.
 */
@NullMarked
package gangway.engine.aggregate;

import org.jspecify.annotations.NullMarked;
