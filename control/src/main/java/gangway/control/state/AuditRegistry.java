package gangway.control.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.Actor;
import gangway.control.audit.AuditRecord;
import gangway.control.audit.Login;
import gangway.control.audit.StatementDetails;
import gangway.control.audit.StatementReport;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Team;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one history record of each statement, from its tickets and its coordinator's reports. The record enters the {@link AuditOutbox}
 * once no ticket is unfinished, and the coordinator has reported the end or has lost its lease.
 */
public final class AuditRegistry {
    private static final StatementReport.End END_OF_TICKET = new StatementReport.End(null, null, 1);
    private static final long STATEMENT_IDS_PER_MILLISECOND = 1000;

    /**
     * The replicated fields.
     *
     * @param omittedCountsByTeam the records for which the outbox or the disks had no room
     */
    public record Snapshot(
            long lastStatementId,
            List<OpenStatement.Snapshot> statements,
            AuditOutbox.Snapshot outbox,
            Map<String, Long> omittedCountsByTeam,
            AuditSpace.Snapshot space) {
        public static final Snapshot EMPTY =
                new Snapshot(0, List.of(), new AuditOutbox.Snapshot(0, List.of()), Map.of(), AuditSpace.Snapshot.EMPTY);
    }

    final AuditOutbox outbox;
    final AuditSpace space;
    private final ApplyContext context;
    private final CoordinatorRegistry coordinators;
    private final Map<Long, OpenStatement> statementsByKey = new LinkedHashMap<>();
    private final Map<String, Long> omittedCountsByTeam;
    private long lastStatementId;

    AuditRegistry(ApplyContext context, CoordinatorRegistry coordinators, Snapshot snapshot) {
        this.context = context;
        this.coordinators = coordinators;
        lastStatementId = snapshot.lastStatementId();
        omittedCountsByTeam = new TreeMap<>(snapshot.omittedCountsByTeam());
        outbox = new AuditOutbox(snapshot.outbox());
        space = new AuditSpace(snapshot.space());
        snapshot.statements().forEach(saved -> addStatement(new OpenStatement(saved)));
    }

    /** Returns the error for a ticket of a new statement whose record has no room, or null. */
    @Nullable
    SqlError findRefusal(QueryRequest request) {
        StatementDetails details = request.details();
        if (details == null || statementsByKey.containsKey(details.key())) {
            return null;
        }
        if (space.isRefused(details.actor())) {
            return space.createRefusal(request.team());
        }
        return outbox.isFull(details.actor()) ? outbox.createFullError(details.actor()) : null;
    }

    void onTicketCreated(CoordinatorRecord coordinator, QueryRequest request, Catalog catalog) {
        StatementDetails sentDetails = request.details();
        if (sentDetails != null) {
            StatementDetails details = sentDetails.sql().isEmpty() ? sentDetails.withSql(request.sql()) : sentDetails;
            updateStatement(openStatement(coordinator, details, catalog), statement -> {
                statement.details = details;
                statement.liveTicketCount++;
                if (request.isDetached()) {
                    statement.end = END_OF_TICKET;
                }
            });
        }
    }

    void addUsage(QueryRequest request, long cpuMillis, long reservedThreadMillis) {
        OpenStatement statement = findStatement(request);
        if (statement != null) {
            statement.cpuMillis += cpuMillis;
            statement.reservedThreadMillis += reservedThreadMillis;
        }
    }

    void onTicketFinished(QueryRequest request, Ticket ticket, @Nullable Long resultRowCount) {
        OpenStatement found = findStatement(request);
        if (found != null) {
            updateStatement(found, statement -> {
                statement.liveTicketCount--;
                if (statement.lastTicket == null || statement.lastTicket.ticketId() < ticket.ticketId()) {
                    statement.lastTicket = ticket.error() == null
                            ? ticket.eraseTexts()
                            : ticket.eraseTexts().withError(ticket.error());
                    statement.resultRowCount = resultRowCount;
                }
            });
        }
    }

