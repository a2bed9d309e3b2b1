/** Confines optional background work to CPU time that nothing else needs. The entry point is {@link IdleThrottle}. */
@NullMarked
package gangway.node.idle;

import org.jspecify.annotations.NullMarked;
