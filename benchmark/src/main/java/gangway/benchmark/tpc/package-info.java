/**
 * Workloads derived from TPC-H and TPC-DS. The entry point is {@link TpcRunner}. Their data and query text come from
 * libraries at run time. The runs do not follow the TPC's rules, so their times are not comparable to published results.
 */
@NullMarked
package gangway.benchmark.tpc;

import org.jspecify.annotations.NullMarked;
