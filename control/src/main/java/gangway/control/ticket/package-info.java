/** The immutable values that describe a query's admission: its request, its {@link Ticket} and its {@link Grant}. */
@NullMarked
package gangway.control.ticket;

import org.jspecify.annotations.NullMarked;
