/**
 * The bridge to Calcite's relational algebra. {@link RelConverter} builds a tree, {@link RexBridge} converts its scalar
 * expressions in both directions, and the other classes are the operators that Calcite lacks.
 *
 * <p>Invariant: Calcite can move a scalar expression but cannot evaluate or retype it. Types, constants and calls are
 * opaque to it, except for the boolean connectives, null tests and the fact that a call is an equality.
 */
@NullMarked
package gangway.planner.relational;

import org.jspecify.annotations.NullMarked;
