package gangway.rpc.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.SqlException;
import gangway.control.query.SilenceDetector;
import gangway.node.quota.ResourceOwner;
import gangway.node.quota.SharedResource;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.stream.StreamMessage.EndMarker;
import gangway.rpc.stream.StreamMessage.StreamCredit;
import gangway.rpc.stream.StreamMessage.StreamData;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamTest {
    private static final StreamId ID = new StreamId(7, 0, 0, 1, 2);
    private static final int WINDOW_BYTES = 400;

    private final List<StreamData> sentData = new ArrayList<>();
    private final List<StreamMessage> replies = new ArrayList<>();
    private final SharedResource nodeMemory = new SpoolSpace(1000, 0, Path.of("")).memory();
    private final SharedResource.Account memory = nodeMemory.openAccount(new ResourceOwner("finance", _ -> {}));
    private final List<Runnable> drainListeners = new ArrayList<>();
    private final List<Runnable> scheduledSends = new ArrayList<>();
    private boolean hasBacklog;
    private boolean isPaced;
    private final StreamLink link = new StreamLink() {
        @Override
        public void sendMessage(int nodeIndex, StreamMessage message) {
            sentData.add((StreamData) message);
        }

        @Override
        public boolean watchBacklog(int nodeIndex, Runnable listener) {
            if (hasBacklog) {
                drainListeners.add(listener);
            }
            return hasBacklog;
        }

        @Override
        public boolean isPaced(int nodeIndex) {
            return isPaced;
        }

        @Override
        public void scheduleSend(int nodeIndex, long byteCount, Runnable send) {
            assertThat(Thread.holdsLock(producer)).isFalse();
            scheduledSends.add(send);
        }
    };
    private OutboundStream producer = new OutboundStream(ID, WINDOW_BYTES, memory, link);
    private final InboundStream consumer = new InboundStream(ID, WINDOW_BYTES, (_, message) -> replies.add(message));

    /** Throws instead of waiting. */
    private static final class FailingWaiter implements Waiter {
        int resumeCount;

        @Override
        public void suspend(Reason reason) {
            throw new IllegalStateException("suspended for " + reason);
        }

        @Override
        public void resume() {
            resumeCount++;
        }
    }

    private final FailingWaiter waiter = new FailingWaiter();

    @Test
    void repeatsOnlyAnEndMarkerThatWasSent() {
        producer.addPage(new byte[10], 5, waiter);
        producer.repeatEndMarker();
        assertThat(sentData).isEmpty();

        producer.finish();
        producer.repeatEndMarker();

        assertThat(sentData).hasSize(2);
        consumer.verifyData(sentData.getFirst());
        assertThat(consumer.isRepeatedEnd(sentData.getLast())).isTrue();
    }

    @Test
    void sendsShortStreamAsOneMessageWithoutCredit() {
        addPages(3, 10);
        producer.finish();
        sentData.forEach(consumer::verifyData);
        consumer.returnCredit(30);
        consumer.close();

        assertThat(sentData).extracting(StreamData::endMarker).containsExactly(new EndMarker(3, 15));
        assertThat(replies).isEmpty();
    }

    @Test
    void countsMessageThatWaitsBehindBacklog() {
        hasBacklog = true;
        addPages(1, WINDOW_BYTES);

        long queuedBytes = producer.getSentBytes();
        assertThat(nodeMemory.getReservedBytes()).isPositive().isEqualTo(queuedBytes);
        producer.close();
        assertThat(nodeMemory.getReservedBytes()).isEqualTo(queuedBytes);

        drainListeners.forEach(Runnable::run);
        assertThat(nodeMemory.getReservedBytes()).isZero();
    }

    @Test
    void suspendsFirstMessageBehindBacklogWithoutMemory() {
        assertThat(memory.tryReserve(980)).isTrue();
        hasBacklog = true;
        assertThatThrownBy(() -> addPages(1, 100)).hasMessage("suspended for LINK");

        hasBacklog = false;
        drainListeners.forEach(Runnable::run);
        addPages(1, 100);
        assertThat(waiter.resumeCount).isEqualTo(1);
        assertThat(sentData).hasSize(1);
    }

    @Test
    void suspendsProducerUntilConsumerReturnsCredit() {
        addPages(4, 100);
        assertThatThrownBy(() -> addPages(1, 100)).hasMessage("suspended for CREDIT");

        consumer.returnCredit(100);
        consumer.returnCredit(100);
        assertThat(replies).containsExactly(new StreamCredit(ID, 200));
        producer.addCredit(200);
        addPages(2, 100);

        assertThat(waiter.resumeCount).isEqualTo(1);
        assertThat(sentData).hasSize(6);
    }

    @Test
    void suspendsProducerWithCreditWhileLinkHasBacklog() {
        hasBacklog = true;
        addPages(1, 100);
        assertThatThrownBy(() -> addPages(1, 100)).hasMessage("suspended for LINK");

        hasBacklog = false;
        addPages(1, 100);
        assertThat(sentData).hasSize(2);
    }

    @Test
    void buffersPagesOnlyWithinMemoryQuota() {
        assertThat(memory.tryReserve(980)).isTrue();
        addPages(2, 10);
        assertThat(sentData).isEmpty();

        addPages(2, 10);
        assertThat(sentData).hasSize(1);
        assertThat(nodeMemory.getReservedBytes()).isEqualTo(990);

        producer.close();
        assertThat(nodeMemory.getReservedBytes()).isEqualTo(980);
    }

    @Test
    void countsScheduledMessageAndAcceptsNoPageUntilItsTurn() {
        isPaced = true;
        addPages(1, 100);
        assertThatThrownBy(() -> addPages(1, 100)).hasMessage("suspended for LINK");
        assertThat(sentData).isEmpty();
        assertThat(nodeMemory.getReservedBytes()).isEqualTo(100);

        scheduledSends.removeFirst().run();

        assertThat(sentData).hasSize(1);
        assertThat(waiter.resumeCount).isEqualTo(1);
        assertThat(nodeMemory.getReservedBytes()).isZero();
    }

    @Test
    void suspendsProducerWhoseScheduledPageExceedsQuota() {
        isPaced = true;
        assertThat(memory.tryReserve(1000)).isTrue();

        assertThatThrownBy(() -> addPages(1, 10)).hasMessage("suspended for LINK");
        assertThat(scheduledSends).hasSize(1);
    }

    /** An open stream keeps its consumer supplied with keep-alives, and its link watched. */
    @Test
    void staysOpenUntilEndMarkerHasItsTurn() {
        isPaced = true;
        addPages(1, 100);
        producer.finish();
        producer.finish();
        assertThat(producer.isOpen()).isTrue();
        assertThatThrownBy(() -> producer.awaitScheduledMessage(waiter)).hasMessage("suspended for LINK");

        scheduledSends.forEach(Runnable::run);
        producer.awaitScheduledMessage(waiter);

        assertThat(producer.isOpen()).isFalse();
        assertThat(sentData).extracting(StreamData::endMarker).containsExactly(new EndMarker(1, 5));
    }

    @Test
    void schedulesAResultExceptItsLastMessage() {
        isPaced = true;
        producer = new OutboundStream(new StreamId(1, 0, 0, 0, StreamId.COORDINATOR), WINDOW_BYTES, memory, link);
        addPages(1, 100);
        scheduledSends.removeFirst().run();

        producer.finish();

        assertThat(scheduledSends).isEmpty();
        assertThat(sentData).extracting(StreamData::endMarker).containsExactly(null, new EndMarker(1, 5));
    }

    @Test
    void discardsScheduledMessageWhenClosed() {
        isPaced = true;
        addPages(1, 100);

        producer.close();
        producer.awaitScheduledMessage(waiter);
        scheduledSends.forEach(Runnable::run);

        assertThat(sentData).isEmpty();
        assertThat(nodeMemory.getReservedBytes()).isZero();
    }

    @Test
    void refusesGapAndDuplicate() {
        addPages(3, 100);
        consumer.verifyData(sentData.get(0));

        assertThatThrownBy(() -> consumer.verifyData(sentData.get(2)))
                .hasMessageContaining("expected page 1, got page 2");
        assertThatThrownBy(() -> consumer.verifyData(sentData.get(0)))
                .hasMessageContaining("expected page 1, got page 0");
    }

    @Test
    void refusesEndMarkerWithOtherRowCount() {
        StreamData data = new StreamData(ID, 0, List.of(new byte[1]), 5, new EndMarker(1, 6));

        assertThatThrownBy(() -> consumer.verifyData(data))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining("5 rows");
        assertThat(consumer.isOpen()).isTrue();
    }

    @Test
    void sendsNothingAfterConsumerCloses() {
        addPages(1, 10);
        producer.close();
        addPages(10, 100);
        producer.finish();

        assertThat(sentData).isEmpty();
    }

    @Test
    void extendsSilenceTimeoutWithNodeCount() {
        SilenceDetector detector = new SilenceDetector(400);
        for (int tick = 0; tick < SilenceDetector.countTicks(Duration.ofSeconds(60)); tick++) {
            detector.advanceTick();
        }
        assertThat(detector.findSilentNodes(List.of(1))).isEmpty();

        detector.advanceTick();

        assertThat(detector.findSilentNodes(List.of(1))).containsExactly(1);
    }

    @Test
    void detectsOnlyNodesWithoutRecentKeepAlive() {
        SilenceDetector detector = new SilenceDetector(2);
        for (long tick = 0; tick <= SilenceDetector.TIMEOUT.dividedBy(SilenceDetector.TICK_INTERVAL); tick++) {
            assertThat(detector.findSilentNodes(List.of(1, 2))).isEmpty();
            detector.recordKeepAlive(1);
            detector.advanceTick();
        }

        assertThat(detector.findSilentNodes(List.of(1, 2))).containsExactly(2);
    }

    private void addPages(int pageCount, int pageBytes) {
        for (int index = 0; index < pageCount; index++) {
            producer.addPage(new byte[pageBytes], 5, waiter);
        }
    }
}
