/**
 * Loads generated tables and checks answers through JDBC. The reference answers come from an in-process DuckDB, and
 * this module shares no code with the engine that it checks.
 */
@NullMarked
package gangway.benchmark;

import org.jspecify.annotations.NullMarked;
