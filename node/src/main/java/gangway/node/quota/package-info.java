/**
 * Divides a node's memory and disk space among teams. Workers and coordinators use one mechanism for all of it,
 * {@link SharedResource}.
 */
@NullMarked
package gangway.node.quota;

import org.jspecify.annotations.NullMarked;
