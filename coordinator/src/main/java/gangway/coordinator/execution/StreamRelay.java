package gangway.coordinator.execution;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import gangway.plan.Stage;
import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.StreamLink;
import gangway.rpc.stream.StreamMessage;
import gangway.rpc.stream.StreamMessage.StreamClose;
import gangway.rpc.stream.StreamMessage.StreamData;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Forwards the tiny exchanges of one attempt over the coordinator's connections. Lookups combine arbitrary workers, so
 * direct streams would in time connect every pair of them, each with a handshake inside a query. Not thread-safe.
 */
final class StreamRelay {
    private static final double MAX_STREAM_BYTES = 2048;

    private final StreamLink link;
    private final BitSet relayedStageIds = new BitSet();
    private final Set<StreamId> openStreams = new HashSet<>();

    /** Both ends of each open stream. */
    private final Multiset<Integer> workersWithOpenStreams = HashMultiset.create();

    StreamRelay(StreamLink link) {
        this.link = link;
    }

    /**
     * Relays all exchanges if each has a single task on one side and is estimated to be tiny, and otherwise none, because a
     * worker uses one route for all of its streams with a peer.
     */
    void addTinyExchanges(long grantIndex, List<Stage> stages) {
        List<Stage> producers = stages.subList(0, stages.size() - 1).stream()
                .filter(stage -> !stage.isMaterialized())
                .toList();
        if (!producers.stream().allMatch(producer -> isTiny(producer, stages.get(producer.consumerStageId())))) {
            return;
        }
        for (Stage producer : producers) {
            int[] producerIndexes = producer.workers();
            int[] consumerIndexes = stages.get(producer.consumerStageId()).workers();
            relayedStageIds.set(producer.id());
            for (int producerIndex : producerIndexes) {
                for (int consumerIndex : consumerIndexes) {
                    if (producerIndex != consumerIndex) {
                        openStreams.add(new StreamId(grantIndex, 0, producer.id(), producerIndex, consumerIndex));
                        workersWithOpenStreams.add(producerIndex);
                        workersWithOpenStreams.add(consumerIndex);
                    }
                }
            }
        }
    }

    private static boolean isTiny(Stage producer, Stage consumer) {
        return Math.min(producer.workers().length, consumer.workers().length) == 1
                && producer.estimatedOutputBytes() <= MAX_STREAM_BYTES * producer.workers().length;
    }

    boolean isRelayed(int exchangeId) {
        return exchangeId != StreamId.CLIENT_INPUT && relayedStageIds.get(exchangeId);
    }

    void forwardMessage(StreamMessage message) {
        StreamId id = message.streamId();
        link.sendMessage(message instanceof StreamData ? id.consumerIndex() : id.producerIndex(), message);
        boolean endsStream =
                message instanceof StreamClose || (message instanceof StreamData data && data.endMarker() != null);
        if (endsStream && openStreams.remove(id)) {
            workersWithOpenStreams.remove(id.producerIndex());
            workersWithOpenStreams.remove(id.consumerIndex());
        }
    }

    /** If this is true of a worker that has reported success, one of its messages was lost. */
    boolean hasOpenStream(int workerIndex) {
        return workersWithOpenStreams.contains(workerIndex);
    }
}
