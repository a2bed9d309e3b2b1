package gangway.control.state;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.admission.AdmissionScheduler;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CatalogUsage;
import gangway.control.catalog.CommitClock;
import gangway.control.catalog.LayoutRules;
import gangway.control.catalog.StorageLimits;
import gangway.control.catalog.Table;
import gangway.control.catalog.User;
import gangway.control.protocol.Command;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** Validates and applies the commits of transactions, and answers them. */
final class CommitProcessor {
    private final ApplyContext context;
    private final AdmissionScheduler scheduler;
    private final CoordinatorRegistry coordinators;
    private final TicketRegistry tickets;
    private final TicketOwnership ownership;
    private final ReplicatedCatalog catalogs;
    private final StateMemory memory;
    private final SnapshotPins pins;
    private final List<DeferredReply> deferredReplies;

    CommitProcessor(
            AdmissionScheduler scheduler,
            TicketOwnership ownership,
            ReplicatedCatalog catalogs,
            StateMemory memory,
            SnapshotPins pins,
            List<DeferredReply> deferredReplies) {
        this.scheduler = scheduler;
        this.ownership = ownership;
        this.catalogs = catalogs;
        this.memory = memory;
        this.pins = pins;
        this.deferredReplies = new ArrayList<>(deferredReplies);
        context = ownership.context();
        coordinators = ownership.coordinators();
        tickets = ownership.tickets();
    }

    void commitTransaction(int coordinatorId, Command.CommitTransaction commit) {
        Catalog catalog = catalogs.getCatalog();
        tickets.requests.expireCommits();
        List<CatalogChange> changes = appendHistoryTrims(commit);
        List<CatalogChange.AuditChange> auditChanges =
                ImmutableList.copyOf(Iterables.filter(changes, CatalogChange.AuditChange.class));
        changes.removeIf(CatalogChange.AuditChange.class::isInstance);
        prependRetention(changes);
        prependCommitTime(changes);
        Catalog newCatalog;
        CatalogUsage.Change usageChange;
        try {
            validateTransaction(commit);
            tickets.audit.checkCommit(auditChanges);
            newCatalog = catalog.applyChanges(changes);
            StorageLimits.checkChanges(catalog, changes, newCatalog);
            usageChange = catalogs.usage.measureChange(catalog, newCatalog);
            memory.checkCommit(commit, usageChange);
        } catch (RuntimeException exception) {
            // Validation changes nothing. A malformed commit must fail alone, not stop every manager at each replay.
            SqlError error = SqlError.fromThrowable(exception);
            if (error.kind() == ErrorKind.WRITE_CONFLICT) {
                ownership.requeueDetachedWrites(commit.writeIds(), error);
            }
            if (error.kind() != ErrorKind.OUTDATED_COPY) {
                tickets.closeWrites(commit.writeIds(), error);
            }
            coordinators.sendReply(coordinatorId, commit.requestId(), context.stateIndex, error);
            return;
        }
        tickets.audit.applyCommit(coordinatorId, auditChanges, catalog);
        tickets.closeWrites(commit.writeIds(), null);
        if (commit.request() != null) {
            tickets.requests.recordCommit(commit.request());
        }
        catalogs.publishCatalog(newCatalog, changes, usageChange);
        List<String> teamsAboveLimit = new ArrayList<>();
        for (CatalogChange change : commit.changes()) {
            if (change instanceof CatalogChange.AlterTeam alter
                    && alter.options().threadLimit() != null
                    && !scheduler.isWithinLimit(alter.name())) {
                teamsAboveLimit.add(alter.name());
            }
        }
        if (teamsAboveLimit.isEmpty()) {
            coordinators.sendReply(coordinatorId, commit.requestId(), context.stateIndex, null);
        } else {
            deferredReplies.add(new DeferredReply(coordinatorId, commit.requestId(), teamsAboveLimit));
        }
    }

    void sendDeferredReplies() {
        for (Iterator<DeferredReply> replies = deferredReplies.iterator(); replies.hasNext(); ) {
            DeferredReply reply = replies.next();
            if (reply.teams().stream().allMatch(scheduler::isWithinLimit)) {
                replies.remove();
                coordinators.sendReply(reply.coordinatorId(), reply.requestId(), context.stateIndex, null);
            }
        }
    }

    List<DeferredReply> listDeferredReplies() {
        return List.copyOf(deferredReplies);
    }

    boolean hasDeferredReplies() {
        return !deferredReplies.isEmpty();
    }

    /** Returns the commit's changes, and for each written table the removal of the history that no other write needs. */
    private List<CatalogChange> appendHistoryTrims(Command.CommitTransaction commit) {
        List<CatalogChange> changes = new ArrayList<>(commit.changes());
        Set<Long> closingWriteIds = new HashSet<>(commit.writeIds());
        Set<Long> tableIds = new HashSet<>();
        for (CatalogChange.AppendWrite write : Iterables.filter(commit.changes(), CatalogChange.AppendWrite.class)) {
            if (tableIds.add(write.tableId())) {
                changes.add(new CatalogChange.TrimHistory(
                        write.tableId(),
                        Math.min(
                                pins.getOldestCatalogVersion(),
                                tickets.writes.getOldestReadVersion(write.tableId(), closingWriteIds))));
            }
        }
        return changes;
    }

