package gangway.control.admission;

import gangway.control.ticket.Demand;
import gangway.control.ticket.Forecast;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts when tickets start and finish. It decides nothing, and its state is not replicated.
 *
 * <p>A team finishes about as much estimated work as it is granted, so a ticket starts once the team has been served the work
 * that is queued before it. A {@link FluidModel} gives the time for that, and the team's {@link TeamPace} corrects it.
 * See journal/wait-forecasts.md.
 */
public final class WaitForecaster {
    /** Clients follow a query with another, so a team is taken to compete for this multiple of its backlog. */
    private static final double BACKLOG_FACTOR = 1.25;

    /** The workers run a team's long queries one after another, so only this many are taken to be partly done. */
    private static final int MAX_STARTED_COUNT = 4;

    /**
     * A run time is at most this multiple of the model's, or of the team's recent ones. A grant that stays idle, as for an open
     * cursor, slows the team's queue but none of its other running queries.
     */
    private static final double MAX_RUN_TIME_FACTOR = 2;

    /**
     * On saturated workers, a pace below the model's is expected to persist for this part of the saturation's duration so far. Early
     * in a burst the JVMs compile and no long query has ended, so the pace understates the later one by an order of magnitude.
     */
    private static final double SLOW_PACE_PERSISTENCE = 0.5;

    private static final double NANOS_PER_MILLI = 1e6;

    /** A longer interval between two calls of {@link #onTick} is a pause of this manager, and says nothing about the teams. */
    private static final long MAX_INTERVAL_MILLIS = 2_000;

    private FluidModel model = new FluidModel(List.of(), 1);
    private Map<TeamQueue, FluidModel.Backlog> backlogsByTeam = Map.of();
    private long lastTickAtMillis;

    /** For how long the workers have been saturated, or 0 if they are not. */
    private long saturatedMillis;

    /** Observes the teams. {@code coreCount} is the sum over the live workers. */
    public void onTick(AdmissionScheduler scheduler, int coreCount, long nowMillis) {
        long intervalMillis = Math.clamp(nowMillis - lastTickAtMillis, 0, MAX_INTERVAL_MILLIS);
        lastTickAtMillis = nowMillis;
        saturatedMillis = scheduler.getLedger().isSaturated() ? saturatedMillis + intervalMillis : 0;
        backlogsByTeam = new HashMap<>();
        for (TeamQueue team : scheduler.listTeams()) {
            long workNanos = team.grantedWorkNanos + (team.definition.isPaused() ? 0 : team.queuedWorkNanos);
            if (workNanos > 0) {
                backlogsByTeam.put(team, new FluidModel.Backlog(BACKLOG_FACTOR * (double) workNanos, getWeight(team)));
            }
        }
        model = new FluidModel(new ArrayList<>(backlogsByTeam.values()), coreCount);
        double intervalNanos = NANOS_PER_MILLI * (double) intervalMillis;
        double level = model.computeLevel(intervalNanos);
        for (TeamQueue team : scheduler.listTeams()) {
            double threadCount = (double) Math.min(team.reservedThreads.getTotal(), model.getCoreCount());
            team.pace.observeInterval(intervalMillis, Math.min(level * getWeight(team), intervalNanos * threadCount));
        }
    }

    /**
     * Returns the forecast of a queued request with {@code workAheadNanos} before it, or null if its team is paused or the first
     * ticket has no plan.
     */
    public @Nullable Forecast forecastQueued(AdmissionRequest request, double workAheadNanos) {
        TeamQueue team = request.team;
        AdmissionRequest head = team.getRunnableHead();
        if (head == null) {
            return null;
        }
        double waitMillis = computeMillis(team, workAheadNanos, countThreads(team, head));
        if (!request.overtakesLongRequests()) {
            waitMillis += computeNextReleaseMillis(team, head);
        }
        return new Forecast(Math.round(waitMillis), computeRunMillis(request));
    }

