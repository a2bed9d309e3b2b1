/**
 * SQL sessions, independent of any wire protocol: statement dispatch, prepared statements, portals and cursors, and the
 * statements that control a session. {@link SessionManager} opens a {@link Session}.
 *
 * <p>Invariant: every request ends with {@link Session#finishRequest} or {@link Session#failRequest}.
 */
@NullMarked
package gangway.coordinator.session;

import org.jspecify.annotations.NullMarked;
