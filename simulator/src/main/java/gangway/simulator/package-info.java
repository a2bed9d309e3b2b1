/** The simulator's command line, {@link SimulatorMain}, which {@code bin/simulate} runs. */
@NullMarked
package gangway.simulator;

import org.jspecify.annotations.NullMarked;
