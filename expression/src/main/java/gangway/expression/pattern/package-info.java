/**
 * Pattern matching: {@code LIKE}, {@code SIMILAR TO} and regular expressions.
 *
 * <p>Invariant: one match takes time at most proportional to the product of the pattern and text lengths.
 */
@NullMarked
package gangway.expression.pattern;

import org.jspecify.annotations.NullMarked;
