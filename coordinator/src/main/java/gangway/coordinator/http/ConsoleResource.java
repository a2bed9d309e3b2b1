package gangway.coordinator.http;

import static java.net.HttpURLConnection.HTTP_OK;

import com.google.common.primitives.Longs;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Team;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Ticket;
import gangway.coordinator.administration.TeamChanges;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.CommandFuture;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.execution.QueryProfile;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.monitoring.ClusterOverview;
import gangway.coordinator.monitoring.QueueHistory;
import gangway.coordinator.monitoring.SharedRead;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.security.Identity;
import gangway.coordinator.security.StatementAuditLog;
import gangway.coordinator.state.Preconditions;
import gangway.coordinator.system.ClusterReader;
import gangway.sql.syntax.Option;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The requests of the console's script. They are not a public interface; {@code types.d.ts} declares the replies. */
final class ConsoleResource {
    static final String PATH_PREFIX = "/console/api/";

    private static final long COMMIT_REPLY_TIMEOUT_MILLIS = 500;

    record ClusterReply(ClusterOverview overview, long ageMillis) {}

    private final QueryService queries;
    private final ControlPlane controlPlane;
    private final ClusterReader reader;
    private final TicketResource tickets;
    private final SharedRead<ClusterOverview> monitor;
    private final QueueHistory history;
    private final Authenticator authenticator;
    private final SharedRead<ReadResult.Tickets> queueHeads;

    ConsoleResource(
            QueryService queries,
            TicketResource tickets,
            SharedRead<ClusterOverview> monitor,
            QueueHistory history,
            Authenticator authenticator) {
        this.queries = queries;
        this.tickets = tickets;
        this.monitor = monitor;
        this.history = history;
        this.authenticator = authenticator;
        controlPlane = queries.getControlPlane();
        reader = new ClusterReader(controlPlane);
        queueHeads = new SharedRead<>(() -> Blocking.awaitFuture(
                controlPlane.readState(new ReadRequest.ListQueueHeads(), ReadResult.Tickets.class)));
    }

    void routeRequest(Exchange exchange, Identity identity) throws IOException {
        String name = exchange.getPath().substring(PATH_PREFIX.length());
        exchange.checkMethod(name.equals("team") ? "PATCH" : "GET");
        String team = exchange.findParameter("team");
        Object reply = switch (name) {
            case "identity" -> identity;
            case "cluster" -> describeCluster(identity);
            case "history" -> history.listPoints(team, parsePeriod(exchange));
            case "queue-heads" -> formatTickets(ClusterReader.filterVisible(queueHeads.getLatestValue(), identity));
            case "tickets" ->
                formatTickets(TicketSearch.parseParameters(exchange).findTickets(reader, identity));
            case "ticket" -> describeTicket(tickets.requireTicket(parseTicketId(exchange), identity), identity);
            case "team" -> alterTeam(exchange, identity);
            default -> throw exchange.createUnknownPath();
        };
        exchange.sendJson(HTTP_OK, reply);
    }

    private ClusterReply describeCluster(Identity identity) {
        ClusterOverview overview = monitor.getLatestValue().filterReadableTables(createAccess(identity));
        return new ClusterReply(overview, System.currentTimeMillis() - overview.timeMillis());
    }

    private AccessControl createAccess(Identity identity) {
        return new AccessControl(identity, controlPlane.getCatalog(), !authenticator.isPasswordRequired());
    }

    private List<ObjectNode> formatTickets(List<Ticket> list) {
        return list.stream().map(tickets::formatTicket).toList();
    }

    private ObjectNode describeTicket(Ticket ticket, Identity identity) {
        QueryProfile profile = queries.getProfiles().fetchProfile(ticket);
        // The row counts of a profile include the rows that a view removes.
        AccessControl access = createAccess(identity);
        boolean showsProfile = profile != null
                && identity.canSeeOutput(ticket)
                && (identity.isAdministrator()
                        || profile.scannedTableIds().stream().allMatch(access::canReadTable));
        ClusterReader.TicketOwner blocker = ticket.queueStatus() == null
                ? null
                : reader.findTicketOwner(ticket.queueStatus().blockedByTicketId());
        return tickets.formatTicket(ticket)
                .put("blocked_by_team", blocker == null ? null : blocker.team())
                .put(
                        "is_blocker_visible",
                        blocker != null && identity.canSeeStatement(blocker.team(), blocker.isPrivileged()))
                .putPOJO("profile", showsProfile ? profile : null);
    }

    private Team alterTeam(Exchange exchange, Identity identity) {
        String name = exchange.requireParameter("team").text();
        // The body is read without a transfer permit, which only an administrator is trusted with.
        JsonNode fields = identity.isAdministrator() ? exchange.readJson() : Exchange.MAPPER.createObjectNode();
        String sql = "ALTER TEAM " + name + " " + fields;
        return queries.getAuditReporter()
                .recordAction(
                        identity,
                        exchange.getClientAddress(),
                        sql,
                        () -> commitTeamChange(identity, name, fields, sql));
    }

    /** Applies {@code is_paused} and the options of {@code ALTER TEAM}, and returns the team as committed. */
    private Team commitTeamChange(Identity identity, String name, JsonNode fields, String sql) {
        if (!identity.isAdministrator()) {
            throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "must be an administrator to alter a team");
        }
        Catalog before = controlPlane.getCatalog();
        StatementAuditLog.logStatement(identity, sql);
        List<CatalogChange> changes = Preconditions.guardChanges(
                new AccessControl(identity, before, !authenticator.isPasswordRequired()),
                parseTeamChanges(name, fields));
        CommandFuture commit = controlPlane.commitTransaction(changes, List.of());
        // The reply to a lowered limit waits until the team is within it, which can take max_run_time. A barrier is
        // applied after the commit, so its reply already has the change.
        Catalog catalog;
        try {
            catalog = ClusterReader.awaitReply(controlPlane.synchronizeCatalog());
        } catch (SqlException _) {
            catalog = ClusterReader.awaitReply(commit, Duration.ZERO);
        }
        Team team = Blocking.awaitFuture(
                        commit.copy().completeOnTimeout(catalog, COMMIT_REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                .teams()
                .get(name);
        if (team == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "team \"%s\" does not exist".formatted(name));
        }
        monitor.awaitNewValue();
        return team;
    }

    private static List<CatalogChange> parseTeamChanges(String team, JsonNode fields) {
        List<CatalogChange> changes = new ArrayList<>();
        List<Option> options = new ArrayList<>();
        for (Map.Entry<String, JsonNode> field : fields.properties()) {
            JsonNode value = field.getValue();
            Option option =
                    new Option(field.getKey(), List.of(value.isString() ? value.stringValue() : value.toString()), 0);
            if (option.name().equals("is_paused")) {
                changes.add(new CatalogChange.SetTeamPaused(team, option.requireBoolean()));
            } else {
                options.add(option);
            }
        }
        changes.add(new CatalogChange.AlterTeam(team, TeamChanges.parseOptions(options)));
        return changes;
    }

    private static Duration parsePeriod(Exchange exchange) {
        return Duration.ofSeconds(exchange.requireParameter("seconds")
                .parseInteger(1, Math.toIntExact(QueueHistory.RETENTION.toSeconds())));
    }

    private static long parseTicketId(Exchange exchange) {
        String text = exchange.requireParameter("id").text();
        Long ticketId = Longs.tryParse(text);
        if (ticketId == null) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "a ticket id must be an integer, got \"%s\"".formatted(text));
        }
        return ticketId;
    }
}
