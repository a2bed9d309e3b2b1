package gangway.transport;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import jdk.net.ExtendedSocketOptions;

/** The TCP keep-alive settings of a connection. The peer's kernel answers a probe, however busy its process is. */
enum KeepAlive {
    /**
     * No other traffic detects a rebooted host before the long timeout of a TLS handshake. The probes span that timeout, so that
     * packet loss does not shorten it.
     */
    DURING_HANDSHAKE(2, 2, 45),

    /** Just short enough for firewalls that forget an idle connection after four minutes, since a worker has up to 1,023 peers. */
    AFTER_HANDSHAKE(220, 5, 9);

    private final int idleSeconds;
    private final int intervalSeconds;
    private final int probeCount;

    KeepAlive(int idleSeconds, int intervalSeconds, int probeCount) {
        this.idleSeconds = idleSeconds;
        this.intervalSeconds = intervalSeconds;
        this.probeCount = probeCount;
    }

    void configureSocket(SocketChannel socket) throws IOException {
        socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, idleSeconds);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, intervalSeconds);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, probeCount);
        socket.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    }
}
