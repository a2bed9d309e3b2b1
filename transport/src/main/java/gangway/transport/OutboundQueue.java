package gangway.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/** The unsent frames of a connection. Any thread may add frames, while one thread at a time writes them. */
final class OutboundQueue {
    private static final int MAX_WRITE_BYTES = 128 << 10;

    /** Idle write buffers. There are only as many as threads have written at once. A socket takes a direct one without a copy. */
    private static final Deque<ByteBuffer> DIRECT_BUFFERS = new ConcurrentLinkedDeque<>();

    /** The same for TLS, whose ciphers work on arrays. */
    private static final Deque<ByteBuffer> HEAP_BUFFERS = new ConcurrentLinkedDeque<>();

    /** Senders of bulk data wait above this size, until half of it is written. */
    private static final int BACKLOG_BYTES = 1 << 20;

    private final ArrayDeque<ByteBuffer> buffers = new ArrayDeque<>();
    private final List<Runnable> drainListeners = new ArrayList<>();
    private boolean isClosed;
    private long byteCount;

    /** Returns the number of queued bytes, including those of {@code frame}. */
    synchronized long addFrame(Frame frame) {
        for (ByteBuffer part : frame.listParts()) {
            buffers.add(part);
            byteCount += part.remaining();
        }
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
        boolean isEncrypted = channel instanceof TlsChannel;
        Deque<ByteBuffer> pool = isEncrypted ? HEAP_BUFFERS : DIRECT_BUFFERS;
        ByteBuffer buffer = pool.pollFirst();
        if (buffer == null) {
            buffer = isEncrypted ? ByteBuffer.allocate(MAX_WRITE_BYTES) : ByteBuffer.allocateDirect(MAX_WRITE_BYTES);
        }
        try {
            while (copyLeadingBytes(buffer.clear()).flip().hasRemaining()) {
                consumeBytes(channel.write(buffer));
                takeDueListeners().forEach(Runnable::run);
                if (buffer.hasRemaining()) {
                    return false;
                }
            }
            return true;
        } finally {
            pool.addFirst(buffer);
        }
    }

    private synchronized ByteBuffer copyLeadingBytes(ByteBuffer target) {
        for (Iterator<ByteBuffer> parts = buffers.iterator(); parts.hasNext() && target.hasRemaining(); ) {
            ByteBuffer part = parts.next();
            int length = Math.min(part.remaining(), target.remaining());
            target.put(target.position(), part, part.position(), length).position(target.position() + length);
        }
        return target;
    }

    private synchronized void consumeBytes(int writtenBytes) {
        byteCount -= writtenBytes;
        int remainingBytes = writtenBytes;
        while (!buffers.isEmpty() && buffers.element().remaining() <= remainingBytes) {
            remainingBytes -= buffers.remove().remaining();
        }
        if (remainingBytes > 0) {
            buffers.element().position(buffers.element().position() + remainingBytes);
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
