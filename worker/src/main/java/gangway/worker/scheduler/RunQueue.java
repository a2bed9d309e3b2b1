package gangway.worker.scheduler;

import java.util.ArrayList;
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
 * <p>The <em>fair</em> team is the one with the least CPU time divided by weight. Within a team, the next thread is the
 * one with the earliest deadline. A part of the time is lent to the earliest deadline of any team. A team's lead over
 * the fair team is bounded, so the shares still follow the weights. See journal/short-queries.md.
 */
final class RunQueue<T> {
    /** The most time that is saved for lending, or lent in advance. */
    private static final double MAX_LENDABLE_NANOS = 10_000_000;

    private static final double LENT_FRACTION = 0.5;

    private record Entry<T>(T thread, long deadlineNanos) {}

    /** The scheduling state of one team. */
    static final class Team<T> {
        private final PriorityQueue<Entry<T>> entries = new PriorityQueue<>(Comparator.comparingLong(Entry::deadlineNanos));
        private double weight;
        private double virtualNanos;

        /** The running threads that got their cores out of fair order. */
        private int borrowedCoreCount;

        private long getDeadlineNanos() {
            return entries.element().deadlineNanos();
        }
    }

    private final Map<String, Team<T>> teamsByName = new HashMap<>();
    private final List<Team<T>> runnableTeams = new ArrayList<>();
    private final long maxCreditNanos;
    private final long leadNanosPerTeam;
    private double currentVirtualNanos;
    private double lendableNanos;

    /**
     * Creates an empty queue.
     *
     * @param maxCreditNanos the CPU time that an idle team saves, and can then use ahead of the busy teams
     * @param leadNanosPerTeam the CPU time that a team may borrow for each other runnable team
     */
    RunQueue(long maxCreditNanos, long leadNanosPerTeam) {
        this.maxCreditNanos = maxCreditNanos;
        this.leadNanosPerTeam = leadNanosPerTeam;
    }

    /** Returns the team called {@code name}, and sets its weight. */
    Team<T> configureTeam(String name, double weight) {
        Team<T> team = teamsByName.computeIfAbsent(name, _ -> new Team<>());
        team.weight = weight;
        return team;
    }

    /** Ends a slice of one of the team's threads. */
    void chargeTeam(Team<T> team, long serviceNanos) {
        team.virtualNanos += serviceNanos / team.weight;
        double changeNanos = LENT_FRACTION * serviceNanos;
        if (team.borrowedCoreCount > 0) {
            team.borrowedCoreCount--;
            changeNanos -= serviceNanos;
        }
        lendableNanos = Math.clamp(lendableNanos + changeNanos, -MAX_LENDABLE_NANOS, MAX_LENDABLE_NANOS);
    }

    void addThread(T thread, Team<T> team, long deadlineNanos) {
        if (team.entries.isEmpty()) {
            team.virtualNanos = Math.max(team.virtualNanos, currentVirtualNanos - maxCreditNanos / team.weight);
            runnableTeams.add(team);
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
        Team<T> fairTeam = findFairTeam();
        if (fairTeam == null) {
            return null;
        }
        Team<T> team = lendableNanos > 0 && !hasCredit(fairTeam) ? findBorrower(fairTeam) : fairTeam;
        currentVirtualNanos = Math.max(currentVirtualNanos, fairTeam.virtualNanos);
        if (!team.equals(fairTeam)) {
            team.borrowedCoreCount++;
        }
        T thread = team.entries.remove().thread();
        if (team.entries.isEmpty()) {
            runnableTeams.remove(team);
        }
        return thread;
    }

    /** Returns the CPU time that {@code team} can use before a waiting team has precedence, or a negative time if one has. */
    double computeLagNanos(Team<T> team) {
        Team<T> fairTeam = findFairTeam();
        return fairTeam == null || (team.borrowedCoreCount > 0 && !hasCredit(fairTeam))
                ? 0
                : (fairTeam.virtualNanos - team.virtualNanos) * team.weight;
    }

    private boolean hasCredit(Team<T> team) {
        return team.virtualNanos < currentVirtualNanos;
    }

    private @Nullable Team<T> findFairTeam() {
        Team<T> fairTeam = null;
        for (Team<T> team : runnableTeams) {
            if (fairTeam == null || team.virtualNanos < fairTeam.virtualNanos) {
                fairTeam = team;
            }
        }
        return fairTeam;
    }

    private Team<T> findBorrower(Team<T> fairTeam) {
        double maxLeadNanos = (double) leadNanosPerTeam * (runnableTeams.size() - 1);
        Team<T> borrower = fairTeam;
        for (Team<T> team : runnableTeams) {
            if (team.getDeadlineNanos() < borrower.getDeadlineNanos()
                    && (team.virtualNanos - fairTeam.virtualNanos) * team.weight < maxLeadNanos) {
                borrower = team;
            }
        }
        return borrower;
    }
}
