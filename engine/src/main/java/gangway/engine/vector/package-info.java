/** Loops over vectors and selections that several operators share. A selection is an array of row indexes. */
@NullMarked
package gangway.engine.vector;

import org.jspecify.annotations.NullMarked;
