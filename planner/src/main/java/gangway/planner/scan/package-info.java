/**
 * Derives what storage can evaluate ({@link SplitPredicate}) and which shards can match ({@link ShardPruner}) from a
 * predicate whose constants are folded.
 */
@NullMarked
package gangway.planner.scan;

import org.jspecify.annotations.NullMarked;
