package gangway.coordinator.pgwire;

import static jdk.net.ExtendedSocketOptions.TCP_KEEPCOUNT;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPIDLE;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPINTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class ClientSocketTest {
    @Test
    void configuresKeepAliveToDetectALostClientInFiveMinutes() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket socket = new Socket(server.getInetAddress(), server.getLocalPort())) {
            var _ = new ClientSocket(socket);

            assertThat(socket.getKeepAlive()).isTrue();
            assertThat(socket.getOption(TCP_KEEPIDLE)
                            + socket.getOption(TCP_KEEPINTERVAL) * socket.getOption(TCP_KEEPCOUNT))
                    .isEqualTo(300);
        }
    }
}
