package gangway.coordinator.query;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Table;
import gangway.coordinator.pgcatalog.FunctionArguments;
import gangway.coordinator.pgcatalog.SequenceNames;
import gangway.coordinator.pgcatalog.SequenceRows;
import gangway.coordinator.pgcatalog.SequenceRows.SequenceEntry;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.TableDefinition;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One statement's calls of the functions that use sequences. A sequence has the privileges of its table. */
final class SequenceFunctions {
    private final SessionState session;
    private final CatalogView view;
    private final @Nullable TableDefinition writtenTable;
    private final SequenceCallOrder callOrder;
    private final Map<Object, SequenceEntry> entriesByArgument = new HashMap<>();

    SequenceFunctions(
            SessionState session, CatalogView view, @Nullable TableDefinition writtenTable, boolean isSingleRow) {
        callOrder = new SequenceCallOrder(isSingleRow);
        this.session = session;
        this.view = view;
        this.writtenTable = writtenTable;
    }

    /** Evaluates {@code nextval}, {@code currval} or {@code setval}. */
    long callFunction(String name, FunctionArguments arguments) {
        SequenceEntry entry =
                entriesByArgument.computeIfAbsent(arguments.values().getFirst(), _ -> requireSequence(arguments));
        long tableId = entry.table().id();
        return switch (name) {
            case "nextval" -> {
                session.getSequences().guardTable(tableId);
                yield reserveValues(tableId, entry.sequence().id(), 1)[0];
            }
            case "currval" -> {
                callOrder.recordRead(tableId, entry.sequence().id());
                yield session.getSequences().getCurrentValue(tableId, entry.sequence());
            }
            default -> {
                session.getRecorder().markSensitive();
                session.getTransaction().requireWritable("setval()");
                view.getAccess().requirePrivilege(entry.table(), Privilege.UPDATE);
                long value = arguments.getLong(1);
                if (value > entry.getMaxValue() || value < ~entry.getMaxValue()) {
                    throw new SqlException(
                            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                            "setval: value %s is out of bounds for sequence \"%s\""
                                    .formatted(value, entry.sequence().name()));
                }
                callOrder.recordChange(tableId, entry.sequence().id(), 1);
                session.getSequences()
                        .setValue(
                                view.getCatalog().getTable(tableId),
                                entry.sequence(),
                                value,
                                arguments.getCount() < 3 || arguments.getBoolean(2));
                yield value;
            }
        };
    }

    /** Evaluates {@code lastval}. */
    long getLatestValue() {
        callOrder.recordReadOfAll();
        return session.getSequences().getLatestValue();
    }

    /** Thread-safe. */
    long[] reserveValues(long tableId, int sequenceId, int count) {
        Table table = view.getCatalog().tables().get(tableId);
        ColumnSequence sequence = table == null
                ? null
                : Iterables.find(table.definition().sequences(), candidate -> candidate.id() == sequenceId, null);
        if (table == null || sequence == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT, "table %s has no sequence %s".formatted(tableId, sequenceId));
        }
        session.getTransaction().requireWritable("nextval()");
        SequenceRows.requireUsage(view.getAccess(), table.definition());
        callOrder.recordChange(tableId, sequenceId, count);
        return session.getSequences().reserveValues(table, sequence, count);
    }

    private SequenceEntry requireSequence(FunctionArguments arguments) {
        if (writtenTable != null
                && arguments.values().getFirst() instanceof String name
                && SequenceNames.isUnbound(writtenTable, name)) {
            return SequenceNames.findUnbound(view.getAccess(), writtenTable, name, view.getSearchPath())
                    .orElseThrow(() -> SequenceRows.createMissingError(name));
        }
        return SequenceRows.requireSequence(view, arguments);
    }
}
