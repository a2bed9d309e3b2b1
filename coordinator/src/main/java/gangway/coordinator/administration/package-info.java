/**
 * Runs the statements about teams, users, privileges, nodes and tickets. The entry point is
 * {@link AdministrationStatements}. All but {@code CANCEL} take effect when their transaction commits.
 */
@NullMarked
package gangway.coordinator.administration;

import org.jspecify.annotations.NullMarked;
