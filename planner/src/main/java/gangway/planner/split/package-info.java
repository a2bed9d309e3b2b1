/**
 * Divides a read into splits that run one after another. The entry point is {@link SplittablePlan}.
 *
 * <p>Invariant: for the stages after it, the concatenated outputs of the splits are equivalent to the output of the
 * <em>cut stage</em>, whichever workers and replicas ran each split.
 */
@NullMarked
package gangway.planner.split;

import org.jspecify.annotations.NullMarked;
