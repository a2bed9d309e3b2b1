package gangway.coordinator.activity;

import com.google.common.base.Stopwatch;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.security.Identity;
import gangway.coordinator.state.SessionState;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** Finds the other transactions that can still read what {@code session} has erased, and so keep its files on the workers. */
public record SnapshotHolders(SessionState session, SessionDirectory directory) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final int MAX_NAMED_COUNT = 20;

    /** Names the transactions that read a version below {@code catalogVersion} in a warning. */
    public void reportHolders(long catalogVersion) {
        String holders = describeHolders(catalogVersion);
        if (!holders.isEmpty()) {
            session.sendWarning(
                    SqlState.OBJECT_IN_USE, "the erased rows remain until older transactions end: " + holders);
        }
    }

    /** Waits until no transaction reads a version below {@code catalogVersion}. Throws 55000 with their names after a timeout. */
    public void awaitRelease(long catalogVersion) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (String holders = describeHolders(catalogVersion);
                !holders.isEmpty();
                holders = describeHolders(catalogVersion)) {
            if (stopwatch.elapsed().compareTo(TIMEOUT) > 0) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the tickets are erased, but older transactions can still read erased data: " + holders,
                        "Wait for these REPEATABLE READ transactions or backups, or end them with pg_terminate_backend. Then repeat the statement to confirm.");
            }
            session.getCancellation().throwIfCanceled();
            Blocking.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the empty string if there is none. */
    private String describeHolders(long catalogVersion) {
        List<SessionActivity> holders;
        try {
            holders = directory.listSnapshotHolders(catalogVersion);
        } catch (SqlException exception) {
            if (exception.getState() != SqlState.CONNECTION_FAILURE) {
                throw exception;
            }
            return exception.getMessage() + ", and may have one";
        }
        Identity viewer = session.getLatestIdentity();
        return holders.stream()
                .filter(holder -> holder.processId() != session.getProcessId())
                .map(holder -> viewer.canSeeStatement(holder.team(), holder.isPrivileged())
                        ? "process %s of user \"%s\"".formatted(holder.processId(), holder.userName())
                        : "a session that an administrator sees in pg_stat_activity")
                .distinct()
                .limit(MAX_NAMED_COUNT)
                .collect(Collectors.joining("; "));
    }
}
