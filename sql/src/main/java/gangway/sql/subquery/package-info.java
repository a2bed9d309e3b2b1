/** Replaces subqueries by joins. The entry point is {@link DependentJoins}. */
@NullMarked
package gangway.sql.subquery;

import org.jspecify.annotations.NullMarked;
