/** A change feed with hot keys, which checks its totals. */
@NullMarked
package gangway.benchmark.feed;

import org.jspecify.annotations.NullMarked;
