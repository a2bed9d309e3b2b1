package gangway.control.state;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The write intents: the writes that have been granted, and have neither committed nor been aborted. */
final class OpenWrites {
    private final ApplyContext context;
    private final Map<Long, LiveTicket> ticketsByWriteId = new TreeMap<>();
    private final AbortedWrites abortedWrites = new AbortedWrites();

    OpenWrites(ApplyContext context) {
        this.context = context;
    }

    /** Replaces the ticket's intent with {@code writeId}, or with none if that is 0. */
    void setWriteId(LiveTicket ticket, long writeId) {
        ticketsByWriteId.remove(ticket.writeId);
        ticket.writeId = writeId;
        if (writeId != 0) {
            ticketsByWriteId.put(writeId, ticket);
        }
    }

    void closeIntent(LiveTicket ticket, boolean isCommitted) {
        if (ticket.writeId != 0 && !isCommitted) {
            abortedWrites.addWrite(ticket.writeId, context.stateIndex);
        }
        setWriteId(ticket, 0);
    }

    /** Returns the ticket of a write that has released its grant with success and whose intent is still open, or null. */
    @Nullable
    LiveTicket findCommittableTicket(long writeId) {
        LiveTicket ticket = ticketsByWriteId.get(writeId);
        return ticket != null && ticket.admission.getGrantIndex() == 0 ? ticket : null;
    }

    boolean canCommitWrite(long writeId) {
        return findCommittableTicket(writeId) != null;
    }

    /** Returns the oldest catalog version that another open write read to change rows of a table, or {@code Long.MAX_VALUE}. */
    long getOldestReadVersion(long tableId, Set<Long> ignoredWriteIds) {
        return ticketsByWriteId.values().stream()
                .filter(ticket ->
                        ticket.request.deletedTableId() == tableId && !ignoredWriteIds.contains(ticket.writeId))
                .mapToLong(ticket -> ticket.grantCatalogVersion)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns {@link #getOldestReadVersion} for all tables that have an open write. */
    Map<Long, Long> getOldestReadVersionsByTableId() {
        Map<Long, Long> versionsByTableId = new HashMap<>();
        for (LiveTicket ticket : ticketsByWriteId.values()) {
            versionsByTableId.merge(ticket.request.deletedTableId(), ticket.grantCatalogVersion, Math::min);
        }
        return versionsByTableId;
    }

    List<Long> listWriteIds() {
        return List.copyOf(ticketsByWriteId.keySet());
    }

    /** Returns the open writes of statements to {@code tableIds}, without compactions and copies. */
    List<Long> listWriteIds(List<Long> tableIds) {
        return List.copyOf(
                Maps.filterValues(ticketsByWriteId, ticket -> tableIds.contains(ticket.request.writtenTableId()))
                        .keySet());
    }

    List<Long> listAbortedWriteIds(long stateIndex) {
        return abortedWrites.listWriteIdsAfter(stateIndex);
    }
}
