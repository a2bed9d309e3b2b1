/** Reads the values of options from the command line, the environment and a file. */
@NullMarked
package gangway.node.options;

import org.jspecify.annotations.NullMarked;
