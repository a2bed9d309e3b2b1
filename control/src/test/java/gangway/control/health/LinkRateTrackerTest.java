package gangway.control.health;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.health.LinkRateTracker.Acknowledgements;
import gangway.control.health.LinkRateTracker.State;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a link that is saturated at the usual rate, and then changes one observation of a slow link. */
final class LinkRateTrackerTest {
    private static final long USUAL_RATE = 100_000_000;

    private final LinkRateTracker tracker = new LinkRateTracker();
    private Acknowledgements acknowledgements = new Acknowledgements(0, 3, Set.of("a", "b", "c"));
    private Duration backlog = Duration.ofSeconds(2);
    private long tickMillis = 200;
    private long sendRate = USUAL_RATE;
    private long receiveRate = USUAL_RATE;
    private long usualRate = USUAL_RATE;
    private long cpuPercent = 20;
    private long clockMillis;
    private long cpuMillis;
    private long sentBytes;
    private long receivedBytes;

    @BeforeEach
    void lowerRate() {
        assertThat(runTicks(5)).isEqualTo(State.NORMAL);
        sendRate = USUAL_RATE / 5;
        receiveRate = USUAL_RATE / 5;
    }

    @Test
    void findsSlowLinkAfterTwoTicks() {
        assertThat(runTicks(1)).isEqualTo(State.NORMAL);
        assertThat(runTicks(1)).isEqualTo(State.SLOW_LINK);
    }

    @Test
    void acceptsHostThatReceivesAtFullRate() {
        receiveRate = USUAL_RATE;
        assertThat(runTicks(5)).isEqualTo(State.NORMAL);
    }

    @Test
    void acceptsCongestionOfAllHosts() {
        usualRate = USUAL_RATE / 5;
        assertThat(runTicks(5)).isEqualTo(State.NORMAL);
    }

    @Test
    void doesNotReportShortBacklog() {
        backlog = LinkRateTracker.MIN_BACKLOG.dividedBy(2);
        assertThat(runTicks(5)).isEqualTo(State.LOW_RATE);
    }

    @Test
    void acceptsWorkerThatComputes() {
        cpuPercent = 80;
        assertThat(runTicks(5)).isEqualTo(State.NORMAL);
    }

    @Test
    void ignoresPauseOfItsProcess() {
        tickMillis = 900;
        assertThat(runTicks(2)).isEqualTo(State.NORMAL);
    }

    @Test
    void doesNotReportPeerOfSlowHosts() {
        acknowledgements = new Acknowledgements(0, 8, Set.of("a", "b"));
        assertThat(runTicks(5)).isEqualTo(State.LOW_RATE);
        acknowledgements = new Acknowledgements(3, 3, Set.of("a", "b", "c"));
        assertThat(runTicks(5)).isEqualTo(State.NORMAL);
    }

    @Test
    void keepsPeakRateForFiveSeconds() {
        runTicks(20);
        assertThat(tracker.getPeakBytesPerSecond()).isEqualTo(USUAL_RATE);
        runTicks(10);
        assertThat(tracker.getPeakBytesPerSecond()).isEqualTo(USUAL_RATE / 5);
    }

    private State runTicks(int tickCount) {
        State state = State.NORMAL;
        for (int tick = 0; tick < tickCount; tick++) {
            clockMillis += tickMillis;
            cpuMillis += cpuPercent * tickMillis / 100;
            sentBytes += sendRate * tickMillis / 1000;
            receivedBytes += receiveRate * tickMillis / 1000;
            state = tracker.addSample(
                    new LinkRateTracker.Sample(
                            clockMillis * 1_000_000,
                            cpuMillis * 1_000_000,
                            sentBytes,
                            receivedBytes,
                            backlog.toNanos(),
                            acknowledgements),
                    usualRate);
        }
        return state;
    }
}
