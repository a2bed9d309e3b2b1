package gangway.control.catalog;

import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the epochs of a reloaded table share its definition, also after decoding. In the encoded form of a {@link TableHistory}, a
 * definition is null if it equals that of the previous epoch, and the columns of its drop are null if they equal the last epoch's.
 */
@SuppressWarnings("NullAway")
public final class SharedDefinitions {
    private SharedDefinitions() {}

    /** The result may only be encoded or measured. */
    public static TableHistory omitRepeats(TableHistory history) {
        List<Epoch> epochs = new ArrayList<>(history.epochs());
        TableDefinition previous = null;
        for (int index = 0; index < epochs.size(); index++) {
            Table table = epochs.get(index).table();
            if (table != null) {
                if (table.definition().equals(previous)) {
                    epochs.set(index, epochs.get(index).withTable(table.withDefinition(null)));
                }
                previous = table.definition();
            }
        }
        TableHistory.Drop drop = history.drop();
        boolean hasRepeatedColumns =
                drop != null && previous != null && drop.columns().equals(previous.columns());
        return copyHistory(history, epochs, hasRepeatedColumns ? drop.withColumns(null) : drop);
    }

    /** Reverses {@link #omitRepeats}. */
    public static TableHistory restoreRepeats(TableHistory history) {
        List<Epoch> epochs = new ArrayList<>(history.epochs());
        TableDefinition previous = null;
        for (int index = 0; index < epochs.size(); index++) {
            Table table = epochs.get(index).table();
            if (table != null
                    && (table.definition() == null || table.definition().equals(previous))) {
                epochs.set(index, epochs.get(index).withTable(table.withDefinition(previous)));
            } else if (table != null) {
                previous = table.definition();
            }
        }
        TableHistory.Drop drop = history.drop();
        boolean hasRepeatedColumns = drop != null && drop.columns() == null;
        return copyHistory(history, epochs, hasRepeatedColumns ? drop.withColumns(previous.columns()) : drop);
    }

    private static TableHistory copyHistory(
            TableHistory history, List<Epoch> epochs, TableHistory.@Nullable Drop drop) {
        return new TableHistory(
                history.owner(),
                history.retentionMillis(),
                history.horizonMicros(),
                history.lastDeletionMicros(),
                history.lastAlterMicros(),
                List.copyOf(epochs),
                history.originalColumnIds(),
                drop,
                history.byteCount(),
                history.heldByteCount());
    }
}
