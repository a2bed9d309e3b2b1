/**
 * Typed scalar expressions as immutable, serializable trees. The entry point is {@link Expression}.
 *
 * <p>Invariant: a tree is fully resolved. Every coercion is an explicit node, so evaluation infers no types.
 */
@NullMarked
package gangway.expression;

import org.jspecify.annotations.NullMarked;
