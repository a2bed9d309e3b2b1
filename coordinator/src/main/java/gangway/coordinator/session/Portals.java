package gangway.coordinator.session;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.state.SessionMemory;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A session's open portals and cursors. They end with their transaction, except committed {@code WITH HOLD} cursors. */
public final class Portals {
    private static final int MAX_PORTAL_COUNT = 1000;

    private enum Lifetime {
        TRANSACTION,
        HELD_IF_COMMITTED,
        HELD
    }

    private record OpenPortal(
            Portal portal, Lifetime lifetime, long savepointId, SessionMemory.@Nullable Allocation allocation) {
        void close() {
            portal.close();
            if (allocation != null) {
                allocation.close();
            }
        }
    }

    private final Map<String, OpenPortal> portalsByName = new HashMap<>();
    private final SessionMemory memory;
    private final LongSupplier currentSavepointId;

    Portals(SessionMemory memory, LongSupplier currentSavepointId) {
        this.memory = memory;
        this.currentSavepointId = currentSavepointId;
    }

    /** Throws unless a portal called {@code name} can be added. The unnamed portal is replaceable. */
    void checkNameIsFree(String name) {
        if (name.isEmpty()) {
            return;
        }
        if (portalsByName.containsKey(name)) {
            throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"%s\" already exists".formatted(name));
        }
        if (portalsByName.size() >= MAX_PORTAL_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most %s open cursors".formatted(MAX_PORTAL_COUNT));
        }
    }

    void addPortal(String name, Portal portal, boolean isHoldable) {
        checkNameIsFree(name);
        closePortal(name);
        SessionMemory.Allocation allocation;
        try {
            // There is only one unnamed portal, and its parameters are counted for the statement.
            allocation = name.isEmpty()
                    ? null
                    : memory.openAllocation().resize(portal.estimateRetainedBytes() + memory.getStatementBytes());
        } catch (SqlException exception) {
            portal.close();
            throw exception;
        }
        portalsByName.put(
                name,
                new OpenPortal(
                        portal,
                        isHoldable ? Lifetime.HELD_IF_COMMITTED : Lifetime.TRANSACTION,
                        currentSavepointId.getAsLong(),
                        allocation));
    }

    @Nullable
    Portal findPortal(String name) {
        OpenPortal openPortal = portalsByName.get(name);
        return openPortal == null ? null : openPortal.portal();
    }

    public Portal getPortal(String name) {
        Portal portal = findPortal(name);
        if (portal == null) {
            throw new SqlException(SqlState.INVALID_CURSOR_NAME, "cursor \"%s\" does not exist".formatted(name));
        }
        return portal;
    }

    public void closePortal(String name) {
        OpenPortal openPortal = portalsByName.remove(name);
        if (openPortal != null) {
            openPortal.close();
        }
    }

    void closeBeforeCommit() {
        closeMatching(openPortal -> openPortal.lifetime() == Lifetime.TRANSACTION);
    }

    /** As in PostgreSQL, a transaction commits only if the queries of its {@code WITH HOLD} cursors have succeeded. */
    void awaitHeldResults() {
        for (OpenPortal openPortal : portalsByName.values()) {
            if (openPortal.lifetime() == Lifetime.HELD_IF_COMMITTED) {
                openPortal.portal().awaitStoredRows();
            }
        }
    }

    void holdAfterCommit() {
        portalsByName.replaceAll(
                (_, openPortal) -> new OpenPortal(openPortal.portal(), Lifetime.HELD, 0, openPortal.allocation()));
    }

    void closeAfterRollback() {
        closeMatching(openPortal -> openPortal.lifetime() != Lifetime.HELD);
    }

    void closeSinceSavepoint(long savepointId) {
        closeMatching(openPortal -> openPortal.savepointId() >= savepointId);
    }

    void closeAll() {
        closeMatching(_ -> true);
    }

    private void closeMatching(Predicate<OpenPortal> condition) {
        for (Iterator<OpenPortal> iterator = portalsByName.values().iterator(); iterator.hasNext(); ) {
            OpenPortal openPortal = iterator.next();
            if (condition.test(openPortal)) {
                iterator.remove();
                openPortal.close();
            }
        }
    }
}
