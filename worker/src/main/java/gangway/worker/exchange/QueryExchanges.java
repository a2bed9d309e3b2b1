package gangway.worker.exchange;

import static java.util.Objects.requireNonNull;

import gangway.node.quota.SharedResource;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.query.TaskAssignment;
import gangway.rpc.stream.InboundStream;
import gangway.rpc.stream.OutboundStream;
import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.StreamLink;
import gangway.rpc.stream.StreamMessage;
import gangway.rpc.stream.StreamMessage.StreamClose;
import gangway.rpc.stream.StreamMessage.StreamCredit;
import gangway.rpc.stream.StreamMessage.StreamData;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** The streams of all of a query's tasks on one worker. They exist from the start message on. Thread-safe. */
public final class QueryExchanges implements AutoCloseable {
    private final int workerIndex;
    private final Map<Integer, ExchangeInput> inputsById = new HashMap<>();
    private final Map<Integer, ExchangeOutput> outputsById = new HashMap<>();

    /** {@code outputMemory} must stay open, because queued messages outlive the query. The streams release all of it. */
    public QueryExchanges(
            long grantIndex,
            int splitIndex,
            int workerIndex,
            List<TaskAssignment> tasks,
            SpoolSpace.Accounts space,
            SharedResource.Account outputMemory,
            StreamLink link) {
        this.workerIndex = workerIndex;
        for (TaskAssignment task : tasks) {
            for (TaskAssignment.Exchange input : task.inputs()) {
                List<InboundStream> streams = new ArrayList<>(input.peerIndexes().length);
                for (int producerIndex : input.peerIndexes()) {
                    StreamId id = new StreamId(grantIndex, splitIndex, input.exchangeId(), producerIndex, workerIndex);
                    streams.add(new InboundStream(id, input.windowBytes(), link));
                }
                inputsById.put(input.exchangeId(), new ExchangeInput(streams, input.crossesPhases(), space));
            }
            TaskAssignment.Exchange output = task.output();
            List<OutboundStream> streams = new ArrayList<>(output.peerIndexes().length);
            for (int consumerIndex : output.peerIndexes()) {
                StreamId id = new StreamId(grantIndex, splitIndex, output.exchangeId(), workerIndex, consumerIndex);
                streams.add(new OutboundStream(id, output.windowBytes(), outputMemory, link));
            }
            outputsById.put(output.exchangeId(), new ExchangeOutput(output.peerIndexes(), streams));
        }
    }

    public ExchangeInput getInput(int exchangeId) {
        return requireNonNull(inputsById.get(exchangeId));
    }

    public ExchangeOutput getOutput(int exchangeId) {
        return requireNonNull(outputsById.get(exchangeId));
    }

    /** Handles a message without blocking. {@code onFailure} may be called later, if its pages can't be spilled. */
    public void receiveMessage(StreamMessage message, Consumer<Throwable> onFailure) {
        StreamId id = message.streamId();
        try {
            switch (message) {
                case StreamData data -> {
                    var _ = getInput(id.exchangeId()).addData(data).whenComplete((_, exception) -> {
                        if (exception != null) {
                            onFailure.accept(exception);
                        }
                    });
                }
                case StreamCredit credit ->
                    getOutput(id.exchangeId()).getStream(id.consumerIndex()).addCredit(credit.byteCount());
                case StreamClose _ -> getOutput(id.exchangeId()).closeStream(id.consumerIndex());
            }
        } catch (RuntimeException exception) {
            onFailure.accept(exception);
        }
    }

    /** See {@link OutboundStream#repeatEndMarker}. */
    public void repeatEndMarkers(IntPredicate isAffectedConsumer) {
        outputsById.values().forEach(output -> output.repeatEndMarkers(isAffectedConsumer));
    }

    /** Returns the other workers with which a stream is still open. */
    public BitSet findOpenPeers() {
        BitSet peers = new BitSet();
        IntConsumer collector = createPeerCollector(peers);
        inputsById.values().forEach(input -> input.forEachOpenProducer(collector));
        outputsById.values().forEach(output -> output.forEachOpenConsumer(collector));
        return peers;
    }

    /** Returns the open producers on other workers, of each input that has at most {@code maxCount} left. */
    public BitSet findLastProducers(int maxCount) {
        BitSet lastProducers = new BitSet();
        for (ExchangeInput input : inputsById.values()) {
            BitSet producers = new BitSet();
            input.forEachOpenProducer(createPeerCollector(producers));
            if (producers.cardinality() <= maxCount) {
                lastProducers.or(producers);
            }
        }
        return lastProducers;
    }

    private IntConsumer createPeerCollector(BitSet peers) {
        return nodeIndex -> {
            if (nodeIndex != workerIndex && nodeIndex != StreamId.COORDINATOR) {
                peers.set(nodeIndex);
            }
        };
    }

    @Override
    public void close() {
        inputsById.values().forEach(ExchangeInput::close);
        outputsById.values().forEach(ExchangeOutput::discardPages);
    }
}
