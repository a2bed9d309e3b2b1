package gangway.coordinator.monitoring;

import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.TeamUsage;
import gangway.coordinator.cluster.ControlPlane;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last hour of every team's queue, as sampled by this coordinator. Thread-safe. */
public final class QueueHistory {
    public static final Duration RETENTION = Duration.ofHours(1);

    private static final Logger LOG = LoggerFactory.getLogger(QueueHistory.class);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_POINT_COUNT = 300;

    /**
     * The activity in an interval. The first three components are the greatest sampled values. The others are differences
     * of counters, so they include the tickets that came and went between samples.
     */
    public record Activity(
            long queuedCount,
            long runningCount,
            long longestWaitMillis,
            long admittedCount,
            long waitMillis,
            long finishedCount) {
        static final Activity IDLE = new Activity(0, 0, 0, 0, 0, 0);

        /** Combines teams with {@code Long::sum}, or intervals with {@code Math::max}. */
        private Activity combine(Activity other, LongBinaryOperator combineCounts) {
            return new Activity(
                    combineCounts.applyAsLong(queuedCount, other.queuedCount),
                    combineCounts.applyAsLong(runningCount, other.runningCount),
                    Math.max(longestWaitMillis, other.longestWaitMillis),
                    admittedCount + other.admittedCount,
                    waitMillis + other.waitMillis,
                    finishedCount + other.finishedCount);
        }
    }

    /** One point of a chart. */
    public record Point(long startMillis, long endMillis, Activity activity) {}

    /** {@code activityByTeam} omits idle teams. */
    private record Sample(long startMillis, long endMillis, Activity total, Map<String, Activity> activityByTeam) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private Map<String, TeamUsage> previousUsage = Map.of();
    private long previousMillis;

    /** Samples until the thread is interrupted. Without a manager leader it waits, with one read outstanding. */
    public void runSampler(ControlPlane controlPlane) {
        try {
            while (true) {
                try {
                    List<ReadResult.TeamActivity> teams = controlPlane
                            .readState(new ReadRequest.ListTeamActivities(), ReadResult.TeamActivities.class)
                            .get()
                            .teams();
                    addSample(System.currentTimeMillis(), teams);
                } catch (ExecutionException exception) {
                    LOG.warn("Could not sample the teams' queues: {}", exception.getMessage());
                }
                Thread.sleep(SAMPLE_INTERVAL);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the {@code period} before the latest sample, for {@code team} or, if it is null, for all teams. */
    public synchronized List<Point> listPoints(@Nullable String team, Duration period) {
        long bucketMillis = Math.max(1, period.toMillis() / MAX_POINT_COUNT);
        Map<Long, Point> pointsByBucket = new TreeMap<>();
        for (Sample sample : samples) {
            if (sample.endMillis() >= previousMillis - period.toMillis()) {
                Activity activity =
                        team == null ? sample.total() : sample.activityByTeam().getOrDefault(team, Activity.IDLE);
                pointsByBucket.merge(
                        sample.endMillis() / bucketMillis,
                        new Point(sample.startMillis(), sample.endMillis(), activity),
                        (earlier, later) -> new Point(
                                earlier.startMillis(),
                                later.endMillis(),
                                earlier.activity().combine(later.activity(), Math::max)));
            }
        }
        return List.copyOf(pointsByBucket.values());
    }

    synchronized void addSample(long nowMillis, List<ReadResult.TeamActivity> teams) {
        Map<String, TeamUsage> usageByTeam = new HashMap<>();
        Map<String, Activity> activityByTeam = new HashMap<>();
        Activity total = Activity.IDLE;
        for (ReadResult.TeamActivity team : teams) {
            usageByTeam.put(team.getName(), team.usage());
            Activity activity = computeActivity(team);
            if (!activity.equals(Activity.IDLE)) {
                activityByTeam.put(team.getName().intern(), activity);
                total = total.combine(activity, Long::sum);
            }
        }
        // The first read is only the base of the counters' differences.
        if (previousMillis != 0) {
            samples.add(new Sample(previousMillis, nowMillis, total, Map.copyOf(activityByTeam)));
            if (samples.size() > RETENTION.dividedBy(SAMPLE_INTERVAL)) {
                samples.remove();
            }
        }
        previousUsage = usageByTeam;
        previousMillis = nowMillis;
    }

    private Activity computeActivity(ReadResult.TeamActivity team) {
        TeamUsage usage = team.usage();
        TeamUsage previous = previousUsage.getOrDefault(team.getName(), TeamUsage.ZERO);
        // The counters decrease if the team was dropped and created again.
        return new Activity(
                team.status().queuedCount(),
                team.status().runningCount(),
                team.longestWaitMillis(),
                Math.max(0, usage.countAdmitted() - previous.countAdmitted()),
                Math.max(0, usage.waitMillis() - previous.waitMillis()),
                Math.max(0, usage.countFinished() - previous.countFinished()));
    }
}
