package gangway.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;

/**
 * Limits TCP's exponential backoff. Under congestion, a few of a shuffle's connections lose five retransmissions in a row, and would
 * then stay silent for longer than a query waits. See journal/send-window.md.
 */
final class RetransmissionTimeout {
    private static final int MAX_MILLIS = 1_000;
    private static final int TCP_RTO_MAX_MS = 44;
    private static final MethodHandle SET_SOCKET_OPTION = NativeSockets.linkFunction(
            "setsockopt", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));

    private RetransmissionTimeout() {}

    /** Has no effect before Linux 6.15, which refuses the option. */
    static void limitBackoff(SocketChannel socket) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = NativeSockets.getDescriptor(socket);
            SET_SOCKET_OPTION.invokeExact(
                    descriptor,
                    NativeSockets.IPPROTO_TCP,
                    TCP_RTO_MAX_MS,
                    arena.allocateFrom(JAVA_INT, MAX_MILLIS),
                    Integer.BYTES);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call setsockopt", failure);
        }
    }
}
