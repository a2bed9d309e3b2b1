package gangway.coordinator.pgwire;

import static gangway.coordinator.pgwire.MessageReader.MAX_MESSAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.rpc.query.ByteQuota;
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
    void skipsALargeMessageWhileOtherConnectionsHoldTheQuota() throws IOException {
        ByteQuota quota = new ByteQuota(BODY_BYTES);
        try (ExecutorService sender = Executors.newVirtualThreadPerTaskExecutor();
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(server.getInetAddress(), server.getLocalPort());
                Socket socket = server.accept()) {
            var _ = sender.submit(() -> {
                for (byte type : new byte[] {'P', 'B', 'Q'}) {
                    client.getOutputStream()
                            .write(ByteBuffer.allocate(1 + Integer.BYTES + BODY_BYTES)
                                    .put(type)
                                    .putInt(Integer.BYTES + BODY_BYTES)
                                    .array());
                }
                return client;
            });
            MessageReader reader = new MessageReader(new ClientSocket(socket), quota);

            assertThat(quota.tryReserve(1)).isTrue();
            assertThatExceptionOfType(SqlException.class)
                    .isThrownBy(() -> reader.readMessage(MAX_MESSAGE_BYTES))
                    .returns(SqlState.OUT_OF_MEMORY, SqlException::getState);
            quota.release(1);

            assertThat(reader.readMessage(MAX_MESSAGE_BYTES).getType()).isEqualTo('B');
            assertThat(reader.readMessage(MAX_MESSAGE_BYTES).getType()).isEqualTo('Q');
            assertThat(quota.getReservedBytes()).isEqualTo(BODY_BYTES);
            reader.releaseMessage();
            assertThat(quota.getReservedBytes()).isZero();
        }
    }
}
