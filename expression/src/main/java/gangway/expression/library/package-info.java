/**
 * The one definition of each scalar and set-returning function and operator: its signature, volatility, strictness
 * and implementation. The entry point is {@link FunctionCatalog}, and {@link FunctionSignature} has the notation.
 */
@NullMarked
package gangway.expression.library;

import org.jspecify.annotations.NullMarked;
