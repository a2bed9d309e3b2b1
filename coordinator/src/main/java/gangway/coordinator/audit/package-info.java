/** Reports statements and logins to the managers, and stores the managers' records in tables. See docs/architecture/audit.md. */
@NullMarked
package gangway.coordinator.audit;

import org.jspecify.annotations.NullMarked;
