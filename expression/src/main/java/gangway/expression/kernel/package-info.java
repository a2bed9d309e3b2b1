/**
 * The loops that apply one function to vectors. The entry point is {@link Kernel}.
 *
 * <p>A {@link RowFunction} on boxed values defines each function, and {@link BoxedKernel} applies it. A specialized
 * kernel handles the common representations in loops that the JIT compiler vectorizes, and passes a batch that
 * overflows or has another representation to the boxed kernel, so that results and errors are defined once.
 */
@NullMarked
package gangway.expression.kernel;

import org.jspecify.annotations.NullMarked;
