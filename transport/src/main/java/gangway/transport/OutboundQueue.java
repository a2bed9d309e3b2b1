package gangway.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unsent frames of a connection. Any thread may add frames, while one thread at a time writes them. */
final class OutboundQueue {
    /** Bounds the direct buffer that the JDK caches for each writing thread. */
    private static final int MAX_WRITE_BYTES = 128 << 10;

    /** Senders of bulk data wait above this size, until half of it is written. */
    private static final int BACKLOG_BYTES = 1 << 20;

    private final ArrayDeque<ByteBuffer> buffers = new ArrayDeque<>();
    private final List<Runnable> drainListeners = new ArrayList<>();
    private boolean isClosed;
    private long byteCount;

    /** Returns the number of queued bytes, including those of {@code frame}. */
    synchronized long addFrame(Frame frame) {
        ByteBuffer buffer = frame.toBuffer();
        buffers.add(buffer);
        byteCount += buffer.remaining();
        return byteCount;
    }

    synchronized long getByteCount() {
        return byteCount;
    }

    /** Returns whether the queue has a backlog. If so, {@code listener} runs once when that has drained. */
    synchronized boolean watchBacklog(Runnable listener) {
        boolean hasBacklog = !isClosed && byteCount > BACKLOG_BYTES;
        if (hasBacklog) {
            drainListeners.add(listener);
        }
        return hasBacklog;
    }

    void close() {
        synchronized (this) {
            isClosed = true;
        }
        takeDueListeners().forEach(Runnable::run);
    }

    /** Writes until the queue is empty, and then returns true, or until {@code channel} accepts no more. */
    boolean writeTo(WritableByteChannel channel) throws IOException {
        for (ByteBuffer buffer = coalesceHead(); buffer != null; buffer = coalesceHead()) {
            ByteBuffer slice = buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_WRITE_BYTES));
            consumeBytes(channel.write(slice));
            takeDueListeners().forEach(Runnable::run);
            if (slice.hasRemaining()) {
                return false;
            }
        }
        return true;
    }

    /** Merges the leading frames that fit in one write, and returns the first buffer. */
    private synchronized @Nullable ByteBuffer coalesceHead() {
        int mergedCount = 0;
        int mergedBytes = 0;
        for (ByteBuffer buffer : buffers) {
            if (mergedBytes + buffer.remaining() > MAX_WRITE_BYTES) {
                break;
            }
            mergedCount++;
            mergedBytes += buffer.remaining();
        }
        if (mergedCount > 1) {
            ByteBuffer merged = ByteBuffer.allocate(mergedBytes);
            while (merged.hasRemaining()) {
                merged.put(buffers.remove());
            }
            buffers.addFirst(merged.flip());
        }
        return buffers.peek();
    }

    private synchronized void consumeBytes(int writtenBytes) {
        ByteBuffer head = buffers.element();
        head.position(head.position() + writtenBytes);
        byteCount -= writtenBytes;
        if (!head.hasRemaining()) {
            buffers.remove();
        }
    }

    private synchronized List<Runnable> takeDueListeners() {
        if (drainListeners.isEmpty() || (!isClosed && byteCount > BACKLOG_BYTES / 2)) {
            return List.of();
        }
        List<Runnable> listeners = List.copyOf(drainListeners);
        drainListeners.clear();
        return listeners;
    }
}
