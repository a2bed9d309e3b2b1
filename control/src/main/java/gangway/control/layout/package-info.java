/**
 * Decides the steps of an online layout change. The entry point is {@link LayoutRun}. Like the other packages of this module, it
 * uses no clock, thread or I/O.
 */
@NullMarked
package gangway.control.layout;

import org.jspecify.annotations.NullMarked;
