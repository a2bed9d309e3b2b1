package gangway.control.catalog;

import com.google.common.collect.ImmutableList;
import gangway.columnar.DataType;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the renames and the widenings of one {@link Epoch} have replaced. They change no file, so they end no epoch.
 *
 * @param changes in ascending order of time
 */
public record EarlierNames(List<Change> changes) {
    static final EarlierNames EMPTY = new EarlierNames(List.of());

    private static final int WHOLE_TABLE = -1;

    /** A name that the table or one of its columns had until {@code endMicros}. */
    public sealed interface Change {
        long endMicros();

        default int getColumnId() {
            return this instanceof ColumnChange column ? column.columnId() : WHOLE_TABLE;
        }
    }

    public record TableChange(long endMicros, QualifiedName name) implements Change {}

    public record ColumnChange(long endMicros, int columnId, String name, DataType type) implements Change {}

    /** Returns the names and types of {@code old} that differ in {@code definition}. */
    static List<Change> findChanges(TableDefinition old, TableDefinition definition, long timeMicros) {
        List<Change> found = new ArrayList<>();
        if (!old.name().equals(definition.name())) {
            found.add(new TableChange(timeMicros, old.name()));
        }
        for (ColumnDefinition column : old.columns()) {
            int index = definition.getColumnIndex(column.id());
            ColumnDefinition changed = index < 0 ? column : definition.columns().get(index);
            if (!changed.name().equals(column.name()) || !changed.type().equals(column.type())) {
                found.add(new ColumnChange(timeMicros, column.id(), column.name(), column.type()));
            }
        }
        return found;
    }

    EarlierNames addChanges(List<Change> newChanges) {
        return new EarlierNames(ImmutableList.<Change>builder()
                .addAll(changes)
                .addAll(newChanges)
                .build());
    }

    /** Returns the changes that a read of one of {@code times} needs, or null if there are none. */
    @Nullable
    EarlierNames retainTimes(RetainedTimes times, long startMicros) {
        Map<Integer, Long> startMicrosByColumnId = new HashMap<>();
        List<Change> retained = new ArrayList<>();
        for (Change change : changes) {
            if (times.overlapsRange(
                    startMicrosByColumnId.getOrDefault(change.getColumnId(), startMicros), change.endMicros())) {
                retained.add(change);
            }
            startMicrosByColumnId.put(change.getColumnId(), change.endMicros());
        }
        return retained.isEmpty() ? null : new EarlierNames(List.copyOf(retained));
    }

    /** Returns the name that the table {@code last}, which is the epoch's last definition, had at {@code timeMicros}. */
    QualifiedName findTableName(TableDefinition last, long timeMicros) {
        for (Change change : changes) {
            if (change.endMicros() > timeMicros && change instanceof TableChange table) {
                return table.name();
            }
        }
        return last.name();
    }

    /** Returns {@code columns} with their names and types of {@code timeMicros}. */
    List<ColumnDefinition> revertColumns(List<ColumnDefinition> columns, long timeMicros) {
        Map<Integer, ColumnChange> changesByColumnId = new HashMap<>();
        for (Change change : changes) {
            if (change.endMicros() > timeMicros && change instanceof ColumnChange column) {
                changesByColumnId.putIfAbsent(column.columnId(), column);
            }
        }
        return columns.stream()
                .map(column -> {
                    ColumnChange change = changesByColumnId.get(column.id());
                    return change == null
                            ? column
                            : new ColumnDefinition(
                                    column.id(),
                                    change.name(),
                                    change.type(),
                                    column.isNullable(),
                                    column.defaultSql(),
                                    column.missingValue());
                })
                .toList();
    }
}
