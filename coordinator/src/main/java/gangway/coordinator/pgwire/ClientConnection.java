package gangway.coordinator.pgwire;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.session.Session;
import gangway.coordinator.state.SessionClient;
import java.net.InetAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The life cycle of one connection: the handshake, its requests, and the error that ends it. */
final class ClientConnection implements SessionClient {
    private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(1);
    /** The time in which a terminated connection may still send its error. */
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(1);
    /** The longest pause in a message that was refused for its length, and is being discarded. */
    private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(10);
    /** Shorter requests are not monitored, which saves a thread and a hand-over for each. */
    private static final Duration READ_AHEAD_DELAY = Duration.ofMillis(500);

    private final ClientSocket socket;
    private final MessageReader reader;
    private final MessageWriter writer;
    private volatile @Nullable Session session;
    private volatile @Nullable SqlError terminationError;
    private volatile boolean hasTerminationDeadline;
    /** Applies before the session opens, after it is closed, and if {@link #hasTerminationDeadline}. */
    private volatile long closeDeadlineNanos = System.nanoTime() + STARTUP_TIMEOUT.toNanos();

    ClientConnection(ClientSocket socket) {
        this.socket = socket;
        reader = new MessageReader(socket);
        writer = new MessageWriter(socket);
    }

    void serveClient(StartupHandshake handshake) {
        try (Session openedSession = handshake.openSession(socket, reader, writer, this)) {
            if (openedSession != null) {
                session = openedSession;
                reader.setMemory(openedSession.getMemory());
                TeamCarriers.runForTeam(
                        openedSession::getTeam, new QueryProtocol(reader, writer, openedSession)::serveRequests);
            }
        } catch (SqlException exception) {
            sendFatalError(exception.getError());
        } catch (FatalException exception) {
            sendFatalError(exception.getError());
        } catch (ClientDisconnectedException exception) {
            SqlError error = terminationError;
            if (error == null) {
                throw exception;
            }
            sendFatalError(error);
        } finally {
            reader.releaseMessage();
        }
        if (reader.hasOversizedMessage() && session != null) {
            // libpq reports only a lost connection if the output ends while it is still sending.
            extendDiscardDeadline();
            session = null;
            reader.discardOversizedMessage(this::extendDiscardDeadline);
        }
        socket.closeOutput();
        if (reader.hasOversizedMessage()) {
            // Closing with unread input would reset the connection before the client has read the error.
            reader.discardInput();
        }
    }

    private void extendDiscardDeadline() {
        closeDeadlineNanos = System.nanoTime() + DISCARD_TIMEOUT.toNanos();
    }

    void sendFatalError(SqlError error) {
        if (terminationError != null) {
            // A drain sets no deadline, so the client gets the responses of all statements that have finished.
            writer.flush();
            socket.awaitDelivery();
            startTerminationTimeout();
        }
        writer.writeFatalError(error);
        writer.flush();
    }

    /** Called periodically by the server's monitor thread. Does not block. */
    void checkLiveness(long nowNanos) {
        Session currentSession = session;
        if (currentSession == null || hasTerminationDeadline) {
            if (nowNanos - closeDeadlineNanos > 0) {
                socket.close();
            }
        } else if (currentSession.isActiveSince(nowNanos - READ_AHEAD_DELAY.toNanos())) {
            socket.startReadAhead(currentSession.getMemory(), () -> {
                // A termination closes the input, which also fails a pending read.
                if (terminationError == null) {
                    currentSession.terminate(new SqlError(
                            SqlState.QUERY_CANCELED, "canceling statement because the client disconnected"));
                }
            });
        }
    }

    @Override
    public InetAddress findAddress() {
        return socket.getClientAddress();
    }

    @Override
    public void sendNotice(SqlError notice) {
        writer.writeNotice(notice);
        writer.flush();
    }

    @Override
    public void disconnect(SqlError error) {
        startTerminationTimeout();
        disconnectAfterResponse(error);
    }

    @Override
    public void disconnectAfterResponse(SqlError error) {
        if (terminationError == null) {
            terminationError = error;
            socket.closeInput();
        }
    }

    private void startTerminationTimeout() {
        if (!hasTerminationDeadline) {
            closeDeadlineNanos = System.nanoTime() + TERMINATION_TIMEOUT.toNanos();
            hasTerminationDeadline = true;
        }
    }
}
