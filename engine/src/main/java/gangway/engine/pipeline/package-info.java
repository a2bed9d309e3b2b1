/**
 * The execution model. A task is a list of {@link Step}s that a {@link StepSequence} runs in order. In a step, each
 * driver pushes batches into its own {@link Pipeline} of {@link Operator}s.
 *
 * <p>Invariant: no work is assigned to a particular driver, so any one driver can complete the task, and a driver that
 * has no core delays nobody unless it is in the middle of a step.
 */
@NullMarked
package gangway.engine.pipeline;

import org.jspecify.annotations.NullMarked;
