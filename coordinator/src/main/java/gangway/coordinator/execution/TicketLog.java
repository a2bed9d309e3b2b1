package gangway.coordinator.execution;

import gangway.columnar.SqlError;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import tools.jackson.databind.json.JsonMapper;

/** Logs what happens to tickets as {@code key=value} pairs. Text values are JSON strings, so they can't forge a line. */
final class TicketLog {
    private static final Logger LOG = LoggerFactory.getLogger("gangway.tickets");
    private static final Duration SLOW_RUN_TIME = Duration.ofSeconds(1);

    private TicketLog() {}

    static void logRetry(Grant grant, SqlError error) {
        LOG.info(
                "event=attempt_failed ticket_id={} team={} attempt={} {}",
                grant.ticketId(),
                quoteText(grant.team()),
                grant.attempt(),
                formatError(error));
    }

    /** Logs a failed or slow query at level INFO and any other at DEBUG. {@code runTime} is that of the last attempt. */
    static void logEnd(
            long ticketId, QueryRequest request, Duration elapsedTime, Duration runTime, @Nullable SqlError error) {
        Level level = error != null || runTime.compareTo(SLOW_RUN_TIME) >= 0 ? Level.INFO : Level.DEBUG;
        if (LOG.isEnabledForLevel(level)) {
            LOG.atLevel(level)
                    .log(
                            "event=query_ended ticket_id={} team={} user={} elapsed_ms={} run_ms={} {}",
                            ticketId,
                            quoteText(request.team()),
                            quoteText(request.userName()),
                            elapsedTime.toMillis(),
                            runTime.toMillis(),
                            error == null ? "sqlstate=00000" : formatError(error));
        }
    }

    private static String formatError(SqlError error) {
        return "sqlstate=" + error.state().getCode() + " message=" + quoteText(error.message());
    }

    private static String quoteText(String text) {
        return JsonMapper.shared().writeValueAsString(text);
    }
}
