package gangway.worker.scheduler;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the team whose thread runs next. Not thread-safe, and reads no clock.
 *
 * <ol>
 *   <li><em>Light</em> teams go first: those that use a small part of their weighted share. See journal/flood-fairness.md.
 *   <li>Otherwise it is the turn of the team with the least CPU time divided by weight, counting all of its next query's
 *       quantum. That runs short work first, and large queries one after another.
 *   <li>If no short query waits for that team, it lends its turn to the team for which one has waited longest. It does
 *       so only for a few seconds. See journal/short-queries.md.
 * </ol>
 *
 * <p>While one team is alone and has just started an urgent query, its long queries of later ranks get a quarter of the cores, even if
 * others are idle. Their allocations would otherwise cause collection pauses that double its latency. See journal/close-order.md.
 */
final class RunQueue<T> {
    /** The part of its share that a light team may use on average. */
    private static final double LIGHT_FRACTION = 0.25;

    /** A light team may use its fraction this far in advance. */
    private static final long LIGHT_BURST_NANOS = 500_000_000;

    /** After this long without a regular turn, all cores are taken to be in steps without checkpoints. */
    private static final long STALLED_TURN_NANOS = 100_000_000;

    /** The longest time for which a team lends its turns at once, and thus the most that loans delay its queries. */
    private static final long MAX_LENT_NANOS = 3_000_000_000L;

    /** The same for loans to long queries that block a short ticket. More only delays the lender's own long queries. */
    private static final long MAX_LENT_TO_LONG_QUERIES_NANOS = 1_000_000_000;

    /** A loan counts against that limit for this multiple of its length, so a team that is never idle lends 5% at most. */
    private static final int LOAN_EXPIRY_FACTOR = 20;

    /** The CPU time that one loan transfers. */
    private static final long LOAN_NANOS = 2_000_000;

    /** A team with this share of the worker borrows nothing, so a flood of lookups takes no more than half from one other team. */
    private static final double MAX_BORROWER_SHARE = 0.5;

    /** The CPU time per core that a busy team saves while it has no runnable thread, as between two of its queries. */
    private static final long CREDIT_PER_WEIGHT_NANOS = 8_000_000;

    private static final long MAX_CREDIT_NANOS = 500_000_000;

    private final int coreCount;

    /** They are few, and each rule needs another order. */
    private final List<TeamRunQueue<T>> runnableTeams = new ArrayList<>();

    private double currentVirtualNanos;

    /** The greatest virtual time at which a team has had a regular turn. */
    private double leadingVirtualNanos;

    private long lastRegularTurnAtNanos;
    private boolean isMemoryScarce;

    RunQueue(int coreCount) {
        this.coreCount = coreCount;
    }

    /** While memory is scarce, a quantum that has begun is not interrupted by loans to long queries. */
    void setMemoryScarce(boolean isScarce) {
        isMemoryScarce = isScarce;
    }

    void addThread(T thread, TeamRunQueue<T> team, QueryDeadline query, long nowNanos) {
        if (team.isEmpty()) {
            team.virtualNanos = Math.max(
                    team.virtualNanos, currentVirtualNanos - computeCreditNanos(team, nowNanos) / team.getWeight());
            long idleNanos = Math.clamp(nowNanos - team.paidAtNanos, 0, MAX_LENT_NANOS);
            team.loansExpireAtNanos = Math.max(nowNanos, team.loansExpireAtNanos - LOAN_EXPIRY_FACTOR * idleNanos);
            team.lastTurnAtNanos = nowNanos;
            runnableTeams.add(team);
        }
        team.addThread(thread, query);
    }

    /** Returns how far behind the others a team may remain when it becomes runnable again. */
    private double computeCreditNanos(TeamRunQueue<T> team, long nowNanos) {
        boolean wasIdle = nowNanos - team.paidAtNanos > 0;
        return team.getCommittedNanos()
                + (wasIdle ? 0 : coreCount * Math.min(CREDIT_PER_WEIGHT_NANOS * team.getWeight(), MAX_CREDIT_NANOS));
    }

    void chargeSlice(TeamRunQueue<T> team, QueryDeadline query, Slice slice) {
        team.chargeService(query, slice.cpuNanos(), slice.endNanos());
        // Elapsed time counts here, so that no team is light merely because the machine is overloaded.
        double unpaidNanos = Math.max(0, team.paidAtNanos - slice.endNanos())
                + slice.elapsedNanos() / (LIGHT_FRACTION * coreCount * computeShare(team));
        team.paidAtNanos = slice.endNanos() + Math.min((long) unpaidNanos, 2 * LIGHT_BURST_NANOS);
    }

    /** Returns the next thread of the light team with the least recent use, or null. */
    @Nullable
    T pollLightThread(boolean hasAvailableCore, long nowNanos) {
        return pollLightThread(coreCount, hasAvailableCore, nowNanos);
    }

