package gangway.control.state;

import gangway.columnar.KeyHash;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.ChangeQueue;
import gangway.control.catalog.PlacementGroup;
import gangway.control.catalog.Table;
import gangway.control.catalog.Team;
import gangway.control.catalog.Worker;
import gangway.control.protocol.Event;
import gangway.control.ticket.Grant;
import gangway.plan.ResourceVector;
import java.util.List;

/**
 * Hashes the outcome of one log entry: the events that it sent, the state's counters, and what it changed in the catalog. The
 * next entry carries the leader's value, so a manager with other rules stops at the first entry on which they differ.
 *
 * <p>Its cost follows the entry and not the state. It omits messages and statistics, which releases may word or compute differently.
 * The hashed values are part of the cluster version.
 */
final class StateHasher {
    private long hash;

    void addValue(long value) {
        hash = KeyHash.combineHashes(hash, KeyHash.hashLong(value));
    }

    void addEvent(int coordinatorId, Event event) {
        addValue(coordinatorId);
        addValue(event.getClass().getSimpleName().hashCode());
        switch (event) {
            case Event.TicketAccepted accepted -> addValue(accepted.ticketId());
            case Event.TicketJoined joined -> addValue(joined.ticketId());
            case Event.TicketAdopted adopted -> addValue(adopted.ticketId());
            case Event.TicketRevoked revoked -> addValue(revoked.ticketId());
            case Event.TicketGranted(Grant grant) -> addGrant(grant);
            case Event.RequestCompleted completed -> {
                addValue(completed.requestId());
                addValue(completed.error() == null ? 0 : 1);
            }
            default -> {}
        }
    }

    void addCatalogChange(Catalog previous, Catalog current) {
        addValue(current.version());
        if (current.version() == previous.version()) {
            return;
        }
        List.of(current.schemas(), current.tables(), current.views(), current.users())
                .forEach(map -> addValue(map.size()));
        for (Team team : current.teams().values()) {
            addValue(team.settings().threadLimit());
        }
        for (Worker worker : current.workers()) {
            addValue(worker.registrationIndex());
            addValue(worker.acceptsTasks() ? 1 : 0);
        }
        for (ChangeQueue.Change change : current.tableChanges().listChangesAfter(previous.version())) {
            Table table = current.tables().get(change.tableId());
            addValue(change.tableId());
            if (table != null) {
                addValue(table.groupId());
                addValue(table.dataVersion());
                addValue(table.writes().getByteCount());
            }
        }
        for (PlacementGroup group : current.groups().values()) {
            PlacementGroup previousGroup = previous.groups().get(group.id());
            if (previousGroup == null || !previousGroup.shards().equals(group.shards())) {
                group.shards()
                        .forEach(shard -> shard.assignments().forEach(replica -> addValue(replica.workerIndex())));
            }
        }
    }

    /** Returns the hash of the values since the previous call. It is never 0. */
    long finishEntry() {
        long entryHash = hash | 1;
        hash = 0;
        return entryHash;
    }

    private void addGrant(Grant grant) {
        addValue(grant.ticketId());
        addValue(grant.grantIndex());
        for (ResourceVector.Run run : grant.vector().runs()) {
            addValue(run.firstWorker());
            addValue(run.workerCount());
            addValue(run.threadCount());
        }
    }
}
