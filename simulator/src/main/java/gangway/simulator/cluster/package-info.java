/**
 * Runs the production controllers of managers, coordinators and workers over a fake network, clock, disk and consensus
 * log. The entry points are {@link Simulation} for one seed and {@link SeedSweep} for many.
 *
 * <p>Invariant: a run is a pure function of its seed. It uses one thread and one random generator.
 *
 * <p>Query execution is a model: a task sleeps, and reads or writes file names. Consensus is a model too, which keeps
 * Raft's contract and takes every liberty within it. Tests with real processes cover those two.
 */
@NullMarked
package gangway.simulator.cluster;

import org.jspecify.annotations.NullMarked;
