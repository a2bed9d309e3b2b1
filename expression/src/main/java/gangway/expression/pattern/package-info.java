/**
 * Pattern matching: {@code LIKE}, {@code SIMILAR TO} and regular expressions.
 *
 * <p>{@link Regex} parses a pattern to a tree, finds the bounds of a match with lazily built deterministic automata, and
 * then divides the match among the groups.
 *
 * <p>Invariants: matching never backtracks, and a long match passes checkpoints.
 */
@NullMarked
package gangway.expression.pattern;

import org.jspecify.annotations.NullMarked;
