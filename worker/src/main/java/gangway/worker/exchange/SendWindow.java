package gangway.worker.exchange;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import gangway.control.health.LinkRateTracker.Acknowledgements;
import gangway.control.query.SilenceDetector;
import gangway.control.ticket.WorkerGrant;
import gangway.node.NodeTimer;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.LinkMonitor.Probe;
import gangway.transport.NodeAddress;
import gangway.worker.exchange.SendQueue.Message;
import gangway.worker.health.SegmentCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Bounds the bytes that all streams of a worker have in flight to other hosts. TCP limits each connection, but a shuffle uses
 * hundreds at once, which overflow the network's queues and then stall for seconds. Thread-safe. See journal/send-window.md.
 *
 * <p>The receiver's I/O thread acknowledges a message when it arrives, not when it is consumed, so the window takes part in no
 * deadlock. Bytes whose acknowledgement is overdue stop counting, and their peer gets no more until it arrives, so a silent peer
 * delays no other.
 */
public final class SendWindow {
    /** A message of about one packet, such as a lone end marker, costs no more than an acknowledgement and never waits. */
    static final int MAX_EXEMPT_BYTES = 1 << 10;

    /** Of small messages, only this many in each window are acknowledged. They stand for those that were sent before them. */
    private static final int SAMPLES_PER_WINDOW = 8;

    /** With fewer, a large message or a lost packet would leave the link idle. */
    private static final int MIN_SAMPLES_IN_FLIGHT = 3;

    /** The I/O and the time of a window. */
    interface Environment {
        /** The future ends when all that was sent to {@code peer} has arrived, and fails if the connection is lost. */
        CompletableFuture<?> requestAcknowledgement(NodeAddress peer);

        /** See {@link RpcEndpoint#sendTogether}. */
        default void sendTogether(NodeAddress peer, Runnable sender) {
            sender.run();
        }

        Future<?> scheduleOnce(Duration delay, Runnable task);

        long readClockNanos();

        /** See {@link PacketLossMonitor}. The window calls it under its lock. */
        boolean hasRecentLoss();
    }

    /** The messages of one query. */
    public final class Flow implements AutoCloseable {
        private final SendQueue.QueryQueue messages;
        private boolean isClosed;

        private Flow(SendQueue.QueryQueue messages) {
            this.messages = messages;
        }

        /** See {@link gangway.rpc.stream.StreamLink#scheduleSend}. {@code send} must not throw. */
        public void scheduleSend(NodeAddress peer, long byteCount, Runnable send) {
            if (byteCount <= MAX_EXEMPT_BYTES) {
                send.run();
                return;
            }
            updateAndSend(() -> {
                if (!isClosed) {
                    queue.addMessage(messages, new Message(peer, byteCount, send));
                }
            });
        }

        public boolean hasWaitingMessages() {
            synchronized (SendWindow.this) {
                return messages.hasMessages();
            }
        }

        /** Discards the waiting messages and all later ones. It runs no other stream's action. */
        @Override
        public void close() {
            synchronized (SendWindow.this) {
                isClosed = true;
                queue.removeMessages(messages);
            }
        }
    }

    /** A message that may be sent. Unless {@code sampleBytes} is 0, its acknowledgement frees that many bytes. */
    private static final class Transmission {
        final Message message;
        final long sampleBytes;
        boolean isOverdue;
        boolean isAcknowledged;

        Transmission(Message message, long sampleBytes) {
            this.message = message;
            this.sampleBytes = sampleBytes;
        }
    }

    private final Environment environment;
    private final WindowSize size;
    private final SendQueue queue = new SendQueue();
    private final Multiset<NodeAddress> overduePeers = HashMultiset.create();

    /** The destination of each sample in flight. */
    private final Multiset<String> inFlightHosts = HashMultiset.create();

    private long unsampledBytes;
    private long inFlightBytes;

    /** The moving average at acknowledgements. Divided by their delay, it is the window's rate. */
    private double meanInFlightBytes = WindowSize.INITIAL_BYTES;

    SendWindow(Environment environment, int coreCount) {
        this.environment = environment;
        size = new WindowSize(coreCount);
    }

