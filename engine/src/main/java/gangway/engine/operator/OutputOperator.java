package gangway.engine.operator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.columnar.simd.LookupLoops;
import gangway.engine.context.BatchSink;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.vector.KeyHasher;
import gangway.engine.vector.RowRouter;
import gangway.plan.Partitioning;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a task to the driver's sink, in order for each receiver unless they are hashed. */
public final class OutputOperator implements Operator {
    /** The bytes that all channels together buffer, so that a driver's memory does not grow with the cluster. */
    private static final int BUFFERED_BYTES = 2 << 20;

    private final List<DataType> types;
    private final Partitioning partitioning;
    private final BatchSink sink;
    private final KeyHasher hasher;
    private final RowRouter router;
    private final @Nullable SpreadRouter spreadRouter;
    private final MemoryReservation memory;
    /** The distinct receivers in ascending order. The first is always {@link Partitioning#NO_WORKER}. */
    private final int[] workerByChannel;

    private final int[] channelByPartition;
    private final @Nullable OutputChannel[] channels;

    /** If only hot keys change their partition, few of the channels get rows. */
    private int openChannelCount;

    private @Nullable ShuffleBuffer shuffleBuffer;
    private int[] channelIndexes = {};
    private int[] hotRows = {};

    public OutputOperator(List<DataType> types, Partitioning partitioning, Driver driver) {
        this.types = types;
        this.partitioning = partitioning;
        sink = driver.sink();
        memory = driver.resources().createReservation();
        int[] receivers = switch (partitioning) {
            case Partitioning.Hash hash -> hash.workerByPartition();
            case Partitioning.Spread spread -> spread.workerByPartition();
            case Partitioning.ByShard byShard -> byShard.workerByShard();
            case Partitioning.Result _, Partitioning.Broadcast _ -> new int[] {Partitioning.NO_WORKER};
        };
        BitSet shiftedWorkers = new BitSet();
        shiftedWorkers.set(0);
        for (int worker : receivers) {
            shiftedWorkers.set(worker + 1);
        }
        workerByChannel = new int[shiftedWorkers.cardinality()];
        for (int channelIndex = 0, bitIndex = 0; bitIndex >= 0; bitIndex = shiftedWorkers.nextSetBit(bitIndex + 1)) {
            workerByChannel[channelIndex++] = bitIndex - 1;
        }
        channelByPartition = new int[receivers.length];
        Arrays.setAll(channelByPartition, partition -> Arrays.binarySearch(workerByChannel, receivers[partition]));
        channels = new OutputChannel[workerByChannel.length];
        router = new RowRouter(channels.length);
        hasher = new KeyHasher(types, Ints.toArray(partitioning.keyColumns()));
        spreadRouter = partitioning instanceof Partitioning.Spread spread
                ? new SpreadRouter(types, spread, channelByPartition)
                : null;
    }

    @Override
    public void processBatch(Batch batch) {
        switch (partitioning) {
            case Partitioning.Hash hash -> routeByHash(batch, hash.hotKeys());
            case Partitioning.Spread _ -> routeByHash(batch, Partitioning.HotKeys.NONE);
            case Partitioning.ByShard byShard -> routeByShard(batch, byShard);
            case Partitioning.Result _, Partitioning.Broadcast _ ->
                getChannel(0).appendRows(batch, null, 0, batch.rowCount());
        }
        long retainedBytes = shuffleBuffer == null ? 0 : shuffleBuffer.getRetainedBytes();
        for (OutputChannel channel : channels) {
            retainedBytes += channel == null ? 0 : channel.getRetainedBytes();
        }
        if (retainedBytes <= BUFFERED_BYTES) {
            memory.resize(retainedBytes);
        } else if (!memory.tryResize(retainedBytes)) {
            // Spare capacity and boxed values can take several times BUFFERED_BYTES, which only saves messages.
            releaseChannels();
        }
    }

    @Override
    public boolean needsInput() {
        return sink.needsInput();
    }

    @Override
    public void finish() {
        releaseChannels();
    }

    /** Sends the buffered rows, and frees their buffers. */
    private void releaseChannels() {
        if (shuffleBuffer != null) {
            shuffleBuffer.sendRows();
            shuffleBuffer = null;
        }
        for (OutputChannel channel : channels) {
            if (channel != null) {
                channel.flushRows();
            }
        }
        Arrays.fill(channels, null);
        openChannelCount = 0;
        memory.release();
    }

    private void routeByHash(Batch batch, Partitioning.HotKeys hotKeys) {
        long[] hashes = hasher.hashKeys(batch);
        channelIndexes = Buffers.ensureCapacity(channelIndexes, batch.rowCount());
        computePartitions(hashes, batch.rowCount(), channelByPartition.length, channelIndexes);
        LookupLoops.replaceIndexes(channelIndexes, batch.rowCount(), channelByPartition, 0);
        if (!hotKeys.hashes().isEmpty()) {
            routeHotKeys(batch, hashes, hotKeys);
        } else if (spreadRouter != null) {
            spreadRouter.routeHotKeys(batch, hashes, channelIndexes, this::getChannel);
        }
        if (partitioning instanceof Partitioning.Hash && ShuffleBuffer.isSuitable(batch, channels.length)) {
            if (shuffleBuffer == null) {
                shuffleBuffer = new ShuffleBuffer(types, sink, workerByChannel);
            }
            shuffleBuffer.appendBatch(batch, channelIndexes);
        } else {
            appendToChannels(batch);
        }
    }

    /** Sends the rows with hot keys to all workers or to a random one, and excludes them from the routing by hash. */
    private void routeHotKeys(Batch batch, long[] hashes, Partitioning.HotKeys hotKeys) {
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
            int[] hotChannels = hotKeys.isReplicated()
                    ? IntStream.range(1, channels.length).toArray()
                    : new int[] {channelByPartition[ThreadLocalRandom.current().nextInt(channelByPartition.length)]};
            for (int channelIndex : hotChannels) {
                getChannel(channelIndex).appendRows(batch, hotRows, 0, hotCount);
            }
        }
    }

    private void routeByShard(Batch batch, Partitioning.ByShard byShard) {
        long[] shards = ((LongVector) batch.getColumn(byShard.shardColumn())).values();
        channelIndexes = Buffers.ensureCapacity(channelIndexes, batch.rowCount());
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            channelIndexes[rowIndex] = channelByPartition[(int) shards[rowIndex]];
            checkState(
                    channelIndexes[rowIndex] != 0 || byShard.allowsPrunedShards(),
                    "shard %s has rows but no worker",
                    shards[rowIndex]);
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
            openChannelCount++;
            channel = new OutputChannel(
                    types, sink, workerByChannel[channelIndex], () -> BUFFERED_BYTES / openChannelCount);
            channels[channelIndex] = channel;
        }
        return channel;
    }

    private static void computePartitions(long[] hashes, int rowCount, int partitionCount, int[] partitions) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            partitions[rowIndex] = KeyHash.getPartition(hashes[rowIndex], partitionCount);
        }
    }
}
