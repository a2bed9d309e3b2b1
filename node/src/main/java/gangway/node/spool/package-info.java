/** Holds pages in memory or in temporary files, within a team's share of both. */
@NullMarked
package gangway.node.spool;

import org.jspecify.annotations.NullMarked;