    public static SendWindow create(RpcEndpoint endpoint, NodeTimer timer, int coreCount) {
        PacketLossMonitor losses = new PacketLossMonitor(SegmentCounts::readFromKernel, System.nanoTime());
        return new SendWindow(
                new Environment() {
                    @Override
                    public CompletableFuture<?> requestAcknowledgement(NodeAddress peer) {
                        return endpoint.request(peer, new Probe(), Probe.class, SilenceDetector.MAX_TIMEOUT);
                    }

                    @Override
                    public void sendTogether(NodeAddress peer, Runnable sender) {
                        endpoint.sendTogether(peer, sender);
                    }

                    @Override
                    public Future<?> scheduleOnce(Duration delay, Runnable task) {
                        return timer.scheduleOnce(delay, task);
                    }

                    @Override
                    public long readClockNanos() {
                        return System.nanoTime();
                    }

                    @Override
                    public boolean hasRecentLoss() {
                        return losses.hasRecentLoss(System.nanoTime());
                    }
                },
                coreCount);
    }

    /** {@code isRepeated} tells whether a fault has ended the previous attempt of the query. */
    public synchronized Flow openFlow(WorkerGrant grant, boolean isRepeated) {
        return new Flow(queue.openQuery(grant, isRepeated));
    }

    /** Returns about how long the waiting messages need to leave. */
    public synchronized long estimateBacklogNanos() {
        return (long) (queue.getByteCount() / meanInFlightBytes * size.getMeanDelayNanos());
    }

    public synchronized Acknowledgements pollAcknowledgements() {
        return size.pollAcknowledgements();
    }

    /** Runs {@code update} under the lock, and then sends the messages that fit, without it. */
    private void updateAndSend(Runnable update) {
        List<Transmission> transmissions = new ArrayList<>();
        synchronized (this) {
            update.run();
            Message message;
            while (!isFull() && (message = queue.pollMessage(this::isReady)) != null) {
                transmissions.add(new Transmission(message, takeSample(message)));
            }
        }
        transmissions.forEach(this::sendMessage);
    }

    private boolean isFull() {
        return inFlightBytes >= size.getByteCount() && inFlightHosts.size() >= MIN_SAMPLES_IN_FLIGHT;
    }

    /** Messages to a congested host stay in flight longest, so the windows of all senders would otherwise fill with them. */
    private boolean isReady(NodeAddress peer) {
        return !overduePeers.contains(peer) && !(size.isCongested(peer.host()) && inFlightHosts.contains(peer.host()));
    }

    private long takeSample(Message message) {
        unsampledBytes += message.byteCount();
        long sampleBytes = unsampledBytes < size.getByteCount() / SAMPLES_PER_WINDOW ? 0 : unsampledBytes;
        unsampledBytes -= sampleBytes;
        inFlightBytes += sampleBytes;
        inFlightHosts.add(message.peer().host(), Long.signum(sampleBytes));
        return sampleBytes;
    }

    private void sendMessage(Transmission transmission) {
        environment.sendTogether(transmission.message.peer(), () -> {
            transmission.message.send().run();
            if (transmission.sampleBytes > 0) {
                watchArrival(transmission);
            }
        });
    }

    private void watchArrival(Transmission transmission) {
        long startNanos = environment.readClockNanos();
        Future<?> timeout =
                environment.scheduleOnce(getTimeout(), () -> updateAndSend(() -> markOverdue(transmission)));
        var _ = environment.requestAcknowledgement(transmission.message.peer()).whenComplete((_, failure) -> {
            timeout.cancel(false);
            long delayNanos = environment.readClockNanos() - startNanos;
            updateAndSend(() -> finishTransmission(transmission, delayNanos, failure == null));
        });
    }

    private synchronized Duration getTimeout() {
        return size.getTimeout();
    }

    private void markOverdue(Transmission transmission) {
        if (!transmission.isAcknowledged) {
            transmission.isOverdue = true;
            overduePeers.add(transmission.message.peer());
            inFlightBytes -= transmission.sampleBytes;
            inFlightHosts.remove(transmission.message.peer().host());
        }
    }

    private void finishTransmission(Transmission transmission, long delayNanos, boolean hasArrived) {
        transmission.isAcknowledged = true;
        if (hasArrived) {
            meanInFlightBytes += (Math.max(inFlightBytes, transmission.sampleBytes) - meanInFlightBytes) / 16;
            size.recordDelay(
                    transmission.message.peer(),
                    delayNanos,
                    2 * inFlightBytes >= size.getByteCount(),
                    environment.hasRecentLoss());
        }
        if (transmission.isOverdue) {
            overduePeers.remove(transmission.message.peer());
        } else {
            inFlightBytes -= transmission.sampleBytes;
            inFlightHosts.remove(transmission.message.peer().host());
        }
    }
}
