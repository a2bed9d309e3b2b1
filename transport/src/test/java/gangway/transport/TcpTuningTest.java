package gangway.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TcpTuningTest {
    @ParameterizedTest
    @CsvSource({"bbr, reno", "cubic, cubic", "reno, reno"})
    void replacesOnlyBbr(String initialName, String expectedName) throws IOException {
        try (SocketChannel socket = SocketChannel.open()) {
            TcpTuning.setCongestionControl(socket, initialName);
            assumeTrue(TcpTuning.getCongestionControl(socket).equals(initialName), "the kernel refuses " + initialName);

            TcpTuning.configureSocket(socket);

            assertThat(TcpTuning.getCongestionControl(socket)).isEqualTo(expectedName);
        }
    }
}
