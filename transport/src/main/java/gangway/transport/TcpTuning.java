package gangway.transport;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.SocketChannel;

/** Keeps single connections from staying slow after a loss of packets, since a shuffle waits for the slowest of hundreds. */
final class TcpTuning {
    private static final int TCP_CONGESTION = 13;
    private static final int TCP_CA_NAME_MAX = 16;
    private static final int TCP_RTO_MAX_MS = 44;

    /**
     * Limits TCP's exponential backoff. Under congestion, a few of a shuffle's connections lose five retransmissions in a row, and would
     * then stay silent for longer than a query waits. Linux refuses the option before 6.15. See journal/send-window.md.
     */
    private static final int MAX_RETRANSMISSION_TIMEOUT_MILLIS = 1_000;

    private TcpTuning() {}

    static void configureSocket(SocketChannel socket) {
        try (Arena arena = Arena.ofConfined()) {
            NativeSockets.setTcpOption(
                    socket, TCP_RTO_MAX_MS, arena.allocateFrom(JAVA_INT, MAX_RETRANSMISSION_TIMEOUT_MILLIS));
        }
        // BBR can hold a connection at the rate that it had during a fault for half a minute. Every process may choose
        // Reno.
        // See journal/congestion-control.md.
        if (getCongestionControl(socket).startsWith("bbr")) {
            setCongestionControl(socket, "reno");
        }
    }

    static String getCongestionControl(SocketChannel socket) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment name = arena.allocate(TCP_CA_NAME_MAX);
            NativeSockets.readTcpOption(socket, TCP_CONGESTION, name);
            return name.getString(0);
        }
    }

    static void setCongestionControl(SocketChannel socket, String name) {
        try (Arena arena = Arena.ofConfined()) {
            NativeSockets.setTcpOption(socket, TCP_CONGESTION, arena.allocateFrom(name));
        }
    }
}
