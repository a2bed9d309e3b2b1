/**
 * The physical operators of a stage. The entry point is {@link PlanNode}.
 *
 * <p>Invariant: columns are addressed by their 0-based index in the input, and a tree that is sent to the engine holds
 * no parameter.
 */
@NullMarked
package gangway.plan.node;

import org.jspecify.annotations.NullMarked;
