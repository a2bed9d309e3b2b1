/** Decides which keys of which tables are spread, and by which columns. */
@NullMarked
package gangway.planner.spread;

import org.jspecify.annotations.NullMarked;
