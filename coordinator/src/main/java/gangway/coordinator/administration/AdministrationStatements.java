package gangway.coordinator.administration;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Worker;
import gangway.control.coordinator.ManagerStatus;
import gangway.control.protocol.Command;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.activity.SnapshotHolders;
import gangway.coordinator.audit.AuditEraser;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.CommandFuture;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.execution.TextEraser;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.security.Identity;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.TransactionStatus;
import gangway.expression.text.SqlQuoting;
import gangway.sql.syntax.AdministrationStatement;
import java.time.Duration;
import java.util.List;

/** Runs one administration statement. None needs a ticket, so they work while every queue is full. */
public final class AdministrationStatements {
    private static final String FINISHED_TICKETS_SQL =
            "SELECT ticket_id FROM gangway.tickets WHERE state NOT IN ('queued', 'running')";

    private static final Duration FILE_CHECK_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FILE_CHECK_POLL_INTERVAL = Duration.ofMillis(200);

    private final SessionState session;
    private final QueryRunner queries;

    public AdministrationStatements(SessionState session, QueryRunner queries) {
        this.session = session;
        this.queries = queries;
    }

    /** Returns the command tag. */
    public String executeStatement(AdministrationStatement statement) {
        return session.executeOnFixedCatalog(() -> dispatchStatement(statement));
    }

    private String dispatchStatement(AdministrationStatement statement) {
        CatalogView view = session.getCatalogView();
        Catalog catalog = view.getCatalog();
        UserChanges users = createUserChanges();
        return switch (statement) {
            case AdministrationStatement.CreateTeam create ->
                applyAsAdministrator("CREATE TEAM", TeamChanges.createTeam(create));
            case AdministrationStatement.AlterTeam alter ->
                applyAsAdministrator(
                        "ALTER TEAM",
                        new CatalogChange.AlterTeam(alter.name(), TeamChanges.parseOptions(alter.options())));
            case AdministrationStatement.PauseTeam pause ->
                applyAsAdministrator("ALTER TEAM", new CatalogChange.SetTeamPaused(pause.name(), pause.isPaused()));
            case AdministrationStatement.DropTeam drop
            when drop.ifExists() && !catalog.teams().containsKey(drop.name()) -> skipDrop("team", drop.name());
            case AdministrationStatement.DropTeam drop ->
                applyChanges("DROP TEAM", TeamChanges.dropTeam(view.getAccess(), drop.name()));
            case AdministrationStatement.CreateUser create ->
                applyChanges(
                        "CREATE ROLE",
                        users.createUser(
                                create, session.getServices().getControlPlane().allocateObjectId()));
            case AdministrationStatement.AlterUserSetting alter ->
                applyChanges("ALTER ROLE", users.changeSetting(alter));
            case AdministrationStatement.AlterUser alter -> applyChanges("ALTER ROLE", List.of(users.alterUser(alter)));
            case AdministrationStatement.DropUser drop
            when drop.ifExists() && !catalog.users().containsKey(drop.name()) -> skipDrop("role", drop.name());
            case AdministrationStatement.DropUser drop -> applyChanges("DROP ROLE", users.dropUser(drop.name()));
            case AdministrationStatement.ChangeSchemaCreation change -> {
                view.getAccess().requireAdministrator("change privileges on the database");
                yield applyChanges(
                        change.isGrant() ? "GRANT" : "REVOKE",
                        change.teams().stream()
                                .<CatalogChange>map(
                                        team -> new CatalogChange.AllowSchemaCreation(team, change.isGrant()))
                                .toList());
            }
            case AdministrationStatement.ChangeMembership change -> changeMembership(change);
            case AdministrationStatement.ChangePrivileges change ->
                applyChanges(change.isGrant() ? "GRANT" : "REVOKE", PrivilegeChanges.planChanges(view, change));
            case AdministrationStatement.AlterDefaultPrivileges alter ->
                applyChanges("ALTER DEFAULT PRIVILEGES", PrivilegeChanges.planDefaultChanges(view, alter));
            case AdministrationStatement.CreateLocation create ->
                applyAsAdministrator("CREATE LOCATION", LocationChanges.createLocation(create));
            case AdministrationStatement.DropLocation drop
            when drop.ifExists() && !catalog.external().locations().containsKey(drop.name()) ->
                skipDrop("location", drop.name());
            case AdministrationStatement.DropLocation drop ->
                applyAsAdministrator("DROP LOCATION", new CatalogChange.DropLocation(drop.name()));
            case AdministrationStatement.DrainNode drain -> drainNode(drain.name());
            case AdministrationStatement.DropNode drop -> dropNode(drop.name());
            case AdministrationStatement.AddManager add -> new ClusterChanges(session).addManager(add.address());
            case AdministrationStatement.FinalizeUpgrade _ -> new ClusterChanges(session).finalizeUpgrade();
            case AdministrationStatement.AlterTicket alter -> {
                createTicketChanges(view.getAccess().identity())
                        .setPriority(alter.ticketId(), TicketChanges.parseOptions(alter.options()));
                yield "ALTER TICKET";
            }
            case AdministrationStatement.CancelTicket cancel ->
                cancelTicket(view.getAccess().identity(), cancel.ticketId());
            case AdministrationStatement.CancelTickets cancel ->
                cancelMatchingTickets(view.getAccess().identity(), cancel.conditionText());
            case AdministrationStatement.EraseTickets erase -> eraseTickets(erase.conditionText());
        };
    }

