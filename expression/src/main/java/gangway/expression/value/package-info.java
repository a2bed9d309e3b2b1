/**
 * PostgreSQL's arithmetic on single values: numerics, dates, timestamps, intervals and time zones. Every method is a
 * pure function, and reports overflow as a {@link gangway.columnar.SqlException}.
 */
@NullMarked
package gangway.expression.value;

import org.jspecify.annotations.NullMarked;
