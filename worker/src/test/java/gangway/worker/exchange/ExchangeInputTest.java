package gangway.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.node.quota.ResourceOwner;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.stream.InboundStream;
import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.StreamMessage;
import gangway.rpc.stream.StreamMessage.EndMarker;
import gangway.rpc.stream.StreamMessage.StreamClose;
import gangway.rpc.stream.StreamMessage.StreamCredit;
import gangway.rpc.stream.StreamMessage.StreamData;
import gangway.rpc.stream.Waiter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class ExchangeInputTest {
    private static final ResourceOwner OWNER = new ResourceOwner("finance", _ -> {});

    private static final int WINDOW_BYTES = 200;

    @TempDir
    Path directory;

    private final List<StreamMessage> replies = new CopyOnWriteArrayList<>();

    @Test
    void returnsCreditInsidePhaseOnlyForConsumedPages() {
        try (ExchangeInput input = createInput(1, false)) {
            input.addData(createData(0, null)).join();
            assertThat(replies).isEmpty();

            assertThat(input.takePage(createWaiter(() -> {}))).hasSize(WINDOW_BYTES);
            assertThat(replies).containsExactly(new StreamCredit(createId(0), WINDOW_BYTES));
        }
    }

    @Test
    void returnsCreditAcrossPhasesWithoutConsumer() {
        try (ExchangeInput input = createInput(1, true)) {
            input.addData(createData(0, null)).join();

            assertThat(replies).containsExactly(new StreamCredit(createId(0), WINDOW_BYTES));
        }
    }

    @Test
    void waitsForEndMarkerOfEveryProducer() {
        try (ExchangeInput input = createInput(2, false)) {
            input.addData(createData(0, new EndMarker(1, 1))).join();
            Waiter waiter = createWaiter(
                    () -> input.addData(createData(1, new EndMarker(1, 1))).join());

            assertThat(input.takePage(waiter)).isNotNull();
            assertThat(input.takePage(waiter)).isNotNull();
            assertThat(input.takePage(waiter)).isNull();
        }
    }

    @Test
    void stopsOnlyUnfinishedProducers() {
        try (ExchangeInput input = createInput(2, false)) {
            input.addData(createData(0, new EndMarker(1, 1))).join();
            input.stopProducers();

            assertThat(replies).containsExactly(new StreamClose(createId(1)));
        }
    }

    /** Returns an input without memory, so that every page is spilled. */
    private ExchangeInput createInput(int producerCount, boolean crossesPhases) {
        List<InboundStream> streams = IntStream.range(0, producerCount)
                .mapToObj(
                        index -> new InboundStream(createId(index), WINDOW_BYTES, (_, message) -> replies.add(message)))
                .toList();
        return new ExchangeInput(streams, crossesPhases, new SpoolSpace(0, 10_000, directory).openAccounts(OWNER));
    }

    private static StreamId createId(int producerIndex) {
        return new StreamId(7, 0, 0, producerIndex, 9);
    }

    private static StreamData createData(int producerIndex, EndMarker endMarker) {
        return new StreamData(createId(producerIndex), 0, List.of(new byte[WINDOW_BYTES]), 1, endMarker);
    }

    private static Waiter createWaiter(Runnable onSuspend) {
        return new Waiter() {
            @Override
            public void suspend(Reason reason) {
                onSuspend.run();
            }

            @Override
            public void resume() {}
        };
    }
}
