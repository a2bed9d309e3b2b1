/**
 * The server functions behind {@code gangway backup} and {@code gangway restore}; see {@link BackupFunctions}.
 */
@NullMarked
package gangway.coordinator.backup;

import org.jspecify.annotations.NullMarked;
