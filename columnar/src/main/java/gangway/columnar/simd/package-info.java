/**
 * The loops that the JIT compiler does not vectorize by itself, written with the Vector API: selection, compaction, search, and
 * conversion between lane widths. No other package uses that incubating API.
 *
 * <p>Each vector loop is followed by a scalar loop with the same result. It handles the last rows, and all rows on a
 * processor without 256-bit vectors.
 *
 * <p>A vector that is carried between iterations is never the receiver of a call. C2 does not know its class, and without
 * a type profile it compiles a virtual call that allocates. See journal/jvm-options.md.
 */
@NullMarked
package gangway.columnar.simd;

import org.jspecify.annotations.NullMarked;
