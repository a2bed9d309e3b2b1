/** The log entries, snapshot and state machine of release 0.2.0. Released logs depend on every record and rule here. */
@NullMarked
package gangway.migration.v2.state;

import org.jspecify.annotations.NullMarked;
