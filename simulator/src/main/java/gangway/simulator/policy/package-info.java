/**
 * Compares the production admission policy with the designs that it replaces, on identical closed-loop traces and
 * without faults. The entry points are {@link TraceRunner} and {@link AdmissionBenchmark}.
 *
 * <p>A reserved thread is a dedicated core here, so a query's run time does not depend on the load.
 */
@NullMarked
package gangway.simulator.policy;

import org.jspecify.annotations.NullMarked;
