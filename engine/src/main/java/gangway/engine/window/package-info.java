/**
 * Window functions. The entry point is {@link SharedWindow}.
 *
 * <p>The input is sorted into pages that may be on disk, and functions address rows by their position in that order. A
 * partition of any size therefore needs only two bits of memory per row.
 */
@NullMarked
package gangway.engine.window;

import org.jspecify.annotations.NullMarked;
