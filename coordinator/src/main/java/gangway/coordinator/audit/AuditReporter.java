package gangway.coordinator.audit;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.audit.Actor;
import gangway.control.audit.Login;
import gangway.control.audit.StatementDetails;
import gangway.control.audit.StatementReport;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.Command;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.security.Identity;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends this coordinator's reports of statements and logins to the managers, most of them in batches. Thread-safe. */
public final class AuditReporter {
    public static final Duration FLUSH_INTERVAL = Duration.ofMillis(250);

    /** The size of a batch. The session that fills one waits for the managers, which limits the rate of a flood. */
    private static final long BATCH_BYTES = 256 << 10;

    /** A report waits no longer than this, so that a client gets its error while the managers have no leader. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(3);

    private final ControlPlane controlPlane;
    private final boolean isEnabled;
    private final AtomicLong lastKey = new AtomicLong(new SecureRandom().nextLong());
    private final LoginSampler logins = new LoginSampler();
    private final List<StatementReport> reports = new ArrayList<>();
    private long reportBytes;

    public AuditReporter(ControlPlane controlPlane, boolean isEnabled) {
        this.controlPlane = controlPlane;
        this.isEnabled = isEnabled;
    }

    public boolean isEnabled() {
        return isEnabled;
    }

    long allocateKey() {
        return lastKey.incrementAndGet();
    }

    /** Sends {@code report} with the next batch. */
    void enqueueReport(StatementReport report) {
        boolean isBatchFull;
        synchronized (this) {
            reports.add(report);
            reportBytes += report.estimateBytes();
            isBatchFull = reportBytes >= BATCH_BYTES;
        }
        if (isBatchFull) {
            flushReports();
            awaitManagers();
        }
    }

    /** Sends {@code report} ahead of every later command of this coordinator. */
    void sendReport(StatementReport report) {
        controlPlane.sendCommand(new Command.ReportActivity(List.of(report), List.of()));
    }

    /** Sends {@code report}, and waits until the managers have committed it. */
    void commitReport(StatementReport report) {
        awaitConfirmation(controlPlane.sendConfirmedReport(new Command.ReportActivity(List.of(report), List.of())));
    }

    /** Waits until the managers have committed what was sent. */
    private void awaitManagers() {
        awaitConfirmation(controlPlane.synchronizeCatalog());
    }

    private void awaitConfirmation(CompletableFuture<Catalog> confirmation) {
        if (controlPlane.hasLeader()) {
            TeamCarriers.runBlocking(() -> Blocking.awaitFuture(confirmation
                    .copy()
                    .completeOnTimeout(Catalog.INITIAL, CONFIRMATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)));
        }
    }

    /** Returns {@code request}, which came by HTTP, with what the history records. */
    public QueryRequest describeRequest(QueryRequest request, InetAddress clientAddress) {
        return !isEnabled
                ? request
                : request.withDetails(new StatementDetails(
                        allocateKey(),
                        Identity.fromRequest(request).toActor(clientAddress),
                        request.applicationName(),
                        0,
                        System.currentTimeMillis(),
                        RecordedText.truncateText(request.sql()),
                        List.of(),
                        List.of()));
    }

    /** Runs {@code action}, an HTTP request that does what the statement {@code sql} would, and records it as that statement. */
    public <T> T recordAction(Identity identity, InetAddress clientAddress, String sql, Supplier<T> action) {
        if (!isEnabled) {
            return action.get();
        }
        StatementDetails details = new StatementDetails(
                allocateKey(),
                identity.toActor(clientAddress),
                "http",
                0,
                System.currentTimeMillis(),
                RecordedText.truncateText(sql),
                List.of(),
                List.of());
        sendReport(new StatementReport(details.key(), details, null));
        SqlError error = null;
        try {
            return action.get();
        } catch (RuntimeException exception) {
            error = SqlError.fromThrowable(exception);
            throw exception;
        } finally {
            sendReport(new StatementReport(details.key(), details, new StatementReport.End(error, null, 1)));
        }
    }

    /** Records that a result of {@link #describeRequest} got no ticket. */
    public void reportRefusal(QueryRequest request, SqlError error) {
        StatementDetails details = request.details();
        if (details != null) {
            RecordedText.Failure failure = RecordedText.redactFailure(request.sql(), error, /* isParsed= */ false);
            commitReport(new StatementReport(
                    details.key(), details.withSql(failure.sql()), new StatementReport.End(failure.error(), null, 1)));
        }
    }

    /** Records a login attempt. A client that {@code authenticatesEachRequest} has only some of its successes recorded. */
    public void reportLogin(Actor actor, String method, @Nullable SqlState failure, boolean authenticatesEachRequest) {
        if (isEnabled) {
            Login login =
                    new Login(actor, System.currentTimeMillis(), method, failure == null ? null : failure.getCode(), 1);
            logins.addLogin(login, authenticatesEachRequest);
        }
    }

    /** Sends all that is buffered, including the summaries of logins, before the coordinator stops. */
    public void close() {
        if (isEnabled) {
            flushReports(Long.MAX_VALUE);
            awaitManagers();
        }
    }

    /** Called every {@link #FLUSH_INTERVAL}. Does not block. */
    public void flushReports() {
        flushReports(System.currentTimeMillis());
    }

    private synchronized void flushReports(long nowMillis) {
        List<Login> dueLogins = logins.drainLogins(nowMillis);
        if (!reports.isEmpty() || !dueLogins.isEmpty()) {
            controlPlane.sendCommand(new Command.ReportActivity(List.copyOf(reports), dueLogins));
            reports.clear();
            reportBytes = 0;
        }
    }
}
