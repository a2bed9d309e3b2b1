package gangway.control.catalog;

import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The only definition of the same table or column at another time. A name means the object that had it at that time. If none had it,
 * it means the object that has it now, under its earlier name. A view that existed at that time keeps the objects that it read then.
 *
 * @param view the view whose query has the names, or null if the statement has them
 */
public record PastNames(@Nullable View view, long timeMicros) {
    /**
     * Returns the id of the table that a reference to the present name {@code name} means, or null if there is none.
     *
     * @param sameTableId the table that has {@code name} now, if it is readable at that time
     */
    public @Nullable Long findTableId(
            QualifiedName name, @Nullable Long sameTableId, Function<QualifiedName, @Nullable Long> findByPastName) {
        return findObject(
                view == null ? name : view.definition().getOriginalName(name), name, sameTableId, findByPastName);
    }

    /**
     * Like {@link #findTableId}, in a snapshot, whose names also reveal the renames that preceded cluster version 2.
     *
     * @param presentId the table that has {@code name} now
     * @param recordedName the name of that table at that time according to its history, if that has the time
     */
    public @Nullable Long findSnapshotTableId(
            QualifiedName name,
            @Nullable Long presentId,
            @Nullable QualifiedName recordedName,
            NamedSnapshot snapshot) {
        Long sameTableId = presentId != null && snapshot.hasTable(presentId) ? presentId : null;
        if (view != null && view.bindingMicros() == 0 && recordedName != null) {
            if (sameTableId == null && !recordedName.equals(name)) {
                return null;
            }
            // An unrecorded rename preceded the view, unless it changed the name of the view's dependency.
            if (sameTableId != null
                    && !recordedName.equals(snapshot.getTableName(sameTableId))
                    && view.definition().getOriginalName(name).equals(name)) {
                return snapshot.tableIdsByName().getOrDefault(name, sameTableId);
            }
        }
        return findTableId(name, sameTableId, snapshot.tableIdsByName()::get);
    }

    /**
     * Returns, by the id of each column of {@code present}, the index of the column of {@code pastColumns} that it means. It omits
     * the columns that mean none.
     *
     * @param history that of {@code present}, or null if {@code pastColumns} are those of another table
     */
    Map<Integer, Integer> mapColumns(
            Relation present, @Nullable TableHistory history, List<ColumnDefinition> pastColumns) {
        Map<String, Integer> indexesByName = new HashMap<>();
        Map<Integer, Integer> indexesByOriginalId = new HashMap<>();
        for (int index = 0; index < pastColumns.size(); index++) {
            indexesByName.put(pastColumns.get(index).name(), index);
            if (history != null) {
                indexesByOriginalId.put(
                        history.getOriginalColumnId(pastColumns.get(index).id()), index);
            }
        }
        Map<Integer, String> writtenNames = view == null
                ? ViewDefinition.getColumnNames(present)
                : view.definition().getOriginalColumnNames(present);
        Map<Integer, Integer> indexes = new HashMap<>();
        for (ColumnDefinition column : present.columns()) {
            Integer index = findObject(
                    writtenNames.getOrDefault(column.id(), column.name()),
                    column.name(),
                    history == null ? null : indexesByOriginalId.get(history.getOriginalColumnId(column.id())),
                    indexesByName::get);
            if (index != null) {
                indexes.put(column.id(), index);
            }
        }
        return indexes;
    }

    private <N, T> @Nullable T findObject(
            N writtenName, N presentName, @Nullable T sameObject, Function<N, @Nullable T> findByPastName) {
        if (view != null && view.bindingMicros() != 0 && view.bindingMicros() <= timeMicros) {
            return sameObject;
        }
        // A view without a binding time precedes every rename that the history has recorded.
        if (view != null && view.bindingMicros() == 0 && sameObject != null) {
            return sameObject;
        }
        T named = findByPastName.apply(writtenName);
        if (named != null) {
            return named;
        }
        return sameObject != null ? sameObject : findByPastName.apply(presentName);
    }
}
