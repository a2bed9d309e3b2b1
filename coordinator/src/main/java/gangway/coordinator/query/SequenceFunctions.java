package gangway.coordinator.query;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Table;
import gangway.coordinator.pgcatalog.FunctionArguments;
import gangway.coordinator.pgcatalog.SequenceRows;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.plan.catalog.ColumnSequence;

/** The functions that use sequences. A sequence has no privileges of its own, and takes those of its table. */
record SequenceFunctions(SessionState session, CatalogView view) {
    /** Evaluates {@code nextval}, {@code currval} or {@code setval}. */
    long callFunction(String name, FunctionArguments arguments) {
        SequenceRows.SequenceEntry entry = SequenceRows.requireSequence(view, arguments);
        long tableId = entry.table().id();
        return switch (name) {
            case "nextval" -> reserveValues(tableId, entry.sequence().id(), 1)[0];
            case "currval" -> session.getSequences().getCurrentValue(tableId, entry.sequence());
            default -> {
                session.getRecorder().markSensitive();
                session.getTransaction().requireWritable("setval()");
                view.getAccess().requirePrivilege(entry.table(), Privilege.UPDATE);
                session.getSequences()
                        .setValue(
                                tableId,
                                entry.sequence(),
                                arguments.getLong(1),
                                arguments.getCount() < 3 || arguments.getBoolean(2));
                yield arguments.getLong(1);
            }
        };
    }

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
        if ((!view.getAccess().isOwner(table.definition()) || view.getAccess().isReadOnly())
                && !view.getAccess().hasPrivilege(table.definition(), Privilege.UPDATE)) {
            view.getAccess().requirePrivilege(table.definition(), Privilege.INSERT);
        }
        return session.getSequences().reserveValues(table, sequence, count);
    }
}
