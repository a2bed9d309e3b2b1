package gangway.worker.exchange;

import gangway.columnar.symbol.SymbolEncoder;
import gangway.columnar.symbol.SymbolTrainer;
import gangway.rpc.stream.OutboundStream;
import gangway.rpc.stream.Waiter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The symbol tables of the text columns of one task's output, which its drivers share. Thread-safe. */
final class OutputSymbolTables {
    /** Bounds the memory of a task's encoders, which no quota counts. Further columns are not compressed. */
    static final int MAX_TABLE_COUNT = 8;

    /** {@code page} is the table as a page of a stream, and {@code informedStreams} have accepted it. */
    record Table(int index, SymbolEncoder encoder, byte[] page, Set<OutboundStream> informedStreams) {}

    private final Map<Integer, Table> tablesByColumn = new ConcurrentHashMap<>();

    @Nullable
    Table findTable(int columnIndex) {
        return tablesByColumn.get(columnIndex);
    }

    boolean isFull() {
        return tablesByColumn.size() == MAX_TABLE_COUNT;
    }

    /** Does nothing if another driver has trained the column's table, or the last one. */
    synchronized void trainTable(int columnIndex, byte[] sample) {
        if (!isFull() && findTable(columnIndex) == null) {
            int index = tablesByColumn.size();
            SymbolEncoder encoder = SymbolTrainer.trainEncoder(sample);
            byte[] page = PageDecompressor.createTablePage(index, encoder.getTable());
            tablesByColumn.put(columnIndex, new Table(index, encoder, page, ConcurrentHashMap.newKeySet()));
        }
    }

    /** Returns once {@code stream} has accepted each of {@code tables}. Concurrent drivers may send one twice. */
    static void sendMissingTables(OutboundStream stream, List<Table> tables, Waiter driver) {
        for (Table table : tables) {
            if (!table.informedStreams().contains(stream)) {
                stream.addPage(table.page(), 0, driver);
                table.informedStreams().add(stream);
            }
        }
    }
}
