package gangway.control.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LinkTrackerTest implements LinkTracker.Network {
    private static final int WORKER = 7;

    private final LinkTracker tracker = new LinkTracker(this, /* isWorker= */ true);
    private final List<Integer> probedWorkers = new ArrayList<>();
    private final Set<Integer> knownWorkers = new HashSet<>();
    private final Set<Integer> sendingWorkers = new HashSet<>();
    private final List<CompletableFuture<Boolean>> probes = new ArrayList<>();
    private boolean hasLocalBacklog;
    private boolean isKernelSilent;

    @Test
    void sendsNoProbeOnALinkThatCarriesBytes() {
        runTraffic();

        assertThat(probes).isEmpty();
    }

    @Test
    void startsWithTheLongestTimeout() {
        assertThat(countTicksUntilBroken(Duration.ZERO))
                .isEqualTo(LinkTracker.SILENT_TICKS_BEFORE_PROBE + LinkTracker.MAX_TIMEOUT_TICKS);
    }

    @Test
    void shortensTheTimeoutWhileNoProbeIsLate() {
        runTraffic();

        assertThat(countTicksUntilBroken(Duration.ZERO))
                .isEqualTo(LinkTracker.SILENT_TICKS_BEFORE_PROBE + LinkTracker.MIN_TIMEOUT_TICKS);
    }

    @Test
    void waitsForTheTimeoutThatAnOldAttemptAsksFor() {
        runTraffic();

        assertThat(countTicksUntilBroken(Duration.ofSeconds(13))).isEqualTo(LinkTracker.SILENT_TICKS_BEFORE_PROBE + 65);
    }

    @Test
    void extendsTheTimeoutAfterAShortSilenceButNotAfterAnOutage() {
        runTraffic();
        recoverAfterSilence(100);
        assertThat(countTicksUntilBroken(Duration.ZERO)).isEqualTo(4);
        tracker.forgetLink(WORKER);

        recoverAfterSilence(LinkTracker.SILENT_TICKS_BEFORE_PROBE + 6);

        assertThat(countTicksUntilBroken(Duration.ZERO)).isGreaterThan(LinkTracker.SILENT_TICKS_BEFORE_PROBE + 6);
    }

    @Test
    void reportsALinkAsSlowUntilAProbeIsAnsweredInTime() {
        tracker.watchLink(WORKER);
        advanceTicks(LinkTracker.SILENT_TICKS_BEFORE_PROBE);
        sendingWorkers.add(WORKER);
        for (int round = 0; round < 3; round++) {
            advanceTicks(5);
            probes.getLast().complete(true);
            tracker.advanceTick();
            assertThat(tracker.findSlowLinks()).containsExactly(WORKER);
            assertThat(tracker.findBrokenLinks(Duration.ZERO)).isEmpty();
        }

        probes.getLast().complete(true);
        tracker.advanceTick();

        assertThat(tracker.findSlowLinks()).isEmpty();
    }

    @Test
    void repeatsARefusedProbeAtIntervals() {
        tracker.watchLink(WORKER);
        advanceTicks(LinkTracker.SILENT_TICKS_BEFORE_PROBE);
        probes.getLast().completeExceptionally(new IOException("refused"));

        advanceTicks(LinkTracker.PROBE_INTERVAL_TICKS - 1);
        assertThat(probes).hasSize(1);
        tracker.advanceTick();
        assertThat(probes).hasSize(2);
    }

    /** The workers 0 to 7 are lost, and a query waits for all others, which answer at once. */
    @Test
    void returnsToFewProbesWhileAHostStaysLost() {
        int earlierProbeCount = 0;
        for (int tick = 0; tick < 200; tick++) {
            earlierProbeCount = tick == 100 ? probes.size() : earlierProbeCount;
            IntStream.range(0, 400).forEach(tracker::watchLink);
            tracker.advanceTick();
            answerProbes(workerIndex -> workerIndex >= 8);
        }

        assertThat(probes.size() - earlierProbeCount).isEqualTo(100 * LinkTracker.MIN_PROBES_PER_TICK);
        assertThat(tracker.findBrokenLinks(Duration.ZERO)).hasSize(8);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void probesOneOfManyPeersRarelyWhileItAnswers(int answerTicks) {
        IntStream.range(0, 400).forEach(tracker::watchLink);
        IntStream.range(0, 400).forEach(tracker::forgetLink);

        for (int tick = 1; tick <= 100; tick++) {
            tracker.watchLink(WORKER);
            tracker.advanceTick();
            if (tick % answerTicks == 0) {
                answerProbes(_ -> true);
            }
        }

        assertThat(probes).hasSize(5);
    }

    private void answerProbes(IntPredicate isAnswering) {
        for (int index = 0; index < probes.size(); index++) {
            if (isAnswering.test(probedWorkers.get(index))) {
                probes.get(index).complete(true);
            }
        }
    }

    @Test
    void probesMoreLinksOnlyWhileProbesGetNoAnswer() {
        IntStream.range(0, 400).forEach(tracker::watchLink);
        advanceTicks(LinkTracker.SILENT_TICKS_BEFORE_PROBE);
        probes.forEach(probe -> probe.complete(true));

        tracker.advanceTick();
        assertThat(probes).hasSize(2 * LinkTracker.MIN_PROBES_PER_TICK);
        advanceTicks(1 + 400 / LinkTracker.MAX_PROBES_PER_TICK);
        assertThat(probes).hasSize(400);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "8, false", "99, false"})
    void shortensTheTimeoutOfASilentHostOnlyWhileAnotherHostSends(int sendingWorker, boolean isBroken) {
        sendingWorkers.add(sendingWorker);
        for (long tick = 0;
                tick < LinkTracker.SILENT_TICKS_BEFORE_PROBE + LinkTracker.SILENT_HOST_TIMEOUT_TICKS;
                tick++) {
            List.of(6, 7, 8, 0).forEach(tracker::watchLink);
            tracker.advanceTick();
        }

        assertThat(tracker.findBrokenLinks(Duration.ZERO)).isEqualTo(isBroken ? Set.of(6, 7, 8) : Set.of());
        assertThat(tracker.findBrokenLinks(Duration.ofSeconds(1))).isEmpty();
    }

    @Test
    void extendsTheTimeoutOfHostsAfterOneHasStalled() {
        for (int round = 0; round < 2; round++) {
            sendingWorkers.add(0);
            for (int tick = 0; tick < 4; tick++) {
                List.of(6, 7, 0).forEach(tracker::watchLink);
                tracker.advanceTick();
            }
            assertThat(tracker.findBrokenLinks(Duration.ZERO)).hasSize(round == 0 ? 2 : 0);
            sendingWorkers.addAll(List.of(6, 7));
            tracker.advanceTick();
            List.of(6, 7).forEach(tracker::forgetLink);
            sendingWorkers.clear();
        }
    }

    @ParameterizedTest
    @CsvSource({"20, 4", "64, 10", "400, 27", "1000, 27"})
    void toleratesALongerStallOfOneProcessInALargerCluster(int workerCount, long expectedTickCount) {
        runTraffic();
        startOtherTraffic(workerCount);

        assertThat(countTicksUntilBroken(Duration.ZERO)).isEqualTo(expectedTickCount);
    }

    @ParameterizedTest
    @CsvSource({"20, 3", "400, 4", "1000, 5"})
    void toleratesALongerStallOfAHostInALargerCluster(int workerCount, long expectedTickCount) {
        startOtherTraffic(workerCount);
        tracker.watchLink(WORKER + 1);

        assertThat(countTicksUntilBroken(Duration.ZERO)).isEqualTo(expectedTickCount);
    }

    @ParameterizedTest
    @CsvSource({"20, 4", "400, 4", "1000, 5"})
    void treatsOneLinkWithoutAcknowledgementsAsASilentHost(int workerCount, long expectedTickCount) {
        startOtherTraffic(workerCount);
        isKernelSilent = true;

        assertThat(countTicksUntilBroken(Duration.ZERO)).isEqualTo(expectedTickCount);
    }

    @Test
    void restartsTheTimeoutOfAHostAtAByteFromAnUnwatchedWorker() {
        startOtherTraffic(1000);
        List.of(6, 7, 8).forEach(tracker::watchLink);
        tracker.advanceTick();
        tracker.forgetLink(8);
        advanceTicks(3);
        sendingWorkers.add(8);
        tracker.advanceTick();
        sendingWorkers.remove(8);

        assertThat(countTicksUntilBroken(Duration.ZERO)).isEqualTo(3);
    }

    @Test
    void reportsAToleratedStallAsSlowAndSilent() {
        runTraffic();
        startOtherTraffic(1000);
        tracker.watchLink(WORKER);
        advanceTicks(LinkTracker.SILENT_TICKS_BEFORE_PROBE + LinkTracker.MIN_TIMEOUT_TICKS);

        while (tracker.findBrokenLinks(Duration.ZERO).isEmpty()) {
            assertThat(tracker.findSlowLinks()).containsExactly(WORKER);
            assertThat(tracker.findSilentLinks(Duration.ZERO)).containsExactly(WORKER);
            tracker.advanceTick();
        }
        assertThat(tracker.findSlowLinks()).isEmpty();
    }

    @Test
    void countsNoTickInWhichThisNodeIsBehind() {
        runTraffic();
        startOtherTraffic(20);
        hasLocalBacklog = true;
        List.of(6, 7, 8).forEach(tracker::watchLink);
        advanceTicks(100);
        assertThat(tracker.findBrokenLinks(Duration.ZERO)).isEmpty();

        hasLocalBacklog = false;
        tracker.advanceTick();
        assertThat(tracker.findBrokenLinks(Duration.ZERO)).containsExactlyInAnyOrder(6, 7, 8);
    }

    /** Makes the last worker of the cluster send in every tick. */
    private void startOtherTraffic(int workerCount) {
        sendingWorkers.add(workerCount - 1);
        tracker.watchLink(workerCount - 1);
    }

    @Override
    public boolean hasReceived(int workerIndex) {
        knownWorkers.add(workerIndex);
        return sendingWorkers.contains(workerIndex);
    }

    @Override
    public String findRemoteHost(int workerIndex) {
        return "host-" + workerIndex / 3;
    }

    @Override
    public Set<String> findHeardHosts() {
        return sendingWorkers.stream()
                .filter(knownWorkers::contains)
                .map(this::findRemoteHost)
                .collect(Collectors.toSet());
    }

    @Override
    public boolean hasLocalBacklog(int workerIndex) {
        return hasLocalBacklog;
    }

    @Override
    public boolean isKernelSilent(int workerIndex, Duration duration) {
        return isKernelSilent;
    }

    @Override
    public Future<?> sendProbe(int workerIndex) {
        probedWorkers.add(workerIndex);
        probes.add(new CompletableFuture<>());
        return probes.getLast();
    }

    private void recoverAfterSilence(long silentTicks) {
        tracker.watchLink(WORKER);
        advanceTicks(silentTicks);
        sendingWorkers.add(WORKER);
        for (int round = 0; round < 2; round++) {
            probes.getLast().complete(true);
            tracker.advanceTick();
        }
        sendingWorkers.clear();
    }

    private long countTicksUntilBroken(Duration minTimeout) {
        tracker.watchLink(WORKER);
        long tickCount = 0;
        while (tracker.findBrokenLinks(minTimeout).isEmpty() && tickCount < 1000) {
            tracker.advanceTick();
            tickCount++;
        }
        return tickCount;
    }

    private void advanceTicks(long tickCount) {
        for (long tick = 0; tick < tickCount; tick++) {
            tracker.advanceTick();
        }
    }

    private void runTraffic() {
        sendingWorkers.add(WORKER);
        for (int tick = 0; tick < 200; tick++) {
            tracker.watchLink(WORKER);
            tracker.advanceTick();
        }
        sendingWorkers.clear();
    }
}