    /** Like the other overload, among the teams that run fewer than {@code threadLimit} threads. */
    @Nullable
    T pollLightThread(int threadLimit, boolean hasAvailableCore, long nowNanos) {
        if (isRestrictedByUrgentQuery(nowNanos)) {
            return null;
        }
        TeamRunQueue<T> next = null;
        for (TeamRunQueue<T> team : runnableTeams) {
            if (isLight(team, hasAvailableCore, nowNanos)
                    && team.runningCount < threadLimit
                    && (next == null || team.paidAtNanos < next.paidAtNanos)) {
                next = team;
            }
        }
        return next == null ? null : removeNextThread(next, /* isBorrowedTurn= */ false, nowNanos);
    }

    @Nullable
    T pollThread(long nowNanos) {
        if (isRestrictedByUrgentQuery(nowNanos)) {
            return null;
        }
        TeamRunQueue<T> owner = null;
        double earliestFinishNanos = Double.POSITIVE_INFINITY;
        double minVirtualNanos = Double.POSITIVE_INFINITY;
        for (TeamRunQueue<T> team : runnableTeams) {
            minVirtualNanos = Math.min(minVirtualNanos, team.virtualNanos);
            double finishNanos = team.getVirtualFinishNanos();
            if (owner == null || finishNanos < earliestFinishNanos) {
                owner = team;
                earliestFinishNanos = finishNanos;
            }
        }
        if (owner == null) {
            return null;
        }
        currentVirtualNanos = Math.max(currentVirtualNanos, minVirtualNanos);
        leadingVirtualNanos = Math.max(leadingVirtualNanos, owner.virtualNanos);
        TeamRunQueue<T> borrower = !owner.isNextThreadShort() && canLend(owner, MAX_LENT_NANOS, nowNanos)
                ? findBorrower(owner, nowNanos)
                : null;
        if (borrower != null) {
            owner.virtualNanos += LOAN_NANOS / owner.getWeight();
            borrower.virtualNanos -= LOAN_NANOS / borrower.getWeight();
            owner.loansExpireAtNanos = Math.max(owner.loansExpireAtNanos, nowNanos)
                    + LOAN_EXPIRY_FACTOR * (nowNanos - owner.lastTurnAtNanos);
        }
        owner.lastTurnAtNanos = nowNanos;
        lastRegularTurnAtNanos = nowNanos;
        return removeNextThread(borrower != null ? borrower : owner, borrower != null, nowNanos);
    }

    private boolean isRestrictedByUrgentQuery(long nowNanos) {
        return runnableTeams.size() == 1
                && runnableTeams.getFirst().isRestrictedByUrgentQuery(Math.ceilDiv(coreCount, 4), nowNanos);
    }

    private T removeNextThread(TeamRunQueue<T> team, boolean isBorrowedTurn, long nowNanos) {
        T thread = team.removeNextThread(isBorrowedTurn, nowNanos);
        if (team.isEmpty()) {
            runnableTeams.remove(team);
        }
        return thread;
    }

    /** A quantum that is far larger than the burst would hold its memory for long, so it waits for a regular turn. */
    private boolean isLight(TeamRunQueue<T> team, boolean hasAvailableCore, long nowNanos) {
        double burstCpuNanos = (double) LIGHT_BURST_NANOS * coreCount / runnableTeams.size();
        double leadNanos = (team.virtualNanos - leadingVirtualNanos) * team.getWeight();
        // Virtual time stands still during a stall, so every team that runs would soon be too far ahead.
        boolean isStalled = !hasAvailableCore && nowNanos - lastRegularTurnAtNanos > STALLED_TURN_NANOS;
        return team.paidAtNanos - nowNanos < LIGHT_BURST_NANOS
                && (leadNanos <= LIGHT_FRACTION * burstCpuNanos || isStalled)
                && !team.isWarmUp
                && !team.hasQueuedShortTicket()
                && team.getNextQuery().getRemainingQuantumNanos() <= burstCpuNanos;
    }

    private boolean canLend(TeamRunQueue<T> team, long maxLentNanos, long nowNanos) {
        return team.loansExpireAtNanos - nowNanos < LOAN_EXPIRY_FACTOR * maxLentNanos;
    }

    /** A lender that has a short ticket in its own queue lends only to short queries that are running. */
    private @Nullable TeamRunQueue<T> findBorrower(TeamRunQueue<T> lender, long nowNanos) {
        boolean lendsToLongQueries = canLend(lender, MAX_LENT_TO_LONG_QUERIES_NANOS, nowNanos)
                && !lender.hasQueuedShortTicket()
                && !(isMemoryScarce && lender.getNextQuery().getCommittedNanos() > 0);
        TeamRunQueue<T> borrower = null;
        long earliestNanos = TeamRunQueue.NOT_URGENT;
        for (TeamRunQueue<T> team : runnableTeams) {
            long urgentSinceNanos = team.getUrgentSinceNanos();
            if (urgentSinceNanos < earliestNanos && (team.isNextThreadShort() || lendsToLongQueries)) {
                borrower = team;
                earliestNanos = urgentSinceNanos;
            }
        }
        return borrower != null && computeShare(borrower) < MAX_BORROWER_SHARE ? borrower : null;
    }

    private double computeShare(TeamRunQueue<T> team) {
        double totalWeight = team.isEmpty() ? team.getWeight() : 0;
        for (TeamRunQueue<T> runnableTeam : runnableTeams) {
            totalWeight += runnableTeam.getWeight();
        }
        return team.getWeight() / totalWeight;
    }
}
