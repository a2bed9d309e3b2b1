package gangway.coordinator.query;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.coordinator.state.SessionMemory;
import gangway.plan.catalog.TableDefinition;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a transaction's consecutive {@code INSERT ... VALUES} statements. Drivers send a batch as one statement
 * per row; buffering them makes the batch one ticket and one file per shard.
 */
final class InsertBuffer {
    private static final long MAX_BUFFERED_BYTES = 64L << 20;

    private record TableRows(String sql, TableDefinition table, BatchBuilder rows) {}

    private final TicketClient tickets;
    private final Map<Long, TableRows> rowsByTableId = new LinkedHashMap<>();
    private final SessionMemory memory;
    private SessionMemory.@Nullable Allocation allocation;
    private long bufferedBytes;

    InsertBuffer(TicketClient tickets, SessionMemory memory) {
        this.memory = memory;
        this.tickets = tickets;
    }

    /** Copies complete rows of {@code table}. Constraints are checked now, so that the offending statement fails. */
    void appendRows(String sql, TableDefinition table, Batch batch) {
        table.checkNotNullConstraints(batch);
        TableRows bufferedRows = rowsByTableId.get(table.id());
        if (bufferedRows != null && bufferedRows.table().schemaVersion() != table.schemaVersion()) {
            flushRows();
        }
        BatchBuilder rows = rowsByTableId
                .computeIfAbsent(table.id(), _ -> new TableRows(sql, table, new BatchBuilder(table.getColumnTypes())))
                .rows();
        bufferedBytes -= rows.getRetainedBytes();
        rows.appendBatch(batch);
        bufferedBytes += rows.getRetainedBytes();
        if (allocation == null) {
            allocation = memory.openAllocation();
        }
        if (bufferedBytes > MAX_BUFFERED_BYTES || !allocation.tryGrow(bufferedBytes)) {
            flushRows();
        }
    }

    boolean hasRows(TableDefinition table) {
        return rowsByTableId.containsKey(table.id());
    }

    void flushRows() {
        for (TableRows tableRows : rowsByTableId.values()) {
            tickets.insertRows(
                    tableRows.sql(), tableRows.table(), tableRows.rows().build());
        }
        discardRows();
    }

    void discardRows() {
        rowsByTableId.clear();
        bufferedBytes = 0;
        if (allocation != null) {
            allocation.close();
            allocation = null;
        }
    }
}
