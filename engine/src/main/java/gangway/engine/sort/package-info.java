/**
 * Sorting and top-N, in memory or through runs on disk. The entry points are {@link SharedSort} for a plan node and
 * {@link ExternalSorter} for other operators.
 */
@NullMarked
package gangway.engine.sort;

import org.jspecify.annotations.NullMarked;
