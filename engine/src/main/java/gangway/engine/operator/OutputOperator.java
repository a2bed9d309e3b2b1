package gangway.engine.operator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.engine.context.BatchSink;
import gangway.engine.pipeline.Operator;
import gangway.engine.vector.KeyHasher;
import gangway.engine.vector.RowRouter;
import gangway.plan.Partitioning;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a task to the driver's sink, in order for each receiver. */
public final class OutputOperator implements Operator {
    /** The rows that all channels together buffer, so that a driver's memory does not grow with the cluster. */
    private static final int BUFFERED_ROW_COUNT = 32 * Batch.MAX_ROW_COUNT;

    private final List<DataType> types;
    private final Partitioning partitioning;
    private final BatchSink sink;
    private final KeyHasher hasher;
    private final RowRouter router;
    private final int flushRowCount;
    /** Indexed by {@code worker + 1}, so that the first channel stands for {@link Partitioning#NO_WORKER}. */
    private final @Nullable OutputChannel[] channels;

    private int[] channelIndexes = {};
    private int[] hotRows = {};

    public OutputOperator(List<DataType> types, Partitioning partitioning, BatchSink sink) {
        this.types = types;
        this.partitioning = partitioning;
        this.sink = sink;
        int[] receivers = switch (partitioning) {
            case Partitioning.Hash hash -> hash.workerByPartition();
            case Partitioning.ByShard byShard -> byShard.workerByShard();
            case Partitioning.Result _, Partitioning.Broadcast _ -> new int[] {Partitioning.NO_WORKER};
        };
        channels = new OutputChannel[Ints.max(receivers) + 2];
        flushRowCount = BUFFERED_ROW_COUNT / Math.min(receivers.length, channels.length);
        router = new RowRouter(channels.length);
        hasher = new KeyHasher(
                types, partitioning instanceof Partitioning.Hash hash ? Ints.toArray(hash.keyColumns()) : new int[0]);
    }

    @Override
    public void processBatch(Batch batch) {
        switch (partitioning) {
            case Partitioning.Hash hash -> routeByHash(batch, hash.workerByPartition(), hash.hotKeys());
            case Partitioning.ByShard byShard -> routeByShard(batch, byShard);
            case Partitioning.Result _, Partitioning.Broadcast _ ->
                getChannel(0).appendRows(batch, null, 0, batch.rowCount());
        }
    }

    @Override
    public boolean needsInput() {
        return sink.needsInput();
    }

    @Override
    public void finish() {
        for (OutputChannel channel : channels) {
            if (channel != null) {
                channel.flushRows();
            }
        }
    }

    private void routeByHash(Batch batch, int[] workerByPartition, Partitioning.HotKeys hotKeys) {
        long[] hashes = hasher.hashKeys(batch);
        channelIndexes = Buffers.ensureCapacity(channelIndexes, batch.rowCount());
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            channelIndexes[rowIndex] =
                    workerByPartition[KeyHash.getPartition(hashes[rowIndex], workerByPartition.length)] + 1;
        }
        if (!hotKeys.hashes().isEmpty()) {
            routeHotKeys(batch, hashes, workerByPartition, hotKeys);
        }
        appendToChannels(batch);
    }

    /** Sends the rows with hot keys to all workers or to a random one, and excludes them from the routing by hash. */
    private void routeHotKeys(Batch batch, long[] hashes, int[] workerByPartition, Partitioning.HotKeys hotKeys) {
        hotRows = Buffers.ensureCapacity(hotRows, batch.rowCount());
        long[] hotHashes = Longs.toArray(hotKeys.hashes());
        int hotCount = 0;
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            if (Longs.contains(hotHashes, hashes[rowIndex])) {
                channelIndexes[rowIndex] = 0;
                hotRows[hotCount++] = rowIndex;
            }
        }
        if (hotCount > 0) {
            int[] workers = hotKeys.isReplicated()
                    ? Arrays.stream(workerByPartition).distinct().toArray()
                    : new int[] {workerByPartition[ThreadLocalRandom.current().nextInt(workerByPartition.length)]};
            for (int worker : workers) {
                getChannel(worker + 1).appendRows(batch, hotRows, 0, hotCount);
            }
        }
    }

    private void routeByShard(Batch batch, Partitioning.ByShard byShard) {
        long[] shards = ((LongVector) batch.getColumn(byShard.shardColumn())).values();
        channelIndexes = Buffers.ensureCapacity(channelIndexes, batch.rowCount());
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            int worker = byShard.workerByShard()[(int) shards[rowIndex]];
            checkState(worker != Partitioning.NO_WORKER, "shard %s has rows but no worker", shards[rowIndex]);
            channelIndexes[rowIndex] = worker + 1;
        }
        appendToChannels(batch);
    }

    /** Discards the rows of the first channel, which have no receiver. */
    private void appendToChannels(Batch batch) {
        int[] selection = router.groupRows(channelIndexes, batch.rowCount());
        for (int channelIndex = 1; channelIndex < channels.length; channelIndex++) {
            int count = router.getRowCount(channelIndex);
            if (count > 0) {
                getChannel(channelIndex).appendRows(batch, selection, router.getOffset(channelIndex), count);
            }
        }
    }

    private OutputChannel getChannel(int channelIndex) {
        OutputChannel channel = channels[channelIndex];
        if (channel == null) {
            channel = new OutputChannel(types, sink, channelIndex - 1, flushRowCount);
            channels[channelIndex] = channel;
        }
        return channel;
    }
}