    void applyReport(CoordinatorRecord coordinator, StatementReport report, Catalog catalog) {
        StatementDetails details = report.details();
        OpenStatement found = statementsByKey.get(report.key());
        if (found == null) {
            if (details == null) {
                return;
            }
            if (outbox.isOverflowing(details.actor()) || space.isRefused(details.actor())) {
                if (report.end() != null) {
                    omittedCountsByTeam.merge(details.actor().team(), 1L, Long::sum);
                }
                return;
            }
            found = openStatement(coordinator, details, catalog);
        }
        updateStatement(found, statement -> {
            statement.details = requireNonNullElse(details, statement.details);
            statement.end = report.end() == null ? statement.end : report.end();
            statement.hasReportedStart |= report.end() == null;
        });
    }

    void addLogins(CoordinatorRecord coordinator, List<Login> logins, Catalog catalog) {
        for (Login login : logins) {
            String team = login.actor().team();
            if (outbox.isOverflowing(login.actor())) {
                omittedCountsByTeam.merge(team, login.attemptCount(), Long::sum);
            } else {
                outbox.addRecord(new AuditRecord.LoginRecord(
                        login,
                        getTeamVersion(catalog, team),
                        coordinator.getIdentity().name()));
            }
        }
    }

    /** Throws if the commit with {@code changes} must fail. An administrator's does not, because it may be the repair. */
    void checkCommit(List<CatalogChange.AuditChange> changes) {
        for (CatalogChange.AuditChange change : changes) {
            switch (change) {
                case CatalogChange.RemoveAuditRecords removal -> outbox.checkRemoval(removal);
                case CatalogChange.SetAuditCounts _ -> {}
                case CatalogChange.ReportStatements(List<StatementReport> reports) -> {
                    for (StatementReport report : reports) {
                        Actor actor = report.details() == null
                                ? null
                                : report.details().actor();
                        if (actor != null && space.isRefused(actor) && !statementsByKey.containsKey(report.key())) {
                            throw new SqlException(space.createRefusal(actor.team()));
                        }
                        if (actor != null && !actor.isPrivileged() && outbox.isOverflowing(actor)) {
                            throw new SqlException(outbox.createFullError(actor));
                        }
                    }
                }
            }
        }
    }

    void applyCommit(int coordinatorId, List<CatalogChange.AuditChange> changes, Catalog catalog) {
        for (CatalogChange.AuditChange change : changes) {
            CoordinatorRecord coordinator = requireNonNull(coordinators.findById(coordinatorId));
            switch (change) {
                case CatalogChange.RemoveAuditRecords removal -> {
                    space.addStoredRecords(outbox.removeRecords(removal.recordCount()));
                    recordOmissions(coordinator, catalog);
                }
                case CatalogChange.SetAuditCounts counts -> space.replaceCounts(counts);
                case CatalogChange.ReportStatements(List<StatementReport> reports) ->
                    reports.forEach(report -> applyReport(coordinator, report, catalog));
            }
        }
    }

    /** Makes each gap visible as one failed statement of its team. */
    private void recordOmissions(CoordinatorRecord coordinator, Catalog catalog) {
        omittedCountsByTeam.forEach((team, count) -> {
            StatementDetails details = new StatementDetails(
                    0,
                    new Actor(team, "", 0, false, ""),
                    "",
                    0,
                    context.wallTimeMillis,
                    "-- %s statements or logins were not recorded".formatted(count),
                    List.of(),
                    List.of());
            OpenStatement statement =
                    new OpenStatement(allocateStatementId(), details, getTeamVersion(catalog, team), coordinator);
            statement.end = new StatementReport.End(
                    new SqlError(SqlState.INSUFFICIENT_RESOURCES, "the query history had no room for the team's rows"),
                    null,
                    count);
            outbox.addRecord(statement.createRecord(context.wallTimeMillis, context.clusterVersion));
        });
        omittedCountsByTeam.clear();
    }

