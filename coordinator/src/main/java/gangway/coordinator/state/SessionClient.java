package gangway.coordinator.state;

import gangway.columnar.SqlError;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** The connection that a session serves. */
public interface SessionClient {
    /** The client of a statement that has no connection. */
    SessionClient DETACHED = new SessionClient() {
        @Override
        public void sendNotice(SqlError notice) {}

        @Override
        public void disconnect(SqlError error) {}

        @Override
        public void disconnectAfterResponse(SqlError error) {}
    };

    /** Returns null for a client within the coordinator, whose statements the query history does not record. */
    default @Nullable InetAddress findAddress() {
        return null;
    }

    /** Sends a notice, or a warning if its SQLSTATE is not 00000, at once. Called on the session's thread. */
    void sendNotice(SqlError notice);

    /** Ends the connection with {@code error}. Called on any thread; does not block. */
    void disconnect(SqlError error);

    /** Like {@link #disconnect}, but the client may take any time to read the response to its last request. */
    void disconnectAfterResponse(SqlError error);
}
