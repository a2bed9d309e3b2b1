package gangway.worker.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.ReadChunk;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SegmentTransferTest {
    private static final int SILENT_SOURCE_COUNT = 16;

    @TempDir
    private Path directory;

    /** The connections to the silent sources time out after 10 s. No copy from them may end before the other one starts. */
    @Test
    void copiesFromSilentSourcesOccupyNoThread() throws Exception {
        try (Closer closer = Closer.create();
                SegmentStore store = SegmentStore.openWithLog(directory);
                RpcEndpoint replica = bindEndpoint();
                RpcEndpoint writer = bindEndpoint();
                SegmentTransfer transfer =
                        new SegmentTransfer(replica, store, new SegmentLimit(store, "worker", 1L << 30))) {
            List<Future<?>> silentCopies = new ArrayList<>();
            for (int index = 0; index < SILENT_SOURCE_COUNT; index++) {
                ServerSocket socket = closer.register(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
                silentCopies.add(startCopy(transfer, new NodeAddress("127.0.0.1", socket.getLocalPort()), index));
                if (index < SILENT_SOURCE_COUNT / 2) {
                    closer.register(socket.accept());
                }
            }
            CountDownLatch request = new CountDownLatch(1);
            writer.onRequest(ReadChunk.class, (_, _) -> {
                request.countDown();
                return new CompletableFuture<>();
            });
            writer.onRequest(
                    SegmentTransfer.GetDiskStall.class,
                    (_, _) -> CompletableFuture.completedFuture(new SegmentTransfer.DiskStall(0)));
            writer.start();

            var _ = startCopy(transfer, writer.getLocalAddress(), SILENT_SOURCE_COUNT);
            request.await();

            assertThat(silentCopies).noneMatch(Future::isDone);
        }
    }

    private static Future<?> startCopy(SegmentTransfer transfer, NodeAddress source, int shard) {
        FutureTask<?> copy = new FutureTask<>(() -> transfer.copySegments(source, List.of(new SegmentId(1, shard, 1))));
        Thread.startVirtualThread(copy);
        return copy;
    }

    private RpcEndpoint bindEndpoint() throws IOException {
        return RpcEndpoint.bind(NodeConfig.createLocal("worker", directory, List.of(), 0));
    }
}
