package gangway.simulator.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DesignComparisonTest {
    private static final long DURATION_MILLIS = 40_000;

    @Test
    void avoidsDeadlockOfServerByServerReservation() {
        Trace trace = Trace.createTwoFullWidth();

        assertThat(runTrace(trace, Design.SERVER_BY_SERVER).admittedCount()).isZero();
        assertThat(runTrace(trace, Design.GANGWAY_FIFO).admittedCount()).isGreaterThan(15);
    }

    @Test
    void avoidsOverbookingOfStaleViews() {
        Trace trace = Trace.createMixed();

        assertThat(runTrace(trace, Design.STALE_VIEWS).peakTeamThreads()).isGreaterThan(trace.threadLimit());
        assertThat(runTrace(trace, Design.GANGWAY_FIFO).peakTeamThreads()).isEqualTo(trace.threadLimit());
    }

    @ParameterizedTest(name = "isOwnTeam={0}")
    @ValueSource(booleans = {true, false})
    void admitsFullWidthQueryThatFirstComeRetryStarves(boolean isOwnTeam) {
        Trace trace = isOwnTeam ? Trace.createOwnTeamFlood() : Trace.createOtherTeamsFlood();

        assertThat(runTrace(trace, Design.FIRST_COME_RETRY).fullWidthCount()).isZero();
        assertThat(runTrace(trace, Design.GANGWAY_FIFO).fullWidthCount()).isPositive();
        assertThat(runTrace(trace, Design.GANGWAY_BACKFILL).fullWidthCount()).isPositive();
        assertThat(runTrace(trace, Design.GANGWAY_FAIR).fullWidthCount()).isPositive();
    }

    @ParameterizedTest(name = "design={0}")
    @EnumSource(names = {"GANGWAY_FIFO", "GANGWAY_BACKFILL", "GANGWAY_FAIR"})
    void keepsFullWidthWaitWhenAFloodLastsTwiceAsLong(Design design) {
        Trace trace = Trace.createOtherTeamsFlood();
        long waitMillis =
                TraceRunner.runTrace(trace, design, 1, DURATION_MILLIS).maxFullWidthWaitMillis();

        // The maximum of more samples is slightly greater. The wait of a starved query would double.
        assertThat(TraceRunner.runTrace(trace, design, 1, 2 * DURATION_MILLIS).maxFullWidthWaitMillis())
                .isLessThan(waitMillis * 3 / 2);
    }

    @Test
    void keepsWaitBoundOnRandomTraces() {
        LongStream.range(0, 300).forEach(new WaitBoundCheck());
    }

    @Test
    void keepsFairOrderAndItsWaitBoundOnRandomTraces() {
        LongStream.range(0, 300).forEach(new FairOrderCheck());
    }

    private static TraceRunner.Result runTrace(Trace trace, Design design) {
        return TraceRunner.runTrace(trace, design, 1, DURATION_MILLIS);
    }
}
