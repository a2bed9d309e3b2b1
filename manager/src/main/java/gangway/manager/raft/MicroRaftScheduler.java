package gangway.manager.raft;

import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's executor and clock, without a thread. MicroRaft's heartbeat settings are whole seconds, so its time runs
 * {@link #TIME_SCALE} times as fast as real time.
 */
final class MicroRaftScheduler implements RaftNodeExecutor {
    private static final long HEARTBEAT_INTERVAL_MILLIS = 100;
    private static final long HEARTBEAT_TIMEOUT_MILLIS = 800;
    private static final long ELECTION_TIMEOUT_MILLIS = 200;
    private static final int MAX_BACKOFF_EXPONENT = 5;
    private static final int TIME_SCALE = 10;

    /** A longer gap is a pause of this process or of its disk, which must not count as silence of the others. */
    private static final long MAX_STEP_MILLIS = 200;

    private record Timer(long dueMillis, Runnable task) {}

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueMillis));
    private final Random random;
    private long lastRealMillis;
    private long timeMillis;

    /** Added to the clock but not to the timers. A new node has had no heartbeat for a whole timeout. */
    private long skippedMillis = HEARTBEAT_TIMEOUT_MILLIS;

    private int backoffExponent;

    /** Lengthens the heartbeat timeout until the real time {@link #extensionEndMillis}. */
    private long extensionMillis;

    private long extensionEndMillis = Long.MIN_VALUE;

    MicroRaftScheduler(Random random, long nowMillis) {
        this.random = random;
        lastRealMillis = nowMillis;
    }

    static RaftConfig.RaftConfigBuilder configureTimeouts() {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(HEARTBEAT_INTERVAL_MILLIS * TIME_SCALE / 1000)
                .setLeaderHeartbeatTimeoutSecs(HEARTBEAT_TIMEOUT_MILLIS * TIME_SCALE / 1000)
                .setLeaderElectionTimeoutMillis(ELECTION_TIMEOUT_MILLIS * TIME_SCALE);
    }

    Clock getClock() {
        InstantSource source = () -> Instant.ofEpochMilli((timeMillis + skippedMillis) * TIME_SCALE);
        return source.withZone(ZoneOffset.UTC);
    }

    /** Advances the clock, and makes the timers that are due runnable. */
    void advanceTime(long nowMillis) {
        if (nowMillis >= extensionEndMillis) {
            extensionMillis = 0;
        }
        long stepMillis = Math.min(nowMillis - lastRealMillis, MAX_STEP_MILLIS);
        timeMillis += stepMillis;
        // MicroRaft measures silence on the clock, which an extension slows, but sends heartbeats from a timer.
        skippedMillis -= stepMillis * extensionMillis / (extensionMillis + HEARTBEAT_TIMEOUT_MILLIS);
        lastRealMillis = nowMillis;
        while (!timers.isEmpty() && timers.element().dueMillis() <= timeMillis) {
            tasks.add(timers.remove().task());
        }
    }

    /** Advances the clock but no timer, so that a silent leader no longer makes the node refuse pre-votes. */
    void advanceClock(long nowMillis) {
        skippedMillis += Math.min(nowMillis - lastRealMillis, MAX_STEP_MILLIS);
        lastRealMillis = nowMillis;
    }

    void extendHeartbeatTimeout(long durationMillis, long nowMillis) {
        if (nowMillis + durationMillis >= extensionEndMillis) {
            extensionMillis = durationMillis;
            extensionEndMillis = nowMillis + durationMillis;
        }
    }

    void expireHeartbeatTimeout() {
        skippedMillis += HEARTBEAT_TIMEOUT_MILLIS;
    }

    /** Doubles the election timeout for each term without a leader, so that elections finish even on slow disks. */
    void setFailedElectionCount(int count) {
        backoffExponent = Math.min(count, MAX_BACKOFF_EXPONENT);
    }

    @Nullable
    Runnable pollTask() {
        return tasks.poll();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void submit(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        long delayMillis = unit.toMillis(delay) / TIME_SCALE;
        if (delayMillis >= ELECTION_TIMEOUT_MILLIS) {
            delayMillis <<= backoffExponent;
        }
        // MicroRaft's own randomization is 10 ms of real time, which is too little to separate two candidates.
        timers.add(new Timer(timeMillis + delayMillis + random.nextLong(delayMillis / 2), task));
    }
}
