package gangway.control.query;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.ticket.Grant;
import gangway.plan.ResourceVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class AttemptTrackerTest {
    private static final int WORKER_COUNT = 400;
    private static final ResourceVector VECTOR =
            new ResourceVector(List.of(new ResourceVector.Run(0, WORKER_COUNT, 1)));

    private final AttemptTracker tracker = new AttemptTracker(
            new Grant(1, 1, 1, 1, "team", 1, 1, VECTOR, new long[WORKER_COUNT], false, 0, 0, 0),
            workerIndex -> "worker-" + workerIndex,
            _ -> {});

    @BeforeEach
    void startSplit() {
        tracker.startSplit(IntStream.range(0, WORKER_COUNT).boxed().toList(), /* isLast= */ true);
    }

    @Test
    void findsALostReportWithinSeconds() {
        reportSuccess(1, WORKER_COUNT);

        assertThat(advanceTime(Duration.ofSeconds(2))).containsExactly(0);
        tracker.onWorkerFinished(0, Integer.MAX_VALUE);
        var _ = advanceTime(Duration.ofMillis(1_200));

        assertThat(tracker.getFailure())
                .isEqualTo(new FailureCause.NodeLoss("the report of worker \"worker-0\" was lost", List.of()));
    }

    @Test
    void acceptsAReportThatFollowsTheAnswer() {
        reportSuccess(2, WORKER_COUNT);
        tracker.onWorkerFinished(1, Integer.MAX_VALUE);
        var _ = advanceTime(Duration.ofSeconds(1));

        reportSuccess(1, 2);
        var _ = advanceTime(Duration.ofSeconds(10));

        assertThat(tracker.getFailure()).isNull();
    }

    @Test
    void failsIfAnotherWorkerStillAwaitsOneThatDiedAfterItsReport() {
        reportSuccess(1, WORKER_COUNT);
        tracker.onWorkersLost(workerIndex -> workerIndex == 7, "%s was lost");
        assertThat(tracker.getFailure()).isNull();

        tracker.onAwaitedPeerDead(7);

        assertThat(tracker.getFailure()).isInstanceOf(FailureCause.NodeLoss.class);
    }

    @Test
    void asksFewWorkersEachSecond() {
        reportSuccess(40, WORKER_COUNT);

        assertThat(advanceTime(Duration.ofSeconds(20))).hasSize(80);
    }

    private void reportSuccess(int firstWorker, int endWorker) {
        IntStream.range(firstWorker, endWorker).forEach(worker -> tracker.onReport(worker, 0, true, null));
    }

    /** Returns the workers that were asked meanwhile. */
    private List<Integer> advanceTime(Duration duration) {
        List<Integer> askedWorkers = new ArrayList<>();
        for (long tick = 0; tick < SilenceDetector.countTicks(duration); tick++) {
            tracker.onTick();
            askedWorkers.addAll(tracker.pollInquiries());
        }
        return askedWorkers;
    }
}
