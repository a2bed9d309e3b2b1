/**
 * PostgreSQL's external data formats. The entry points are {@link CopyReader}, {@link CopyWriter} and
 * {@link BinaryCodec}. The package does no I/O: callers pass bytes in and take bytes out.
 *
 * <p>Invariant: the rows that a reader produces do not depend on where its input is split into chunks.
 */
@NullMarked
package gangway.formats;

import org.jspecify.annotations.NullMarked;
