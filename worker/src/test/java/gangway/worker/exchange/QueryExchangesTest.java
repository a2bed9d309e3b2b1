package gangway.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.node.quota.ResourceOwner;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.query.TaskAssignment;
import gangway.rpc.query.TaskAssignment.Exchange;
import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.StreamMessage.EndMarker;
import gangway.rpc.stream.StreamMessage.StreamData;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class QueryExchangesTest {
    private static final int OWN_INDEX = 0;

    @Test
    void findsLastProducersOfEachInput(@TempDir Path directory) {
        ResourceOwner owner = new ResourceOwner("finance", _ -> {});
        SpoolSpace space = new SpoolSpace(1_000, 1_000, directory);
        List<Exchange> inputs = List.of(createExchange(1, OWN_INDEX, 1, 2, 3), createExchange(2, 4, 5, 6));
        TaskAssignment task = new TaskAssignment(
                0, 0, 1, 0, inputs, createExchange(3, 7), null, List.of(), Map.of(), false, false, 0, List.of());
        try (QueryExchanges exchanges = new QueryExchanges(
                9,
                0,
                OWN_INDEX,
                List.of(task),
                space.openAccounts(owner),
                space.memory().openAccount(owner),
                (_, _) -> {})) {
            assertThat(exchanges.findLastProducers(2).stream()).isEmpty();

            exchanges.receiveMessage(
                    new StreamData(new StreamId(9, 0, 1, 2, OWN_INDEX), 0, List.of(), 0, new EndMarker(0, 0)),
                    Assertions::fail);

            assertThat(exchanges.findLastProducers(2).stream()).containsExactly(1, 3);
        }
    }

    @Test
    void repeatedEndMarkerIsIgnoredUnlessItRevealsALostPage(@TempDir Path directory) {
        ResourceOwner owner = new ResourceOwner("finance", _ -> {});
        SpoolSpace space = new SpoolSpace(1_000, 1_000, directory);
        TaskAssignment task = new TaskAssignment(
                0,
                0,
                1,
                0,
                List.of(createExchange(1, 1, 2)),
                createExchange(3, 7),
                null,
                List.of(),
                Map.of(),
                false,
                false,
                0,
                List.of());
        List<Throwable> failures = new ArrayList<>();
        try (QueryExchanges exchanges = new QueryExchanges(
                9,
                0,
                OWN_INDEX,
                List.of(task),
                space.openAccounts(owner),
                space.memory().openAccount(owner),
                (_, _) -> {})) {
            StreamData end = new StreamData(new StreamId(9, 0, 1, 1, OWN_INDEX), 0, List.of(), 0, new EndMarker(0, 0));
            exchanges.receiveMessage(end, failures::add);
            exchanges.receiveMessage(end, failures::add);
            assertThat(failures).isEmpty();
            assertThat(exchanges.findLastProducers(2).stream()).containsExactly(2);

            exchanges.receiveMessage(
                    new StreamData(new StreamId(9, 0, 1, 2, OWN_INDEX), 1, List.of(), 0, new EndMarker(1, 5)),
                    failures::add);
            assertThat(failures).singleElement().asString().contains("expected page 0");
        }
    }

    private static Exchange createExchange(int exchangeId, int... peerIndexes) {
        return new Exchange(exchangeId, peerIndexes, 100, /* crossesPhases= */ false);
    }
}
