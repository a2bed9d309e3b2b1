package gangway.worker.scheduler;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Orders runnable threads. Not thread-safe, and reads no clock.
 *
 * <p>Between teams, the next is the one with the least CPU time divided by weight. Within a team, it is the thread with
 * the earliest deadline: the time at which it became runnable, plus a delay that grows with its query's CPU time. A
 * short query therefore overtakes a long one, but by at most {@link #MAX_DELAY_NANOS}.
 */
final class RunQueue<T> {
    static final long MAX_DELAY_NANOS = 2_000_000_000L;
    private static final int DELAY_PER_SERVICE_NANO = 100;

    private record Entry<T>(T thread, long deadlineNanos) {}

    /** The scheduling state of one team. */
    static final class Team<T> {
        private final PriorityQueue<Entry<T>> entries =
                new PriorityQueue<>(Comparator.comparingLong(Entry::deadlineNanos));
        private double weight;
        private double virtualNanos;

        /** The key in {@link #runnableTeams}. It lags {@link #virtualNanos} until the team reaches the head. */
        private double queuedVirtualNanos;
    }

    private final Map<String, Team<T>> teamsByName = new HashMap<>();
    private final PriorityQueue<Team<T>> runnableTeams =
            new PriorityQueue<>(Comparator.comparingDouble(team -> team.queuedVirtualNanos));
    private double currentVirtualNanos;

    /** Returns the team called {@code name}, and sets its weight. */
    Team<T> configureTeam(String name, double weight) {
        Team<T> team = teamsByName.computeIfAbsent(name, _ -> new Team<>());
        team.weight = weight;
        return team;
    }

    void chargeTeam(Team<T> team, long serviceNanos) {
        team.virtualNanos += serviceNanos / team.weight;
    }

    void addThread(T thread, Team<T> team, long queryServiceNanos, long nowNanos) {
        if (team.entries.isEmpty()) {
            // A team accumulates no credit while it is idle.
            team.virtualNanos = Math.max(team.virtualNanos, currentVirtualNanos);
            enqueueTeam(team);
        }
        long delayNanos = Math.min(queryServiceNanos * DELAY_PER_SERVICE_NANO, MAX_DELAY_NANOS);
        team.entries.add(new Entry<>(thread, nowNanos + delayNanos));
    }

    @Nullable
    T pollThread() {
        for (Team<T> team = runnableTeams.peek(); team != null; team = runnableTeams.peek()) {
            if (team.queuedVirtualNanos < team.virtualNanos) {
                enqueueTeam(runnableTeams.remove());
                continue;
            }
            currentVirtualNanos = team.virtualNanos;
            T thread = team.entries.remove().thread();
            if (team.entries.isEmpty()) {
                runnableTeams.remove();
            }
            return thread;
        }
        return null;
    }

    private void enqueueTeam(Team<T> team) {
        team.queuedVirtualNanos = team.virtualNanos;
        runnableTeams.add(team);
    }
}
