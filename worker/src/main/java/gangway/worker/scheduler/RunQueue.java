package gangway.worker.scheduler;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders runnable threads. Not thread-safe, and reads no clock.
 *
 * <p>The next team is the one with the least CPU time divided by weight. Within it, the next thread is the one with the
 * earliest deadline.
 */
final class RunQueue<T> {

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
    private final long maxCreditNanos;
    private double currentVirtualNanos;

    /** An idle team saves up to {@code maxCreditNanos} of CPU time, which it can then use ahead of the busy teams. */
    RunQueue(long maxCreditNanos) {
        this.maxCreditNanos = maxCreditNanos;
    }

    /** Returns the team called {@code name}, and sets its weight. */
    Team<T> configureTeam(String name, double weight) {
        Team<T> team = teamsByName.computeIfAbsent(name, _ -> new Team<>());
        team.weight = weight;
        return team;
    }

    void chargeTeam(Team<T> team, long serviceNanos) {
        team.virtualNanos += serviceNanos / team.weight;
    }

    void addThread(T thread, Team<T> team, long deadlineNanos) {
        if (team.entries.isEmpty()) {
            team.virtualNanos = Math.max(team.virtualNanos, currentVirtualNanos - maxCreditNanos / team.weight);
            enqueueTeam(team);
        }
        team.entries.add(new Entry<>(thread, deadlineNanos));
    }

    /** Changes the deadline of those queued threads of {@code team} that match {@code filter}. */
    void updateDeadlines(Team<T> team, Predicate<T> filter, long deadlineNanos) {
        for (Entry<T> entry : List.copyOf(team.entries)) {
            if (filter.test(entry.thread())) {
                team.entries.remove(entry);
                team.entries.add(new Entry<>(entry.thread(), deadlineNanos));
            }
        }
    }

    @Nullable
    T pollThread() {
        Team<T> team = findNextTeam();
        if (team == null) {
            return null;
        }
        currentVirtualNanos = Math.max(currentVirtualNanos, team.virtualNanos);
        T thread = team.entries.remove().thread();
        if (team.entries.isEmpty()) {
            runnableTeams.remove();
        }
        return thread;
    }

    /** Returns the CPU time that {@code team} can use before the next team has precedence, or a negative time if it has. */
    double computeLagNanos(Team<T> team) {
        Team<T> next = findNextTeam();
        return next == null ? 0 : (next.virtualNanos - team.virtualNanos) * team.weight;
    }

    private @Nullable Team<T> findNextTeam() {
        Team<T> team = runnableTeams.peek();
        while (team != null && team.queuedVirtualNanos < team.virtualNanos) {
            enqueueTeam(runnableTeams.remove());
            team = runnableTeams.peek();
        }
        return team;
    }

    private void enqueueTeam(Team<T> team) {
        team.queuedVirtualNanos = team.virtualNanos;
        runnableTeams.add(team);
    }
}
