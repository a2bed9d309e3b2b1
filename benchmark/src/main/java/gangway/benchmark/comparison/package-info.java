/**
 * Measures Gangway beside its peers on Linux. The entry point is {@link BenchmarkCommand}. During a timed run, all
 * servers and the client share this process's CPUs, only one system has work, and every answer is kept for checking.
 */
@NullMarked
package gangway.benchmark.comparison;

import org.jspecify.annotations.NullMarked;