    /** Returns the forecast of a request that holds a grant. */
    public Forecast forecastGranted(AdmissionRequest request) {
        return new Forecast(0, computeRunMillis(request));
    }

    /** Returns the time until all of the team's queued tickets have started, or null if there is none or no forecast. */
    public @Nullable Long forecastEmptyQueueMillis(AdmissionScheduler scheduler, String teamName) {
        TeamQueue team = scheduler.getTeam(teamName);
        AdmissionRequest head = team.getRunnableHead();
        if (head == null) {
            return null;
        }
        long workNanos =
                team.queuedWorkNanos - team.requestsBySequence.lastEntry().getValue().workNanos;
        return Math.round(computeMillis(team, (double) workNanos, countThreads(team, head))
                + computeNextReleaseMillis(team, head));
    }

    private double computeNextReleaseMillis(TeamQueue team, AdmissionRequest head) {
        double workNanos =
                team.grantCount == 0 ? (double) head.workNanos : (double) team.grantedWorkNanos / team.grantCount;
        return Forecast.computeRemainingMillis(
                computeMillis(team, workNanos, countThreads(team, head)), (double) team.pace.getMillisSinceRelease());
    }

    /** A long query shares its team's CPU time with the others that run, until they or it have finished. */
    private long computeRunMillis(AdmissionRequest request) {
        Demand demand = request.demand;
        if (demand == null || demand.estimatedCpuNanos() == Demand.UNBOUNDED_CPU_NANOS) {
            return Forecast.UNKNOWN;
        }
        TeamQueue team = request.team;
        double workNanos = (double) request.workNanos;
        double sharedNanos = request.isLong
                ? Math.max(workNanos, Math.min((double) team.grantedWorkNanos, team.grantCount * workNanos))
                : workNanos;
        double modeledMillis = Math.max(
                computeModeledMillis(team, workNanos, request.totalThreads),
                computeModeledMillis(team, sharedNanos, countThreads(team, request)));
        double runMillis = Math.min(
                applyPace(team, modeledMillis),
                MAX_RUN_TIME_FACTOR * Math.max(modeledMillis, team.pace.getGrantMillis()));
        return Math.min(Math.round(runMillis), team.definition.settings().maxRunTimeMillis());
    }

    private double computeMillis(TeamQueue team, double workNanos, long threadCount) {
        return applyPace(team, computeModeledMillis(team, workNanos, threadCount));
    }

    private double applyPace(TeamQueue team, double modeledMillis) {
        double speed = computeSpeed(team);
        if (saturatedMillis == 0) {
            return modeledMillis / speed;
        }
        // A team is ahead of the model only while it has loans or runs its smaller queries first, and its queue pays
        // for both later.
        speed = Math.min(speed, 1);
        return Math.min(
                modeledMillis / speed, modeledMillis + (1 - speed) * SLOW_PACE_PERSISTENCE * (double) saturatedMillis);
    }

    private double computeModeledMillis(TeamQueue team, double workNanos, long threadCount) {
        FluidModel.Backlog backlog = backlogsByTeam.get(team);
        double durationNanos = Math.max(
                workNanos / (double) Math.max(1, threadCount),
                model.computeDurationNanos(
                        workNanos, backlog != null ? backlog : new FluidModel.Backlog(0, getWeight(team))));
        return durationNanos / NANOS_PER_MILLI;
    }

    private static double computeSpeed(TeamQueue team) {
        return team.pace.computeSpeed(
                (double) team.grantedWorkNanos * MAX_STARTED_COUNT / Math.max(team.grantCount, MAX_STARTED_COUNT));
    }

    private static long countThreads(TeamQueue team, AdmissionRequest next) {
        return Math.max(team.reservedThreads.getTotal(), next.totalThreads);
    }

    private static double getWeight(TeamQueue team) {
        return team.definition.settings().weight();
    }
}
