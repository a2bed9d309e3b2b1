package gangway.manager.raft;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One chunk of a snapshot. The chunk count is fixed, so MicroRaft can hold the chunks before they are encoded. */
record ChunkContents(CompletableFuture<ByteBuffer> buffer) {
    static final int CHUNK_COUNT = 64;

    static ChunkContents wrap(byte[] bytes) {
        return new ChunkContents(CompletableFuture.completedFuture(ByteBuffer.wrap(bytes)));
    }

    static List<ChunkContents> splitState(CompletableFuture<byte[]> state) {
        return IntStream.range(0, CHUNK_COUNT)
                .mapToObj(index -> new ChunkContents(state.thenApply(bytes -> sliceState(bytes, index))))
                .toList();
    }

    static byte[] joinState(List<?> chunks) {
        return Bytes.concat(chunks.stream()
                .map(chunk -> ((ChunkContents) chunk).copyBytes())
                .toArray(byte[][]::new));
    }

    private static ByteBuffer sliceState(byte[] state, long index) {
        int start = (int) (index * state.length / CHUNK_COUNT);
        int end = (int) ((index + 1) * state.length / CHUNK_COUNT);
        return ByteBuffer.wrap(state).slice(start, end - start);
    }

    byte[] copyBytes() {
        byte[] bytes = new byte[buffer.join().limit()];
        buffer.join().get(0, bytes);
        return bytes;
    }
}
