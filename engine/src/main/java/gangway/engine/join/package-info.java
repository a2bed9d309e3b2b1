/**
 * Joins of every type. The entry point is {@link HashJoin}.
 *
 * <p>A nested-loop join is the case of no key columns, in which all build rows have the same key.
 */
@NullMarked
package gangway.engine.join;

import org.jspecify.annotations.NullMarked;
