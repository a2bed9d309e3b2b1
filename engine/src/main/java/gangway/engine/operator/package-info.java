/** The operators that need no more than one batch of memory. */
@NullMarked
package gangway.engine.operator;

import org.jspecify.annotations.NullMarked;