    /** Makes a commit that may remove files retain them. Only the leader learns whether it reaches every log. */
    private void prependRetention(List<CatalogChange> changes) {
        if (context.ruleVersion > 1 && Iterables.any(changes, CommitProcessor::mayRemoveFiles)) {
            boolean includesOwnWrites = context.clusterVersion >= 2 && dropsChangedTable(changes);
            changes.addFirst(
                    new CatalogChange.RetainFiles(catalogs.getCatalog().version() + (includesOwnWrites ? 1 : 0)));
        }
    }

    /** Returns whether {@code changes} drop a committed table after they have changed its rows or columns. */
    private boolean dropsChangedTable(List<CatalogChange> changes) {
        Set<Long> changedTableIds = new HashSet<>();
        for (CatalogChange change : changes) {
            if (change instanceof CatalogChange.AppendWrite write) {
                changedTableIds.add(write.tableId());
            } else if (change instanceof CatalogChange.TruncateTable(long tableId)) {
                changedTableIds.add(tableId);
            } else if (change instanceof CatalogChange.AlterTable alter) {
                changedTableIds.add(alter.definition().id());
            } else if (change instanceof CatalogChange.DropRelation(long relationId)
                    && changedTableIds.contains(relationId)
                    && catalogs.getCatalog().tables().containsKey(relationId)) {
                return true;
            }
        }
        return false;
    }

    /** The commits of release 0.5.0 and earlier propose no time, so their replay leaves the clock stopped. */
    private void prependCommitTime(List<CatalogChange> changes) {
        CommitClock clock = catalogs.getCatalog().history().clock();
        CatalogChange.ProposeCommitTime proposal =
                Iterables.getFirst(Iterables.filter(changes, CatalogChange.ProposeCommitTime.class), null);
        if (proposal != null || (clock.isRunning() && !changes.isEmpty())) {
            changes.removeIf(CatalogChange.ProposeCommitTime.class::isInstance);
            changes.addFirst(new CatalogChange.SetCommitTime(
                    clock.advance(proposal, context.wallTimeMillis, context.clusterTimeMillis, context.clusterVersion),
                    context.clusterVersion >= 2 ? context.clusterVersion : 0));
        }
    }

    private static boolean mayRemoveFiles(CatalogChange change) {
        return change instanceof CatalogChange.TruncateTable
                || change instanceof CatalogChange.DropRelation
                || change instanceof CatalogChange.SwapLayout
                || (change instanceof CatalogChange.AppendWrite write && write.isCompaction());
    }

    private void validateTransaction(Command.CommitTransaction commit) {
        // This comes first, because a repeat may well conflict with its original.
        if (commit.request() != null) {
            tickets.requests.checkCommit(commit.request());
        }
        if (!commit.writeIds().stream().allMatch(tickets.writes::canCommitWrite)) {
            throw new SqlException(TicketErrors.INTENT_CLOSED);
        }
        Set<Long> writeIds = new HashSet<>(commit.writeIds());
        for (CatalogChange change : commit.changes()) {
            if (change instanceof CatalogChange.AppendHistory append && append.write() != null) {
                requireWriteId(append.write(), writeIds);
            }
            if (change instanceof CatalogChange.AppendWrite write) {
                requireWriteId(write, writeIds);
            }
            if (change instanceof CatalogChange.SwapLayout swap) {
                swap.writes().forEach(write -> requireWriteId(write, writeIds));
                Table table = catalogs.getCatalog().tables().get(swap.tableId());
                if (table != null
                        && swap.yieldsToWrites()
                        && !tickets.writes.listWriteIds(List.of(swap.tableId())).isEmpty()) {
                    throw LayoutRules.createOutdatedCopyError(table);
                }
            }

            if (change instanceof CatalogChange.RequireLogin login && context.clusterVersion >= 2) {
                checkExpiry(login.userName());
            }
            if (change instanceof CatalogChange.DropTeam(String name) && tickets.hasTickets(name)) {
                throw new SqlException(
                        SqlState.OBJECT_IN_USE,
                        "team \"%s\" has unfinished tickets".formatted(name),
                        "Cancel them with CANCEL TICKETS.");
            }
        }
    }

    /** A {@link Catalog} has no clock, and a coordinator's replica may lack the latest {@code VALID UNTIL}. */
    private void checkExpiry(String userName) {
        User user = catalogs.getCatalog().users().get(userName);
        if (user != null && user.access().isExpired(context.wallTimeMillis)) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "user \"%s\" has expired".formatted(userName));
        }
    }

    private static void requireWriteId(CatalogChange.AppendWrite write, Set<Long> writeIds) {
        if (!writeIds.contains(write.writeId())) {
            throw new SqlException(
                    SqlState.INTERNAL_ERROR,
                    "writeId %s is not among the commit's writeIds %s".formatted(write.writeId(), writeIds));
        }
    }
}
