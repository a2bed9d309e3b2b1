package gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.worker.task.WorkerActivity.State;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WorkerActivityTest {
    private long clockMillis;
    private final WorkerActivity activity = new WorkerActivity(() -> TimeUnit.MILLISECONDS.toNanos(clockMillis));

    @Test
    void countsWorkerAsWaitingOnlyWhileNoDriverIsRunnable() {
        clockMillis += 1;
        activity.recordTransition(null, State.RUNNABLE);
        activity.recordTransition(null, State.RUNNABLE);
        clockMillis += 10;
        activity.recordTransition(State.RUNNABLE, State.INPUT);
        clockMillis += 100;
        activity.recordTransition(State.RUNNABLE, State.LINK);
        clockMillis += 1000;
        activity.recordTransition(State.LINK, null);
        clockMillis += 10_000;

        assertThat(activity.getWorkerMillis(State.NO_TASK)).isEqualTo(1);
        assertThat(activity.getWorkerMillis(State.RUNNABLE)).isEqualTo(110);
        assertThat(activity.getWorkerMillis(State.LINK)).isEqualTo(1000);
        assertThat(activity.getWorkerMillis(State.INPUT)).isEqualTo(10_000);
        assertThat(activity.getDriverMillis(State.RUNNABLE)).isEqualTo(120);
        assertThat(activity.getDriverMillis(State.INPUT)).isEqualTo(11_100);
    }
}
