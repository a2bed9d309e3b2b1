/**
 * Evaluates expressions over batches with precompiled kernels. The entry points are {@link Evaluator}, {@link Filter}
 * and {@link ConstantFolder}.
 *
 * <p>Invariant: a subexpression raises no error for a row that {@code CASE}, {@code COALESCE}, {@code AND} or
 * {@code OR} has excluded, nor for the unspecified value of a NULL row.
 */
@NullMarked
package gangway.expression.evaluation;

import org.jspecify.annotations.NullMarked;
