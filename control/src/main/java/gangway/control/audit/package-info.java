/**
 * The records of the query and login history. Coordinators report statements and logins, the managers keep the records in an outbox,
 * and a coordinator moves them into tables. See docs/architecture/audit.md.
 */
@NullMarked
package gangway.control.audit;

import org.jspecify.annotations.NullMarked;
