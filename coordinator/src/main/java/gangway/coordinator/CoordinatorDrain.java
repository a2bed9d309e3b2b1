package gangway.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.control.protocol.Command;
import gangway.coordinator.activity.SessionDirectory;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.pgwire.PostgresServer;
import gangway.node.PlannedStop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/** Takes a coordinator out of service without failing a statement, for {@code ALTER NODE ... DRAIN} and for SIGTERM. */
record CoordinatorDrain(
        String coordinatorName, QueryService queries, SessionDirectory sessions, PostgresServer sqlServer) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** The time in which terminated connections get their error. */
    private static final Duration DISCONNECT_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(30);

    /** Refuses new SQL connections, and returns when the existing ones have ended. */
    void drainSessions() {
        try {
            sqlServer.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        do {
            sessions.drainLocalSessions();
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        } while (sqlServer.hasConnections());
    }

    /** Drains for at most {@code timeout}, terminates the remaining sessions, and hands the retained results over. */
    void prepareStop(Duration timeout) {
        queries.getControlPlane().sendCommand(new Command.DrainCoordinator(coordinatorName));
        queries.getDrainStart().complete(null);
        PlannedStop.waitUntil(() -> !sqlServer.hasConnections() && !queries.hasRunningQueries(), timeout);
        sessions.terminateLocalSessions();
        PlannedStop.waitUntil(() -> !sqlServer.hasConnections(), DISCONNECT_TIMEOUT);
        queries.handOverResults(HANDOVER_TIMEOUT);
    }
}
