/**
 * Maps keys of any types to dense ids, for grouping and joining. The entry point is {@link KeyTable}.
 *
 * <p>A key passes through three layers, each of which runs one loop per column and batch: a {@code KeyEncoder} turns a
 * column into 64-bit codes, a {@code KeyLayout} packs the codes into the fewest bits, and a {@code PackedKeyIndex}
 * finds the id by array index or by hash.
 */
@NullMarked
package gangway.engine.key;

import org.jspecify.annotations.NullMarked;
