/**
 * Derives what storage can evaluate ({@link SplitPredicate}) and which shards can match ({@link ShardPruner}) from a
 * predicate whose constants are folded. {@link DateDomains} adds the ranges that conditions on functions of a date imply.
 */
@NullMarked
package gangway.planner.scan;

import org.jspecify.annotations.NullMarked;
