package gangway.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import gangway.control.ticket.WorkerGrant;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SendWindowTest implements SendWindow.Environment {
    private static final int MESSAGE_BYTES = 32 << 10;
    private static final int MESSAGES_PER_WINDOW = (int) (WindowSize.INITIAL_BYTES / MESSAGE_BYTES);
    private static final NodeAddress PEER = new NodeAddress("peer", 1);
    private static final NodeAddress SILENT_PEER = new NodeAddress("silent", 1);

    private final SendWindow window = new SendWindow(this, 1);
    private final Queue<CompletableFuture<?>> acknowledgements = new ArrayDeque<>();
    private final Queue<CompletableFuture<?>> silentAcknowledgements = new ArrayDeque<>();
    private final List<Runnable> timeouts = new ArrayList<>();
    private final List<String> sentLabels = new ArrayList<>();
    private long nowNanos;
    private boolean hasRecentLoss = true;

    @Override
    public CompletableFuture<?> requestAcknowledgement(NodeAddress peer) {
        CompletableFuture<?> future = new CompletableFuture<>();
        (peer.equals(SILENT_PEER) ? silentAcknowledgements : acknowledgements).add(future);
        return future;
    }

    @Override
    public Future<?> scheduleOnce(Duration delay, Runnable task) {
        FutureTask<?> timeout = new FutureTask<>(task, null);
        timeouts.add(timeout);
        return timeout;
    }

    @Override
    public long readClockNanos() {
        return nowNanos;
    }

    @Override
    public boolean hasRecentLoss() {
        return hasRecentLoss;
    }

    @Test
    void growsDespiteLateAcknowledgementsWithoutPacketLoss() {
        hasRecentLoss = false;
        scheduleMessages(openFlow("finance", 1, 1), PEER, 10_000, "page");
        acknowledgeMessages(1);
        for (int count = 0; count < 200; count++) {
            nowNanos += WindowSize.TARGET_DELAY.toNanos();
            acknowledgeMessages(1);
        }
        sentLabels.clear();

        acknowledgeMessages(8);

        assertThat(sentLabels).hasSizeGreaterThan(10 * MESSAGES_PER_WINDOW);
    }

    @Test
    void sendsOnlyAsEarlierMessagesArrive() {
        scheduleMessages(openFlow("finance", 1, 1), PEER, 100, "page");
        assertThat(sentLabels).hasSize(MESSAGES_PER_WINDOW);

        acknowledgeMessages(100);
        assertThat(sentLabels).hasSize(100);
    }

    @Test
    void sendsEndMarkerThroughFullWindow() {
        SendWindow.Flow flow = openFlow("finance", 1, 1);
        scheduleMessages(flow, PEER, 100, "page");
        flow.scheduleSend(PEER, 0, () -> sentLabels.add("end"));

        assertThat(sentLabels).endsWith("end");
    }

    @Test
    void acknowledgesSampleOfSmallMessagesButCountsAll() {
        SendWindow.Flow flow = openFlow("finance", 1, 1);
        for (int count = 0; count < 1000; count++) {
            flow.scheduleSend(PEER, MESSAGE_BYTES / 16, () -> sentLabels.add("page"));
        }

        assertThat(sentLabels).hasSize(16 * MESSAGES_PER_WINDOW);
        assertThat(acknowledgements).hasSize(8);
    }

    @Test
    void servesOtherPeersWhileOneIsSilent() {
        SendWindow.Flow flow = openFlow("finance", 1, 1);
        scheduleMessages(flow, SILENT_PEER, 100, "silent");
        scheduleMessages(flow, PEER, 100, "page");

        List.copyOf(timeouts).forEach(Runnable::run);
        acknowledgeMessages(100);
        assertThat(countLabel("page")).isEqualTo(100);
        assertThat(countLabel("silent")).isEqualTo(MESSAGES_PER_WINDOW);

        while (!silentAcknowledgements.isEmpty()) {
            silentAcknowledgements.remove().complete(null);
        }
        assertThat(countLabel("silent")).isEqualTo(100);
    }

    @Test
    void sendsOneMessageAtATimeToCongestedHostAndUsesRestOfWindowForOthers() {
        SendWindow.Flow flow = openFlow("finance", 1, 1);
        for (Duration delay : List.of(Duration.ZERO, WindowSize.TARGET_DELAY.multipliedBy(2))) {
            scheduleMessages(flow, SILENT_PEER, 1, "earlier");
            nowNanos += delay.toNanos();
            silentAcknowledgements.remove().complete(null);
        }

        scheduleMessages(flow, SILENT_PEER, 100, "congested");
        scheduleMessages(flow, PEER, 100, "page");
        assertThat(countLabel("congested")).isEqualTo(1);
        assertThat(countLabel("page")).isEqualTo(MESSAGES_PER_WINDOW - 1);

        acknowledgeMessages(100);
        silentAcknowledgements.remove().complete(null);
        assertThat(countLabel("congested")).isGreaterThan(MESSAGES_PER_WINDOW);
    }

    @Test
    void freesBytesOfLostConnection() {
        scheduleMessages(openFlow("finance", 1, 1), PEER, 100, "page");

        while (!acknowledgements.isEmpty()) {
            acknowledgements.remove().completeExceptionally(new IOException("lost"));
        }

        assertThat(sentLabels).hasSize(100);
    }

    @Test
    void discardsMessagesOfCancelledQuery() {
        SendWindow.Flow cancelled = openFlow("finance", 1, 1);
        scheduleMessages(cancelled, PEER, 100, "cancelled");
        scheduleMessages(openFlow("finance", 1, 2), PEER, 100, "page");

        cancelled.close();
        scheduleMessages(cancelled, PEER, 1, "cancelled");
        acknowledgeMessages(300);

        assertThat(countLabel("cancelled")).isEqualTo(MESSAGES_PER_WINDOW);
        assertThat(countLabel("page")).isEqualTo(100);
    }

    @Test
    void dividesBytesByTeamWeightWhateverTheQueryCount() {
        for (int ticketId = 0; ticketId < 20; ticketId++) {
            scheduleMessages(openFlow("flood", 1, ticketId), PEER, 1000, "flood");
        }
        acknowledgeMessages(200);
        scheduleMessages(openFlow("finance", 3, 20), PEER, 10_000, "finance");
        sentLabels.clear();

        acknowledgeMessages(400);

        assertThat((double) countLabel("finance") / countLabel("flood")).isBetween(2.9, 3.1);
    }

    @Test
    void prefersOldestTicketOfTeamButStarvesNoOther() {
        for (int ticketId = 0; ticketId < 10; ticketId++) {
            scheduleMessages(openFlow("finance", 1, ticketId), PEER, 1000, "ticket " + ticketId);
        }
        acknowledgeMessages(200);
        assertThat(countLabel("ticket 0")).isGreaterThan(sentLabels.size() * 3 / 4);
        assertThat(countLabel("ticket 9")).isGreaterThan(1);

        for (int ticketId = 10; ticketId < 13; ticketId++) {
            scheduleMessages(openFlow("finance", 1, ticketId), PEER, 1, "short");
        }
        sentLabels.clear();
        acknowledgeMessages(6);
        assertThat(Collections.frequency(sentLabels.subList(0, 6), "short")).isEqualTo(3);
    }

    @Test
    void prefersLowerRankToOlderTicket() {
        for (int rank = 4; rank > 0; rank--) {
            WorkerGrant grant = new WorkerGrant(5 - rank, 5 - rank, 0, "finance", 1, 1, 0, 1, 0, false, 0, 0, rank);
            scheduleMessages(window.openFlow(grant, false), PEER, 1000, "rank " + rank);
        }

        acknowledgeMessages(200);

        assertThat(countLabel("rank 1")).isGreaterThan(sentLabels.size() * 3 / 4);
    }

    @Test
    void sendsRepeatedAttemptsAndOlderTicketsFirst() {
        scheduleMessages(openFlow("audit", 1, 5), PEER, 10_000, "first attempt");
        scheduleMessages(window.openFlow(createGrant("sales", 1, 4), true), PEER, 70, "ticket 4");
        scheduleMessages(openFlow("finance", 1, 3), PEER, 70, "ticket 3");
        scheduleMessages(window.openFlow(createGrant("finance", 1, 2), true), PEER, 70, "ticket 2");
        sentLabels.clear();

        acknowledgeMessages(300);

        assertThat(Lists.transform(List.of("ticket 2", "ticket 3", "ticket 4"), sentLabels::lastIndexOf))
                .isSorted()
                .allMatch(index -> index < 240);
        assertThat(sentLabels.subList(0, 4 * SendQueue.TURNS_PER_FAIR_TURN)).contains("first attempt");
    }

    @Test
    void returnsToSharesAfterLimitOfRepeatedBytes() {
        scheduleMessages(openFlow("audit", 1, 3), PEER, 10_000, "audit");
        scheduleMessages(window.openFlow(createGrant("finance", 1, 2), true), PEER, 10_000, "finance");
        sentLabels.clear();

        acknowledgeMessages(400);

        long expectedCount = SendQueue.MAX_PRECEDING_BYTES / MESSAGE_BYTES;
        assertThat((long) countLabel("finance") - countLabel("audit"))
                .isBetween(expectedCount - MESSAGES_PER_WINDOW, expectedCount + MESSAGES_PER_WINDOW);
    }

    @Test
    void estimatesBacklogFromRateOfAcknowledgements() {
        SendWindow.Flow flow = openFlow("finance", 1, 1);
        scheduleMessages(flow, PEER, 1_400, "page");
        for (int count = 0; count < 400; count++) {
            nowNanos += Duration.ofMillis(10).toNanos();
            acknowledgeMessages(1);
        }

        Duration expected = Duration.ofNanos(nowNanos / sentLabels.size() * (1_400 - sentLabels.size()));
        assertThat(Duration.ofNanos(window.estimateBacklogNanos())).isCloseTo(expected, expected.dividedBy(4));
        flow.close();
        assertThat(window.estimateBacklogNanos()).isZero();
    }

    /** The link carries one message at a time, and the acknowledgement takes {@code roundTripMillis} more. */
    @ParameterizedTest
    @ValueSource(ints = {0, 80})
    void adaptsToRateOfLink(int roundTripMillis) {
        WindowSize size = new WindowSize(8);
        for (long bytesPerMilli : new long[] {100_000, 5_000, 50_000}) {
            for (int count = 0; count < 400; count++) {
                // Now and then the link is idle, which shows the round trip.
                long delayMillis = count % 20 == 0
                        ? roundTripMillis
                        : Math.max(roundTripMillis, size.getByteCount() / bytesPerMilli);
                size.recordDelay(PEER, Duration.ofMillis(delayMillis).toNanos(), true, true);
            }
            long expectedBytes = bytesPerMilli * (roundTripMillis + WindowSize.TARGET_DELAY.toMillis());
            assertThat(size.getByteCount()).isBetween(expectedBytes * 4 / 5, expectedBytes * 6 / 5);
        }
    }

    @Test
    void doesNotGrowWhileIdle() {
        SendWindow.Flow flow = openFlow("finance", 1, 1);
        for (int count = 0; count < 1000; count++) {
            scheduleMessages(flow, PEER, 1, "single");
            acknowledgeMessages(1);
        }

        scheduleMessages(flow, PEER, 100, "burst");

        assertThat(countLabel("burst")).isEqualTo(MESSAGES_PER_WINDOW);
    }

    private SendWindow.Flow openFlow(String team, double weight, long ticketId) {
        return window.openFlow(createGrant(team, weight, ticketId), false);
    }

    private static WorkerGrant createGrant(String team, double weight, long ticketId) {
        return new WorkerGrant(ticketId, ticketId, 0, team, 1, weight, 0, 1, 0, false, 0, 0, 0);
    }

    private void scheduleMessages(SendWindow.Flow flow, NodeAddress peer, int messageCount, String label) {
        for (int count = 0; count < messageCount; count++) {
            flow.scheduleSend(peer, MESSAGE_BYTES, () -> sentLabels.add(label));
        }
    }

    private void acknowledgeMessages(int maxCount) {
        for (int count = 0; count < maxCount && !acknowledgements.isEmpty(); count++) {
            nowNanos += 1_000;
            acknowledgements.remove().complete(null);
        }
    }

    private int countLabel(String label) {
        return Collections.frequency(sentLabels, label);
    }
}
