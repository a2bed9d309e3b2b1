package gangway.coordinator.pgwire;

import static gangway.coordinator.pgwire.MessageReader.MAX_MESSAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.state.Cancellation;
import gangway.coordinator.state.SessionMemory;
import gangway.node.quota.SharedResource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class MessageReaderTest {
    private static final int BODY_BYTES = 5 << 20;

    @Test
    void skipsMessageAboveLimitAndChargesOthersUntilTheNextRead() throws IOException {
        SessionMemory.Resources resources = SessionMemory.Resources.create(16L * BODY_BYTES);
        SharedResource quota = resources.messages();
        try (ExecutorService sender = Executors.newVirtualThreadPerTaskExecutor();
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(server.getInetAddress(), server.getLocalPort());
                Socket socket = server.accept()) {
            var _ = sender.submit(() -> {
                for (byte type : new byte[] {'P', 'B', 'Q'}) {
                    int bodyBytes = type == 'P' ? BODY_BYTES + 1 : BODY_BYTES;
                    client.getOutputStream()
                            .write(ByteBuffer.allocate(1 + Integer.BYTES + bodyBytes)
                                    .put(type)
                                    .putInt(Integer.BYTES + bodyBytes)
                                    .array());
                }
                return client;
            });
            MessageReader reader = new MessageReader(new ClientSocket(socket));
            reader.setMemory(new SessionMemory(resources, () -> "finance", new Cancellation(), _ -> {}));
            assertThatExceptionOfType(SqlException.class)
                    .isThrownBy(() -> reader.readMessage(MAX_MESSAGE_BYTES))
                    .returns(SqlState.OUT_OF_MEMORY, SqlException::getState);

            assertThat(reader.readMessage(MAX_MESSAGE_BYTES).getType()).isEqualTo('B');
            assertThat(reader.readMessage(MAX_MESSAGE_BYTES).getType()).isEqualTo('Q');
            assertThat(quota.getReservedBytes()).isEqualTo(BODY_BYTES);
            reader.releaseMessage();
            assertThat(quota.getReservedBytes()).isZero();
        }
    }
}
