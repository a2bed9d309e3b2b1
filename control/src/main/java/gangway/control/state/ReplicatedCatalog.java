package gangway.control.state;

import gangway.control.admission.AdmissionScheduler;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CatalogUsage;
import gangway.control.catalog.WriteHistoryIndex;
import gangway.control.protocol.Event;
import java.util.List;
import java.util.Map;

/** The committed catalog. It passes each change to the coordinators, the scheduler and the tickets. */
final class ReplicatedCatalog {
    final CatalogUsage usage;

    private final ApplyContext context;
    private final AdmissionScheduler scheduler;
    private final CoordinatorRegistry coordinators;
    private final TicketRegistry tickets;
    private final WriteHistoryIndex writeHistories;
    private Catalog catalog;
    private long availableWriteHistoryBytes = Long.MAX_VALUE;

    ReplicatedCatalog(
            ApplyContext context,
            AdmissionScheduler scheduler,
            CoordinatorRegistry coordinators,
            TicketRegistry tickets,
            Catalog catalog) {
        this.context = context;
        this.scheduler = scheduler;
        this.coordinators = coordinators;
        this.tickets = tickets;
        this.catalog = catalog;
        writeHistories = new WriteHistoryIndex(catalog);
        usage = new CatalogUsage(catalog);
    }

    Catalog getCatalog() {
        return catalog;
    }

    /** Publishes changes that the managers have made themselves, and that therefore apply. */
    void applyChanges(List<CatalogChange> changes) {
        if (!changes.isEmpty()) {
            Catalog newCatalog = catalog.applyChanges(changes);
            publishCatalog(newCatalog, changes, usage.measureChange(catalog, newCatalog));
        }
    }

    /** {@code newCatalog} and {@code usageChange} are the result of {@code changes}. */
    void publishCatalog(Catalog newCatalog, List<CatalogChange> changes, CatalogUsage.Change usageChange) {
        if (changes.isEmpty()) {
            return;
        }
        boolean hasNewTeams = !newCatalog.teams().equals(catalog.teams());
        boolean hasNewWorkers = !newCatalog.workers().equals(catalog.workers());
        catalog = newCatalog;
        usage.applyChange(usageChange);
        writeHistories.trackChanges(catalog, changes);
        Event event = new Event.CatalogChanged(changes);
        coordinators.listLeaseHolders().forEach(holder -> coordinators.sendEvent(holder.getCoordinatorId(), event));
        if (hasNewTeams) {
            tickets.usage.retainTeams(catalog.teams().keySet());
            scheduler.setTeams(catalog.teams());
            tickets.deadlines.updateRunDeadlines();
            catalog.teams().values().stream()
                    .filter(team -> team.creationVersion() == catalog.version())
                    .forEach(team -> detachEarlierTeam(team.name()));
        }
        if (hasNewTeams || hasNewWorkers) {
            tickets.revalidatePlans(catalog.workers());
        }
    }

    long getWriteHistoryBytes() {
        return writeHistories.getTotalBytes();
    }

    void setAvailableWriteHistoryBytes(long byteCount) {
        availableWriteHistoryBytes = byteCount;
    }

    /** From rule version 4, the write histories of all tables have a common limit. */
    void limitWriteHistories() {
        if (context.ruleVersion > 3) {
            List<CatalogChange> changes = writeHistories.planReductions(
                    catalog, availableWriteHistoryBytes, tickets.writes::getOldestReadVersionsByTableId);
            applyChanges(changes);
        }
    }

    /** Returns up to {@code maxCount} changes that remove write history which no snapshot or open write needs. */
    List<CatalogChange> planHistoryReleases(int maxCount, long oldestPinnedVersion) {
        // The changes are applied later, when writes that start after this version may be open.
        long pinnedVersion = Math.min(oldestPinnedVersion, catalog.version());
        Map<Long, Long> readVersionsByTableId = tickets.writes.getOldestReadVersionsByTableId();
        return writeHistories.planReleases(
                catalog,
                tableId -> Math.min(pinnedVersion, readVersionsByTableId.getOrDefault(tableId, Long.MAX_VALUE)),
                maxCount);
    }

    /** Keeps a new team from inheriting the tickets, results, request ids and usage of a dropped team of its name. */
    private void detachEarlierTeam(String name) {
        tickets.usage.removeTeam(name);
        tickets.history.restrictTickets(name);
        tickets.requests.detachTeam(name);
    }
}
