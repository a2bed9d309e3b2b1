/**
 * Runs the statements that read or write rows: queries, {@code INSERT}, {@code UPDATE}, {@code DELETE}, {@code COPY} and
 * {@code EXPLAIN}. The entry point is {@link QueryRunner}, and every statement yields a {@link StatementResult}.
 *
 * <p>Invariant: a write only adds changes to the session's transaction. Nothing here commits.
 */
@NullMarked
package gangway.coordinator.query;

import org.jspecify.annotations.NullMarked;
