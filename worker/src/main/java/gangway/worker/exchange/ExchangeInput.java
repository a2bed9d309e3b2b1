package gangway.worker.exchange;

import static java.util.Objects.requireNonNull;

import gangway.node.spool.PageStore;
import gangway.node.spool.PageStore.StoredPage;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.stream.InboundStream;
import gangway.rpc.stream.PageFragments;
import gangway.rpc.stream.StreamMessage.StreamData;
import gangway.rpc.stream.Waiter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The pages that one task receives from all producers of an exchange. Thread-safe. */
public final class ExchangeInput implements AutoCloseable {
    private record QueuedPage(InboundStream stream, StoredPage page, PageDecompressor decompressor) {}

    private final Map<Integer, InboundStream> streamsByProducer;

    /** Has only the open streams that have sent a message. */
    private final Map<InboundStream, PageDecompressor> decompressorsByStream = new HashMap<>();

    private final boolean crossesPhases;
    private final PageStore store;
    private final Queue<QueuedPage> queue = new ArrayDeque<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private final PageFragments fragments = new PageFragments();
    private int openStreamCount;
    private boolean isClosed;

    /** If {@code crossesPhases}, credit is returned when a page is stored, instead of when it is consumed. */
    public ExchangeInput(List<InboundStream> streams, boolean crossesPhases, SpoolSpace.Accounts space) {
        streamsByProducer = HashMap.newHashMap(streams.size());
        streams.forEach(stream -> streamsByProducer.put(stream.getId().producerIndex(), stream));
        this.crossesPhases = crossesPhases;
        store = new PageStore(space);
        openStreamCount = streams.size();
    }

    /** Queues the pages of {@code data} without blocking. The future fails if they could not be spilled. */
    public CompletableFuture<?> addData(StreamData data) {
        InboundStream stream =
                requireNonNull(streamsByProducer.get(data.streamId().producerIndex()));
        CompletableFuture<?> stored;
        synchronized (this) {
            if (isClosed || stream.isRepeatedEnd(data)) {
                return CompletableFuture.allOf();
            }
            stream.verifyData(data);
            PageDecompressor decompressor = decompressorsByStream.computeIfAbsent(stream, _ -> new PageDecompressor());
            data.pages().forEach(decompressor::readIfTable);
            List<StoredPage> pages = new ArrayList<>(data.pages().size());
            stored = store.addPages(data.pages(), pages);
            for (StoredPage page : pages) {
                queue.add(new QueuedPage(stream, page, decompressor));
            }
            if (data.endMarker() != null) {
                openStreamCount--;
                decompressorsByStream.remove(stream);
            }
            resumeWaiters(openStreamCount == 0 ? waiters.size() : pages.size());
        }
        return crossesPhases ? stored.thenRun(() -> stream.returnCredit(data.countBytes())) : stored;
    }

    /** Returns the next page, or null once every producer has finished and all pages are consumed. */
    public byte @Nullable [] takePage(Waiter waiter) {
        while (true) {
            QueuedPage next;
            synchronized (this) {
                waiters.remove(waiter);
                next = queue.poll();
                if (next == null) {
                    if (openStreamCount == 0 || isClosed) {
                        return null;
                    }
                    waiters.add(waiter);
                }
            }
            if (next == null) {
                waiter.suspend(Waiter.Reason.INPUT);
                continue;
            }
            byte[] page = fragments.assemblePage(consumePage(next));
            if (page != null && !PageDecompressor.isTable(page)) {
                return next.decompressor().decompressPage(page);
            }
        }
    }

    public void forEachOpenProducer(IntConsumer action) {
        streamsByProducer.forEach((producerIndex, stream) -> {
            if (stream.isOpen()) {
                action.accept(producerIndex);
            }
        });
    }

    /** Tells the unfinished producers that the consumer needs no more rows. */
    public void stopProducers() {
        discardInput();
        streamsByProducer.values().forEach(InboundStream::close);
    }

    /** Frees the buffers. No driver may be reading. */
    @Override
    public void close() {
        discardInput();
        store.close();
    }

    private synchronized void discardInput() {
        isClosed = true;
        queue.clear();
        resumeWaiters(waiters.size());
    }

    private byte[] consumePage(QueuedPage next) {
        byte[] bytes = store.readPage(next.page());
        store.releasePage(next.page());
        if (!crossesPhases) {
            next.stream().returnCredit(bytes.length);
        }
        return bytes;
    }

    private void resumeWaiters(int maxCount) {
        for (int count = Math.min(maxCount, waiters.size()); count > 0; count--) {
            waiters.removeLast().resume();
        }
    }
}
