package gangway.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One I/O thread, which reads from its connections, finishes their writes and checks their liveness. */
final class EventLoop implements AutoCloseable {
    private static final int CONNECTIONS_PER_TICK_INTERVAL = 24;
    private static final int MAX_TICK_INTERVAL_FACTOR = 6;

    /** Listeners decode nested messages recursively on this thread. */
    private static final long STACK_BYTES = 16 << 20;

    private static final ThreadLocal<EventLoop> CURRENT = new ThreadLocal<>();

    private final Selector selector = Selector.open();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final ByteBuffer readBuffer = ByteBuffer.allocate(TlsChannel.BULK_BUFFER_BYTES);
    private final Duration tickInterval;
    private final Thread thread;
    private final Consumer<SelectionKey> readyKeyHandler = this::handleReadyKey;
    private long lastTickNanos = System.nanoTime();
    private volatile boolean isAwake;
    private volatile boolean isClosed;

    EventLoop(String threadName, Duration tickInterval) throws IOException {
        this.tickInterval = tickInterval;
        thread = Thread.ofPlatform()
                .name(threadName)
                .daemon()
                .stackSize(STACK_BYTES)
                .unstarted(this::runLoop);
        thread.start();
    }

    /** Returns the loop of the calling I/O thread. */
    static EventLoop getCurrent() {
        return requireNonNull(CURRENT.get(), "the caller is not an I/O thread");
    }

    /** Returns whether a task submitted now is likely to run without a thread wake-up. */
    boolean isAwake() {
        return isAwake;
    }

    /** Returns the buffer that this loop's connections share. */
    ByteBuffer getReadBuffer() {
        return readBuffer;
    }

    void submitTask(Runnable task) {
        tasks.add(task);
        if (!isAwake) {
            selector.wakeup();
        }
    }

    SelectionKey registerChannel(SocketChannel channel, Connection connection) throws ClosedChannelException {
        return channel.register(selector, SelectionKey.OP_READ, connection);
    }

    private void runLoop() {
        CURRENT.set(this);

        try (selector) {
            while (!isClosed) {
                runIteration();
            }
            tasks.forEach(Runnable::run);
            listConnections().forEach(connection -> connection.closeNow(new ClosedChannelException()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** It is a method of its own because {@link #runLoop}, which is called once, stays in the interpreter. */
    private void runIteration() throws IOException {
        // A submitter that still reads true has added its task before the emptiness check below.
        isAwake = false;
        if (tasks.isEmpty()) {
            selector.select(readyKeyHandler, tickInterval.toMillis());
        } else {
            selector.selectNow(readyKeyHandler);
        }
        isAwake = true;
        // The count is fixed first, so that a stream of new tasks cannot starve reads.
        for (int taskCount = tasks.size(); taskCount > 0; taskCount--) {
            tasks.remove().run();
        }
        if (System.nanoTime() - lastTickNanos >= getTickIntervalNanos()) {
            lastTickNanos = System.nanoTime();
            listConnections().forEach(Connection::checkLiveness);
        }
    }

    /** Makes each connection that {@code filter} accepts send a packet, which a peer that has closed it answers with a reset. */
    void pingConnections(Predicate<Connection> filter) {
        submitTask(() ->
                listConnections().stream().filter(filter).forEach(connection -> connection.sendFrame(Frame.PING)));
    }

    private void handleReadyKey(SelectionKey key) {
        isAwake = true;
        ((Connection) key.attachment()).handleReadiness(key);
    }

    /** Under congestion, the longest retransmission backoff among the connections grows with their number. */
    private long getTickIntervalNanos() {
        return tickInterval.toNanos()
                * Math.clamp(selector.keys().size() / CONNECTIONS_PER_TICK_INTERVAL, 1, MAX_TICK_INTERVAL_FACTOR);
    }

    private List<Connection> listConnections() {
        return selector.keys().stream()
                .map(key -> (Connection) key.attachment())
                .toList();
    }

    @Override
    public void close() {
        isClosed = true;
        selector.wakeup();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
