package gangway.transport;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.function.Predicate;

/** Reads the state of a socket's send queue from Linux's {@code struct tcp_info}. */
public final class TcpSendQueue {
    private static final int TCP_INFO = 11;
    private static final int TCP_ESTABLISHED = 1;
    private static final int TCP_SYN_SENT = 2;
    private static final int TCP_CLOSE_WAIT = 8;
    private static final int STATE_OFFSET = 0;
    private static final int UNACKNOWLEDGED_SEGMENTS_OFFSET = 24;
    private static final int ACKNOWLEDGEMENT_AGE_MILLIS_OFFSET = 56;
    private static final int UNSENT_BYTES_OFFSET = 144;
    private static final int PEER_WINDOW_BYTES_OFFSET = 228;
    private static final int INFO_BYTES = PEER_WINDOW_BYTES_OFFSET + Integer.BYTES;

    private TcpSendQueue() {}

    /** Returns whether the connection is open, and its peer has yet to acknowledge some written bytes. */
    public static boolean hasUndeliveredBytes(SocketChannel socket) {
        return testInfo(socket, TcpSendQueue::hasUndeliveredBytes);
    }

    /** Returns whether there are such bytes, the peer's receive window is open, and no acknowledgement has arrived for {@code duration}. */
    static boolean isUnacknowledged(SocketChannel socket, Duration duration) {
        return testInfo(
                socket,
                info -> hasUndeliveredBytes(info)
                        && info.get(JAVA_INT, PEER_WINDOW_BYTES_OFFSET) != 0
                        && info.get(JAVA_INT, ACKNOWLEDGEMENT_AGE_MILLIS_OFFSET) >= duration.toMillis());
    }

    /** Returns whether the socket has sent its SYN, and waits for the answer. */
    static boolean isConnecting(SocketChannel socket) {
        return testInfo(socket, info -> info.get(JAVA_BYTE, STATE_OFFSET) == TCP_SYN_SENT);
    }

    private static boolean hasUndeliveredBytes(MemorySegment info) {
        int state = info.get(JAVA_BYTE, STATE_OFFSET);
        return (state == TCP_ESTABLISHED || state == TCP_CLOSE_WAIT)
                && (info.get(JAVA_INT, UNACKNOWLEDGED_SEGMENTS_OFFSET) != 0
                        || info.get(JAVA_INT, UNSENT_BYTES_OFFSET) != 0);
    }

    private static boolean testInfo(SocketChannel socket, Predicate<MemorySegment> condition) {
        try (Arena arena = Arena.ofConfined()) {
            // A failed call leaves the zeros, which are no state of an open connection.
            MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
            NativeSockets.readTcpOption(socket, TCP_INFO, info);
            return socket.isOpen() && condition.test(info);
        }
    }
}
