package gangway.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.node.quota.ResourceOwner;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.stream.OutboundStream;
import gangway.rpc.stream.StreamId;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ExchangeOutputTest {
    @Test
    void runsActionsOnceAllConsumersHaveClosed() {
        ExchangeOutput output = new ExchangeOutput(new int[] {3, 5}, List.of(createStream(3), createStream(5)));
        AtomicInteger callCount = new AtomicInteger();
        output.runWhenClosed(callCount::incrementAndGet);

        output.closeStream(5);
        assertThat(callCount).hasValue(0);

        output.closeStream(3);
        output.runWhenClosed(callCount::incrementAndGet);
        assertThat(callCount).hasValue(2);
    }

    private static OutboundStream createStream(int consumerIndex) {
        return new OutboundStream(
                new StreamId(1, 0, 0, 0, consumerIndex),
                100,
                new SpoolSpace(100, 0, Path.of("")).memory().openAccount(new ResourceOwner("finance", _ -> {})),
                (_, _) -> {});
    }
}
