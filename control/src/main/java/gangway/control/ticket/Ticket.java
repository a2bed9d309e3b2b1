package gangway.control.ticket;

import static java.util.Objects.requireNonNullElse;

import gangway.columnar.SqlError;
import org.jspecify.annotations.Nullable;

/**
 * The status of a ticket. Times are milliseconds since the Unix epoch, or 0 if the event has not occurred.
 *
 * @param sequence the submission order within the team, from 1
 * @param queueStatus present only in state {@code QUEUED}
 * @param admissionIndex the order of first admissions across the cluster, from 1; 0 if never admitted
 * @param attempt the number of grants so far
 * @param coordinator the name of the coordinator that owns the ticket or owned it last
 * @param coordinatorAddress that coordinator's node address, where a detached query's result is stored
 * @param workerCount the width of the latest resource vector
 * @param reservedThreads the sum of the latest resource vector
 * @param writtenRowCount the result of a write that has stored its files, which outlives its coordinator
 * @param isPrivileged whether only administrators may see the statement, because it has an administrator's privileges or
 *     a later team has the name of its team
 * @param userId the {@code User.id} of the submitter; 0 if the release that finished the ticket did not keep it
 * @param priority null up to release 0.5.0, which stands for {@code NORMAL}
 * @param waitMillis the time in the queue until the ticket last left it; 0 up to release 0.5.0
 * @param forecast present only in a manager's reply about a ticket that is queued or holds a grant
 * @param isCacheHit whether the read succeeded with rows from the result cache
 */
public record Ticket(
        long ticketId,
        String team,
        String userName,
        String applicationName,
        int backendPid,
        @Nullable String requestId,
        String sql,
        long sequence,
        TicketState state,
        @Nullable QueueStatus queueStatus,
        long admissionIndex,
        int attempt,
        @Nullable String coordinator,
        @Nullable String coordinatorAddress,
        int workerCount,
        long reservedThreads,
        long submittedAtMillis,
        long admittedAtMillis,
        long finishedAtMillis,
        long cpuMillis,
        @Nullable SqlError error,
        @Nullable Long writtenRowCount,
        boolean isPrivileged,

        RunTime runTime,
        long userId,
        Priority priority,
        long waitMillis,
        @Nullable Forecast forecast,
        boolean isCacheHit) {

    /** Stands for a text that has been erased. It is not valid SQL. */
    public static final String ERASED_TEXT = "<erased>";

    public Ticket {
        priority = requireNonNullElse(priority, Priority.NORMAL);
    }

    /** Returns the time in the queue before all attempts, which excludes a write's time from its last attempt to its commit. */
    public long computeTotalWaitMillis(long nowMillis) {
        if (state == TicketState.QUEUED) {
            return Math.max(0, nowMillis - submittedAtMillis - runTime.endedMillis());
        }
        return Math.max(waitMillis, (admittedAtMillis == 0 ? finishedAtMillis : admittedAtMillis) - submittedAtMillis);
    }

    /** Returns the expected time of a queued ticket's next grant, or 0. */
    public long computeExpectedStartMillis(long nowMillis) {
        return forecast == null || state != TicketState.QUEUED ? 0 : nowMillis + forecast.waitMillis();
    }

    /** Returns the time at which the current or next grant is expected to end, or 0. */
    public long computeExpectedFinishMillis(long nowMillis) {
        if (forecast == null || forecast.runMillis() == Forecast.UNKNOWN) {
            return 0;
        }
        return nowMillis
                + forecast.waitMillis()
                + Math.round(Forecast.computeRemainingMillis(
                        (double) forecast.runMillis(), (double) computeGrantAgeMillis(nowMillis)));
    }

    /** Returns the elapsed part of the current grant's expected duration, or null if that is unknown or the ticket has not succeeded. */
    public @Nullable Double computeProgress(long nowMillis) {
        if (state == TicketState.QUEUED) {
            return 0.0;
        }
        if (state == TicketState.SUCCEEDED || (state == TicketState.RUNNING && runTime.grantedAtMillis() == 0)) {
            return 1.0;
        }
        long finishMillis = computeExpectedFinishMillis(nowMillis);
        long ageMillis = computeGrantAgeMillis(nowMillis);
        return finishMillis == 0
                ? null
                : Math.floor(100.0 * (double) ageMillis / (double) (ageMillis + Math.max(1, finishMillis - nowMillis)))
                        / 100;
    }

    private long computeGrantAgeMillis(long nowMillis) {
        return runTime.getTotalMillis(nowMillis) - runTime.endedMillis();
    }

    public boolean isErased() {
        return sql.equals(ERASED_TEXT);
    }

    /** Returns the ticket without its SQL, and with only the SQLSTATE of its error. */
    public Ticket eraseTexts() {
        return copyTicket(ERASED_TEXT, cpuMillis, isPrivileged, error == null ? null : eraseError(error), forecast);
    }

    public static SqlError eraseError(SqlError original) {
        return new SqlError(original.state(), ERASED_TEXT);
    }

    public Ticket withCpuMillis(long newCpuMillis) {
        return copyTicket(sql, newCpuMillis, isPrivileged, error, forecast);
    }

    public Ticket toPrivileged() {
        return copyTicket(sql, cpuMillis, true, error, forecast);
    }

    public Ticket withError(SqlError newError) {
        return copyTicket(sql, cpuMillis, isPrivileged, newError, forecast);
    }

    public Ticket withForecast(@Nullable Forecast newForecast) {
        return copyTicket(sql, cpuMillis, isPrivileged, error, newForecast);
    }

    private Ticket copyTicket(
            String newSql,
            long newCpuMillis,
            boolean newIsPrivileged,
            @Nullable SqlError newError,
            @Nullable Forecast newForecast) {
        return new Ticket(
                ticketId,
                team,
                userName,
                applicationName,
                backendPid,
                requestId,
                newSql,
                sequence,
                state,
                queueStatus,
                admissionIndex,
                attempt,
                coordinator,
                coordinatorAddress,
                workerCount,
                reservedThreads,
                submittedAtMillis,
                admittedAtMillis,
                finishedAtMillis,
                newCpuMillis,
                newError,
                writtenRowCount,
                newIsPrivileged,
                runTime,
                userId,
                priority,
                waitMillis,
                newForecast,
                isCacheHit);
    }
}