    private UserChanges createUserChanges() {
        return new UserChanges(
                session.getCatalogView().getAccess(),
                session.getServices().authenticator(),
                session.getValues(List.of()));
    }

    /** Each change replaces a whole user, so it is planned after the one before it. */
    private String changeMembership(AdministrationStatement.ChangeMembership statement) {
        String command = statement.isGrant() ? "GRANT ROLE" : "REVOKE ROLE";
        for (AdministrationStatement.Grantee member : statement.members()) {
            for (String name : statement.names()) {
                applyChanges(command, createUserChanges().changeMembership(name, member, statement.isGrant()));
            }
        }
        return command;
    }

    private String drainNode(String name) {
        session.getCatalogView().getAccess().requireAdministrator("run ALTER NODE");
        ControlPlane controlPlane = session.getServices().getControlPlane();
        if (session.getCancellation().awaitFuture(controlPlane.listLiveCoordinators()).stream()
                .noneMatch(coordinator -> coordinator.identity().name().equals(name))) {
            return applyChanges("ALTER NODE", List.of(new CatalogChange.DrainWorker(name)));
        }
        if (session.getTransaction().getStatus() != TransactionStatus.IDLE) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "a coordinator cannot be drained inside a transaction block");
        }
        session.getCancellation().awaitFuture(controlPlane.sendConfirmedCommand(new Command.DrainCoordinator(name)));
        return "ALTER NODE";
    }

    private String dropNode(String name) {
        session.getCatalogView().getAccess().requireAdministrator("run DROP NODE");
        if (new ClusterChanges(session).tryDropManager(name)) {
            return "DROP NODE";
        }
        for (ManagerStatus manager : session.getServices().getControlPlane().listManagers()) {
            if (!manager.isAlive() && session.getTransaction().getCatalog().isDrainDue(name)) {
                throw new SqlException(
                        SqlState.OBJECT_IN_USE,
                        "the drain of worker \"%s\" waits for the manager at %s, which is down"
                                .formatted(name, manager.address()),
                        "A forced recovery from its log may need the worker's files. Start it, with an empty directory if its disk is lost, or replace it.");
            }
        }
        boolean isDrained = session.getTransaction().getCatalog().workers().stream()
                .anyMatch(worker -> worker.getName().equals(name) && worker.membership() == Worker.Membership.DRAINED);
        List<Integer> verifiedWorkerIndexes = isDrained ? List.of() : awaitFileChecks(name);
        return applyChanges(
                "DROP NODE",
                List.of(new CatalogChange.DropWorker(
                        name,
                        /* ignoresLostFiles= */ true,
                        /* protectsLastWorker= */ true,
                        /* protectsLastReplica= */ true,
                        verifiedWorkerIndexes)));
    }

    /**
     * The commit judges the other replicas by the catalog, which shows a worker's losses only after its check.
     *
     * @return the indexes of the workers that have also verified their checksums for a committed drain
     */
    private List<Integer> awaitFileChecks(String droppedName) {
        long deadlineNanos = System.nanoTime() + FILE_CHECK_TIMEOUT.toNanos();
        ControlPlane controlPlane = session.getServices().getControlPlane();
        while (true) {
            ReadResult.UncheckedWorkers workers = session.getCancellation()
                    .awaitFuture(controlPlane.readState(
                            new ReadRequest.ListUncheckedWorkers(), ReadResult.UncheckedWorkers.class));
            String uncheckedName = Iterables.find(workers.names(), name -> !name.equals(droppedName), null);
            if (uncheckedName == null) {
                return workers.verifiedWorkerIndexes();
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new SqlException(
                        SqlState.OBJECT_IN_USE,
                        "cannot drop worker \"%s\" because worker \"%s\" is still checking its files"
                                .formatted(droppedName, uncheckedName),
                        "Run the statement again later.");
            }
            Blocking.sleep(FILE_CHECK_POLL_INTERVAL);
        }
    }

    private String applyAsAdministrator(String command, CatalogChange change) {
        session.getCatalogView().getAccess().requireAdministrator("run " + command);
        return applyChanges(command, List.of(change));
    }

    private String applyChanges(String command, List<CatalogChange> changes) {
        session.getTransaction().requireWritable(command);
        changes.forEach(session.getTransaction()::addChange);
        return command;
    }

    private String skipDrop(String kind, String name) {
        session.sendNotice("%s \"%s\" does not exist, skipping".formatted(kind, name));
        return "DROP " + Ascii.toUpperCase(kind);
    }

    private TicketChanges createTicketChanges(Identity identity) {
        return new TicketChanges(
                session.getServices().getControlPlane(), identity, session.getCancellation()::awaitFuture);
    }

    private String cancelTicket(Identity identity, long ticketId) {
        if (!identity.canActFor(
                createTicketChanges(identity).readTicket(ticketId).team())) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied to cancel ticket %s of another team".formatted(ticketId));
        }
        cancelTickets(identity, List.of(ticketId));
        return "CANCEL TICKET";
    }

    private String cancelMatchingTickets(Identity identity, String conditionSql) {
        // The newest go first, so that cancelling a running ticket does not admit one that is about to be cancelled.
        List<Long> ticketIds = queries
                .queryRows(
                        "SELECT ticket_id, team FROM gangway.tickets WHERE state IN ('queued', 'running') AND (%s) ORDER BY ticket_id DESC"
                                .formatted(conditionSql))
                .stream()
                .filter(row -> identity.canActFor((String) requireNonNull(row.get(1))))
                .map(row -> (Long) requireNonNull(row.getFirst()))
                .toList();
        cancelTickets(identity, ticketIds);
        return "CANCEL TICKETS " + ticketIds.size();
    }

    private String eraseTickets(String conditionSql) {
        session.getCatalogView().getAccess().requireAdministrator("run ERASE");
        session.getTransaction().requireSingleStatement("ERASE");
        session.getTransaction().requireWritable("ERASE");
        List<Long> selectedIds = listFinishedTicketIds(conditionSql);
        long rowCount = new AuditEraser(session, queries.getDirectory()).eraseStatements(conditionSql, selectedIds);
        long erasedVersion =
                session.getServices().getControlPlane().getCatalog().version();
        if (rowCount > 0) {
            session.sendNotice("erased %s statements in gangway.query_history".formatted(rowCount));
        }
        // A condition that reads a stored table has had a ticket of its own, whose end precedes this barrier.
        session.synchronizeCatalog();
        // No condition can match a discarded text, which the record of a request id may still have.
        List<Long> impliedIds = listFinishedTicketIds(
                "sql = '' OR (backend_pid = pg_backend_pid() AND (starts_with(sql, %s) OR starts_with(sql, %s)))"
                        .formatted(
                                SqlQuoting.quoteLiteral(FINISHED_TICKETS_SQL),
                                SqlQuoting.quoteLiteral(AuditEraser.SQL_PREFIX)));
        List<Long> ticketIds = ImmutableList.copyOf(Iterables.concat(selectedIds, impliedIds));
        TextEraser eraser = session.getServices().queries().getEraser();
        ControlPlane controlPlane = session.getServices().getControlPlane();
        eraser.eraseTickets(controlPlane, ticketIds, session.getCancellation()::throwIfCanceled);
        List<String> absentNames = eraser.checkRemainingCopies(controlPlane);
        if (!absentNames.isEmpty()) {
            session.sendWarning(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "these nodes do not answer, and keep their copies until they return: "
                            + String.join(", ", absentNames));
        }
        new SnapshotHolders(session, queries.getDirectory()).awaitRelease(erasedVersion);
        return "ERASE TICKETS " + selectedIds.size();
    }

    private List<Long> listFinishedTicketIds(String conditionSql) {
        return Lists.transform(queries.queryRows("%s AND (%s)".formatted(FINISHED_TICKETS_SQL, conditionSql)), row ->
                (Long) requireNonNull(row.getFirst()));
    }

    private void cancelTickets(Identity identity, List<Long> ticketIds) {
        SqlError cause = new SqlError(
                SqlState.QUERY_CANCELED,
                "canceling statement due to a request of user \"%s\"".formatted(identity.userName()));
        List<CommandFuture> replies = ticketIds.stream()
                .map(ticketId -> session.getServices().getControlPlane().cancelTicket(ticketId, cause))
                .toList();
        replies.forEach(session.getCancellation()::awaitFuture);
    }
}
