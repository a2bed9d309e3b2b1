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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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

    @Test
    void sendsTextPlainAfterItHasBecomeUnlikeTheSample() {
        Random random = new Random(1);
        List<List<List<Object>>> similarBatches = createBatches(20, _ -> true);
        List<List<List<Object>>> batches = new ArrayList<>(similarBatches);
        for (int count = 0; count < 20; count++) {
            batches.add(Stream.generate(() -> List.<Object>of(
                            Character.toString(0x4E00 + random.nextInt(20_000)).repeat(3), 1L))
                    .limit(500)
                    .toList());
        }

        assertThat(transferRows(batches, /* isPaced= */ false) - transferRows(batches, /* isPaced= */ true))
                .isEqualTo(transferRows(similarBatches, /* isPaced= */ false)
                        - transferRows(similarBatches, /* isPaced= */ true));
    }

    @Test
    void sendsEachStreamTheTablesThatOtherDriversHaveTrained() {
        List<DataType> types = Collections.nCopies(OutputSymbolTables.MAX_TABLE_COUNT + 2, DataType.TEXT);
        List<List<Object>> rows = IntStream.range(0, 1000)
                .mapToObj(rowIndex -> IntStream.range(0, types.size())
                        .<Object>mapToObj(
                                column -> Character.toString('a' + column).repeat(20) + rowIndex)
                        .toList())
                .toList();
        List<ExchangeInput> inputs = List.of(createInput(0), createInput(1));
        ExchangeOutput output = createOutput(inputs, /* isPaced= */ true);
        BatchSink firstDriver = output.openSink(NEVER_WAITING, null);

        firstDriver.writeBatch(0, Batch.fromRows(types, rows));
        firstDriver.writeBatch(0, Batch.fromRows(types, rows));
        output.openSink(NEVER_WAITING, null).writeBatch(1, Batch.fromRows(types, rows));
        output.finishStreams(NEVER_WAITING);

        assertThat(output.getStream(1).getSentBytes()).isLessThan(1000L * types.size() * 23 / 2);
        assertReceivedRows(inputs.get(0), types, List.of(rows, rows));
        assertReceivedRows(inputs.get(1), types, List.of(rows));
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
        ExchangeInput input = createInput(0);
        ExchangeOutput output = createOutput(List.of(input), isPaced);
        BatchSink sink = output.openSink(NEVER_WAITING, null);
        batches.forEach(rows -> sink.writeBatch(0, Batch.fromRows(TYPES, rows)));
        output.finishStreams(NEVER_WAITING);
        assertReceivedRows(input, TYPES, batches);
        return output.getSentBytes();
    }

    private static void assertReceivedRows(
            ExchangeInput input, List<DataType> types, List<List<List<Object>>> expectedBatches) {
        try (input) {
            for (List<List<Object>> rows : expectedBatches) {
                assertThat(new BatchDecoder()
                                .decodeBatch(requireNonNull(input.takePage(NEVER_WAITING)))
                                .toRows(types))
                        .isEqualTo(rows);
            }
            assertThat(input.takePage(NEVER_WAITING)).isNull();
        }
    }

    private static ExchangeInput createInput(int consumerIndex) {
        return new ExchangeInput(
                List.of(new InboundStream(createStreamId(consumerIndex), WINDOW_BYTES, (_, _) -> {})),
                false,
                createSpace().openAccounts(OWNER));
    }

    private static ExchangeOutput createOutput(List<ExchangeInput> inputs, boolean isPaced) {
        StreamLink link = new StreamLink() {
            @Override
            public void sendMessage(int nodeIndex, StreamMessage message) {
                inputs.get(nodeIndex)
                        .addData((StreamMessage.StreamData) message)
                        .join();
            }

            @Override
            public boolean isPaced(int nodeIndex) {
                return isPaced;
            }
        };
        return new ExchangeOutput(
                IntStream.range(0, inputs.size()).toArray(),
                IntStream.range(0, inputs.size())
                        .mapToObj(index -> new OutboundStream(
                                createStreamId(index),
                                WINDOW_BYTES,
                                createSpace().memory().openAccount(OWNER),
                                link))
                        .toList());
    }

    private static StreamId createStreamId(int consumerIndex) {
        return new StreamId(1, 0, 0, 9, consumerIndex);
    }

    private static SpoolSpace createSpace() {
        return new SpoolSpace(4L * WINDOW_BYTES, 0, Path.of(""));
    }
}
