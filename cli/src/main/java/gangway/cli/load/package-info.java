/**
 * {@code gangway load}: loads CSV and Parquet files in one transaction. The entry point is {@link LoadCommand}.
 *
 * <p>Invariant: a value that has two readings, such as 01/02/2024 or 1,234, is read one way only if an option or
 * another value of the file decides it. Otherwise the load stops with a message that names the value.
 */
@NullMarked
package gangway.cli.load;

import org.jspecify.annotations.NullMarked;
