/**
 * Resolves the names and types of a query or write by PostgreSQL's rules. The entry point is {@code Analyzer}.
 *
 * <p>A subquery, aggregate, window function or set-returning call is analyzed into a reference to a new column, and its
 * computation is deferred until the clause that contains it has its input. The result has no subqueries.
 *
 * <p>Invariant: a literal either becomes a parameter without its value being read, or is reported as pinned. A cached
 * analysis is therefore valid for every statement with the same key and the same pinned literals.
 */
@NullMarked
package gangway.sql.analysis;

import org.jspecify.annotations.NullMarked;
