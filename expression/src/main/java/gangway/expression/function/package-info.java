/**
 * Resolves functions, operators and casts by PostgreSQL's rules. The entry points are {@link FunctionRegistry},
 * {@link SpecialForms} and {@link TypeCoercion}. All state is immutable.
 */
@NullMarked
package gangway.expression.function;

import org.jspecify.annotations.NullMarked;
