/**
 * Month-end close at a freight company: 60 teams, thousands of concurrent clients, and queries that span from 4 workers
 * to all of them. The entry point is {@link MonthEndClose}. Equal seeds give equal data and traces.
 */
@NullMarked
package gangway.benchmark.monthend;

import org.jspecify.annotations.NullMarked;
