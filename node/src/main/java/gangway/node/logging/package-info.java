/** Writes a node's log as lines of {@code key=value} pairs. */
@NullMarked
package gangway.node.logging;

import org.jspecify.annotations.NullMarked;