    /** Records the statements of a coordinator whose lease has ended, and forgets those of coordinators that cannot return. */
    void onLeaseExpired(int coordinatorId) {
        for (OpenStatement found : List.copyOf(statementsByKey.values())) {
            if (found.coordinatorId == coordinatorId && !found.isOrphaned) {
                updateStatement(found, statement -> statement.isOrphaned = true);
            } else if (found.hasRecord
                    && found.liveTicketCount == 0
                    && coordinators.findById(found.coordinatorId) == null) {
                statementsByKey.remove(found.details.key());
            }
        }
    }

    /** Erases the texts that are kept only in case a lost coordinator returns. */
    void eraseOrphanedTexts() {
        for (OpenStatement statement : statementsByKey.values()) {
            if (statement.hasRecord) {
                statement.details = statement.details.withSql(Ticket.ERASED_TEXT);
                statement.lastTicket = statement.lastTicket == null ? null : statement.lastTicket.eraseTexts();
            }
        }
    }

    /** The writer of the history is the oldest coordinator that is not draining. Another one gets records only on demand. */
    ReadResult.AuditRecords readRecords(ReadRequest.ListAuditRecords request) {
        List<CoordinatorRecord> candidates = coordinators.listAdopters();
        return outbox.readPage(
                request.takesOver()
                        || (!candidates.isEmpty()
                                && candidates.getFirst().getIdentity().name().equals(request.coordinatorName())),
                space.getRowCount());
    }

    Snapshot createSnapshot() {
        return new Snapshot(
                lastStatementId,
                statementsByKey.values().stream()
                        .map(OpenStatement::createSnapshot)
                        .toList(),
                outbox.createSnapshot(),
                new TreeMap<>(omittedCountsByTeam),
                space.createSnapshot());
    }

    /** Ids follow the clock, so that the rows of a restored history keep theirs in another cluster. */
    private long allocateStatementId() {
        lastStatementId = Math.max(lastStatementId + 1, context.wallTimeMillis * STATEMENT_IDS_PER_MILLISECOND);
        return lastStatementId;
    }

    ReadResult.AuditUsage getUsage(String team) {
        long limitBytes = space.getLimitBytes();
        return new ReadResult.AuditUsage(
                outbox.getByteCount(team),
                space.getByteCount(team),
                limitBytes == AuditSpace.NO_LIMIT ? null : limitBytes);
    }

    @Nullable
    Actor findActor(long statementKey) {
        OpenStatement statement = statementsByKey.get(statementKey);
        return statement == null ? null : statement.details.actor();
    }

    private @Nullable OpenStatement findStatement(QueryRequest request) {
        return request.details() == null
                ? null
                : statementsByKey.get(request.details().key());
    }

    private OpenStatement openStatement(CoordinatorRecord coordinator, StatementDetails details, Catalog catalog) {
        OpenStatement statement = statementsByKey.get(details.key());
        if (statement == null) {
            statement = new OpenStatement(
                    allocateStatementId(),
                    details,
                    getTeamVersion(catalog, details.actor().team()),
                    coordinator);
            statement.isOrphaned = !coordinator.hasLease();
            addStatement(statement);
        }
        return statement;
    }

    private void addStatement(OpenStatement statement) {
        statementsByKey.put(statement.details.key(), statement);
        outbox.addBytes(statement.details.actor(), statement.countHeldBytes());
    }

    private void updateStatement(OpenStatement statement, Consumer<OpenStatement> update) {
        outbox.addBytes(statement.details.actor(), -statement.countHeldBytes());
        update.accept(statement);
        if (statement.liveTicketCount == 0 && (statement.end != null || statement.isOrphaned)) {
            outbox.addRecord(statement.createRecord(context.wallTimeMillis, context.clusterVersion));
            statement.hasRecord = true;
            if (statement.end != null) {
                statementsByKey.remove(statement.details.key());
            }
        }
        outbox.addBytes(statement.details.actor(), statement.countHeldBytes());
    }

    private static long getTeamVersion(Catalog catalog, String name) {
        Team team = catalog.teams().get(name);
        return team == null ? -1 : team.creationVersion();
    }
}
