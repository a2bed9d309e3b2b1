package gangway.worker.exchange;

import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.columnar.PageEncoder;
import gangway.engine.context.BatchSink;
import gangway.plan.Partitioning;
import gangway.rpc.stream.OutboundStream;
import gangway.rpc.stream.PageFragments;
import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.Waiter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The streams from one task to all consumers of its stage. Thread-safe. */
public final class ExchangeOutput {
    private final int[] consumerIndexes;
    private final List<OutboundStream> streams;
    private final OutputSymbolTables symbolTables = new OutputSymbolTables();
    private final AtomicLong rowCount = new AtomicLong();
    private final CompletableFuture<@Nullable Void> closedByConsumers = new CompletableFuture<>();

    /** {@code streams} has one element for each of {@code consumerIndexes}, which ascend. */
    ExchangeOutput(int[] consumerIndexes, List<OutboundStream> streams) {
        this.consumerIndexes = consumerIndexes;
        this.streams = streams;
    }

    /** Returns the sink of one driver, which also adds its pages to {@code copy}, if there is one. */
    public BatchSink openSink(Waiter driver, @Nullable OutputCopy copy) {
        PageEncoder encoder = new PageEncoder();
        PageCompressor compressor = new PageCompressor(symbolTables);
        return new BatchSink() {
            @Override
            public void writeBatch(int worker, Batch batch) {
                rowCount.addAndGet(batch.rowCount());
                List<OutboundStream> targets = worker == Partitioning.NO_WORKER ? streams : List.of(getStream(worker));
                boolean crossesHosts = Iterables.any(
                        targets, stream -> stream.getId().consumerIndex() != StreamId.COORDINATOR && stream.isPaced());
                encoder.encodePages(batch, (page, pageRowCount) -> {
                    if (copy != null) {
                        copy.addPage(page);
                    }
                    byte[] sentPage = crossesHosts ? compressor.compressPage(page, encoder.getTextRanges()) : page;
                    for (OutboundStream stream : targets) {
                        if (crossesHosts) {
                            OutputSymbolTables.sendMissingTables(stream, compressor.getUsedTables(), driver);
                        }
                        sendPage(stream, sentPage, pageRowCount, driver);
                    }
                });
            }

            @Override
            public boolean needsInput() {
                boolean isOpen = Iterables.any(streams, OutboundStream::isOpen);
                if (!isOpen && copy != null) {
                    copy.discardPages();
                }
                return isOpen;
            }
        };
    }

    /** The coordinator spools a result's pages as they arrive, so it needs them whole. */
    private static void sendPage(OutboundStream stream, byte[] page, int pageRowCount, Waiter driver) {
        if (stream.getId().consumerIndex() == StreamId.COORDINATOR) {
            stream.addPage(page, pageRowCount, driver);
        } else {
            PageFragments.splitPage(page, pageRowCount, (part, count) -> stream.addPage(part, count, driver));
        }
    }

    /**
     * Sends the end markers, and waits until all messages have reached their connections, so that none follows the worker's report.
     * Call it only when the task has succeeded.
     */
    public void finishStreams(Waiter driver) {
        // All producers would otherwise send to the same consumer at the same time.
        int firstIndex = ThreadLocalRandom.current().nextInt(Math.max(1, streams.size()));
        for (int offset = 0; offset < streams.size(); offset++) {
            streams.get((firstIndex + offset) % streams.size()).finish();
        }
        streams.forEach(stream -> stream.awaitScheduledMessage(driver));
    }

    public long getRowCount() {
        return rowCount.get();
    }

    public long getSentBytes() {
        long sentBytes = 0;
        for (OutboundStream stream : streams) {
            sentBytes += stream.getSentBytes();
        }
        return sentBytes;
    }

    /** Runs {@code action} once no consumer needs further rows. It must not block. */
    public void runWhenClosed(Runnable action) {
        var _ = closedByConsumers.thenRun(action);
    }

    void closeStream(int consumerIndex) {
        getStream(consumerIndex).close();
        if (!Iterables.any(streams, OutboundStream::isOpen)) {
            closedByConsumers.complete(null);
        }
    }

    void repeatEndMarkers(IntPredicate isAffectedConsumer) {
        for (OutboundStream stream : streams) {
            if (isAffectedConsumer.test(stream.getId().consumerIndex())) {
                stream.repeatEndMarker();
            }
        }
    }

    void discardPages() {
        streams.forEach(OutboundStream::close);
    }

    OutboundStream getStream(int consumerIndex) {
        return streams.get(Arrays.binarySearch(consumerIndexes, consumerIndex));
    }

    void forEachOpenConsumer(IntConsumer action) {
        for (OutboundStream stream : streams) {
            if (stream.isOpen()) {
                action.accept(stream.getId().consumerIndex());
            }
        }
    }
}
