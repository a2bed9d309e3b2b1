/**
 * What the commands that connect to a coordinator have in common.
 */
@NullMarked
package gangway.cli.client;

import org.jspecify.annotations.NullMarked;
