/**
 * Compresses text by replacing frequent sequences of up to eight bytes with codes of one byte, as in the FSST algorithm of Boncz,
 * Neumann and Leis. {@link SymbolTrainer} derives a {@link SymbolTable} from a sample, and a {@link SymbolEncoder} applies it.
 *
 * <p>A table is valid for any bytes, and a short text compresses as well as a long one. See journal/page-compression.md.
 */
@NullMarked
package gangway.columnar.symbol;

import org.jspecify.annotations.NullMarked;
