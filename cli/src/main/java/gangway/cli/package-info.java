/** The commands behind {@code bin/gangway}, other than those that run a node. The entry point is {@link GangwayMain}. */
@NullMarked
package gangway.cli;

import org.jspecify.annotations.NullMarked;
