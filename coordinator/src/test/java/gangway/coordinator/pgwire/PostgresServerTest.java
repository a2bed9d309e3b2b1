package gangway.coordinator.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class PostgresServerTest {
    private static final String SSL_REQUEST = "0000000804d2162f";

    @Test
    @SuppressWarnings("NullAway") // No client logs in.
    void countsAConnectionTowardTheLimitBeforeItsLogin() throws IOException {
        InetAddress address = InetAddress.getLoopbackAddress();
        try (PostgresServer server = new PostgresServer(address, 0, 1);
                Socket first = new Socket(address, server.getPort())) {
            server.start(null, null, null);
            first.getOutputStream().write(HexFormat.of().parseHex(SSL_REQUEST));
            assertThat(first.getInputStream().read()).isEqualTo('N');

            try (Socket second = new Socket(address, server.getPort())) {
                assertThat(new String(second.getInputStream().readAllBytes(), UTF_8))
                        .contains("FATAL", "53300");
            }
        }
    }
}
