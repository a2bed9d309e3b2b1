package gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.plan.Stage;
import gangway.plan.node.PlanNode;
import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.StreamMessage.EndMarker;
import gangway.rpc.stream.StreamMessage.StreamClose;
import gangway.rpc.stream.StreamMessage.StreamCredit;
import gangway.rpc.stream.StreamMessage.StreamData;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamRelayTest {
    private static final long GRANT_INDEX = 9;

    private final List<Integer> destinations = new ArrayList<>();
    private final StreamRelay relay = new StreamRelay((workerIndex, _) -> destinations.add(workerIndex));

    @Test
    void tracksStreamsUntilEndMarkerOrClose() {
        relay.addTinyExchanges(GRANT_INDEX, createStages(100, 3));
        StreamId first = new StreamId(GRANT_INDEX, 0, 0, 1, 3);

        relay.forwardMessage(new StreamData(first, 0, List.of(), 0, null));
        relay.forwardMessage(new StreamCredit(first, 10));
        assertThat(relay.hasOpenStream(1)).isTrue();

        relay.forwardMessage(new StreamData(first, 0, List.of(), 0, new EndMarker(0, 0)));
        assertThat(relay.hasOpenStream(1)).isFalse();
        assertThat(relay.hasOpenStream(3)).isTrue();

        relay.forwardMessage(new StreamClose(new StreamId(GRANT_INDEX, 0, 0, 2, 3)));
        assertThat(relay.hasOpenStream(3)).isFalse();
        assertThat(destinations).containsExactly(3, 1, 3, 2);
    }

    @Test
    void excludesLargeExchangesAndShuffles() {
        relay.addTinyExchanges(GRANT_INDEX, createStages(1_000_000, 3));
        relay.addTinyExchanges(GRANT_INDEX, createStages(100, 2, 3));

        assertThat(relay.isRelayed(0)).isFalse();
    }

    @Test
    void excludesTinyExchangeBetweenWorkersThatAlsoShareLargeOne() {
        List<Stage> stages = new ArrayList<>(createStages(1_000_000, 2, 3).subList(0, 1));
        PlanNode root = stages.getFirst().root();
        stages.add(new Stage(1, 0, root, List.of(), 2, new int[] {2, 3}, 100, false));
        stages.add(new Stage(2, 1, root, List.of(), Stage.COORDINATOR, new int[] {3}, 0, false));

        relay.addTinyExchanges(GRANT_INDEX, stages);

        assertThat(relay.isRelayed(1)).isFalse();
        assertThat(relay.hasOpenStream(3)).isFalse();
    }

    private static List<Stage> createStages(double outputBytes, int... consumerIndexes) {
        PlanNode root = new PlanNode.ExchangeSource(0, List.of());
        return List.of(
                new Stage(0, 0, root, List.of(), 1, new int[] {1, 2, 3}, outputBytes, false),
                new Stage(1, 1, root, List.of(), Stage.COORDINATOR, consumerIndexes, 0, false));
    }
}
