package gangway.worker.exchange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.DataType;
import gangway.engine.context.BatchSink;
import gangway.node.quota.ResourceOwner;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.stream.InboundStream;
import gangway.rpc.stream.OutboundStream;
import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.StreamLink;
import gangway.rpc.stream.StreamMessage;
import gangway.rpc.stream.Waiter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PageCompressionTest {
    private static final ImmutableList<DataType> TYPES = ImmutableList.of(DataType.TEXT, DataType.BIGINT);
    private static final ResourceOwner OWNER = new ResourceOwner("finance", _ -> {});
    private static final int WINDOW_BYTES = 64 << 20;

    private static final Waiter NEVER_WAITING = new Waiter() {
        @Override
        public void suspend(Reason reason) {
            throw new AssertionError("unexpected wait for " + reason);
        }

        @Override
        public void resume() {}
    };

    @Test
    void sendsTextInFewerBytesOnlyToOtherHosts() {
        List<List<List<Object>>> batches = createBatches(20, _ -> true);

        assertThat(transferRows(batches, /* isPaced= */ true))
                .isLessThan(transferRows(batches, /* isPaced= */ false) / 2);
    }

    @Test
    void sendsRandomIntegersAsTheyAre() {
        List<List<List<Object>>> batches = createBatches(20, _ -> false);

        assertThat(transferRows(batches, /* isPaced= */ true)).isEqualTo(transferRows(batches, /* isPaced= */ false));
    }

    @Test
    void resumesCompressionWhenTextFollowsIntegers() {
        List<List<List<Object>>> batches = createBatches(200, batchIndex -> batchIndex >= 50);

        assertThat(transferRows(batches, /* isPaced= */ true))
                .isLessThan(transferRows(batches, /* isPaced= */ false) * 2 / 3);
    }

    private static List<List<List<Object>>> createBatches(int batchCount, IntPredicate hasText) {
        Random random = new Random(batchCount);
        return IntStream.range(0, batchCount)
                .mapToObj(batchIndex -> Stream.generate(() -> Arrays.<Object>asList(
                                hasText.test(batchIndex) ? "Müller Building Supplies " + random.nextInt(10_000) : null,
                                random.nextLong()))
                        .limit(1 + random.nextInt(600))
                        .toList())
                .toList();
    }

    /** Checks that the rows arrive, and returns the sent bytes. */
    private static long transferRows(List<List<List<Object>>> batches, boolean isPaced) {
        StreamId id = new StreamId(1, 0, 0, 0, 1);
        SpoolSpace space = new SpoolSpace(4L * WINDOW_BYTES, 0, Path.of(""));
        try (ExchangeInput input = new ExchangeInput(
                List.of(new InboundStream(id, WINDOW_BYTES, (_, _) -> {})), false, space.openAccounts(OWNER))) {
            StreamLink link = new StreamLink() {
                @Override
                public void sendMessage(int nodeIndex, StreamMessage message) {
                    input.addData((StreamMessage.StreamData) message).join();
                }

                @Override
                public boolean isPaced(int nodeIndex) {
                    return isPaced;
                }
            };
            ExchangeOutput output = new ExchangeOutput(
                    new int[] {1},
                    List.of(new OutboundStream(id, WINDOW_BYTES, space.memory().openAccount(OWNER), link)));
            BatchSink sink = output.openSink(NEVER_WAITING, null);
            batches.forEach(rows -> sink.writeBatch(1, Batch.fromRows(TYPES, rows)));
            output.finishStreams(NEVER_WAITING);

            for (List<List<Object>> rows : batches) {
                assertThat(new BatchDecoder()
                                .decodeBatch(requireNonNull(input.takePage(NEVER_WAITING)))
                                .toRows(TYPES))
                        .isEqualTo(rows);
            }
            assertThat(input.takePage(NEVER_WAITING)).isNull();
            return output.getSentBytes();
        }
    }
}
