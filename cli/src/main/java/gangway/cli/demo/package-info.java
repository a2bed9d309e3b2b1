/** {@code gangway demo}: month-end close on a temporary local cluster. */
@NullMarked
package gangway.cli.demo;

import org.jspecify.annotations.NullMarked;
