package gangway.simulator.policy;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.admission.AdmissionScheduler;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Checks the bounds of P5 on random small traces that keep the workers full. */
public final class WaitBoundCheck implements LongConsumer {
    private static final long MAX_RUN_TIME_MILLIS = 1_000;
    private static final long TRACE_DURATION_MILLIS = 60_000;

    @Override
    public void accept(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int workerCount = random.nextInt(1, 13);
        int threadLimit = random.nextInt(1, 9);
        int teamCount = random.nextInt(1, 13);
        List<Trace.Client> clients = Stream.generate(() -> new Trace.Client(
                        random.nextInt(teamCount),
                        random.nextInt(4) == 0 ? random.nextInt(1, workerCount + 1) : 1,
                        random.nextInt(1, threadLimit + 1),
                        random.nextLong(1, MAX_RUN_TIME_MILLIS + 1),
                        0,
                        random.nextBoolean()))
                .limit(random.nextInt(2, 100))
                .toList();
        int threadCapacity = Math.ceilDiv(4 * threadLimit, 3) + random.nextInt(8);
        Trace trace = new Trace("random", workerCount, threadCapacity, teamCount, threadLimit, clients);
        Design design = random.nextBoolean() ? Design.GANGWAY_FIFO : Design.GANGWAY_BACKFILL;

        TraceRunner.Result result = TraceRunner.runTrace(trace, design, seed, TRACE_DURATION_MILLIS);

        long boundMillis = Math.max(MAX_RUN_TIME_MILLIS, AdmissionScheduler.AGING_THRESHOLD_MILLIS)
                + teamCount * (MAX_RUN_TIME_MILLIS + AdmissionScheduler.AGING_INTERVAL_MILLIS);
        assertThat(result.maxHeadWaitMillis())
                .withFailMessage(
                        "P5: a head waited %s ms, but the bound is %s ms", result.maxHeadWaitMillis(), boundMillis)
                .isLessThanOrEqualTo(boundMillis);

        int floorThreads = Math.min(threadCapacity / 4, teamCount);
        if (floorThreads > 0) {
            long floorBoundMillis =
                    MAX_RUN_TIME_MILLIS * (teamCount == floorThreads ? 1 : 1 + Math.ceilDiv(teamCount, floorThreads));
            assertThat(result.maxShortHeadWaitMillis())
                    .withFailMessage(
                            "P5: a short head waited %s ms, but the bound is %s ms",
                            result.maxShortHeadWaitMillis(), floorBoundMillis)
                    .isLessThanOrEqualTo(floorBoundMillis);
        }
    }
}
