/**
 * Data types and their in-memory columnar representation. The entry points are {@link DataType} and {@link Batch}.
 *
 * <p>Buffer ownership: a batch or vector that is passed to a method is borrowed. Its producer may overwrite the arrays
 * as soon as the call returns, so a consumer never modifies them, and copies what it retains with a
 * {@link VectorBuilder}. A {@link Dictionary} is the exception: it is immutable and may be retained.
 */
@NullMarked
package gangway.columnar;

import org.jspecify.annotations.NullMarked;
