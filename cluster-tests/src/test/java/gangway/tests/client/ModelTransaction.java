package gangway.tests.client;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import gangway.tests.client.ModelDatabase.Row;
import gangway.tests.client.ModelDatabase.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * What an open transaction must see, and when it must or may fail. Where PostgreSQL would have blocked one of two
 * transactions, the later one to commit must fail if its commit would lose or duplicate a row.
 */
final class ModelTransaction {
    /**
     * The effect of a statement, and two conditions on the committed state.
     *
     * @param isSafe if false, the transaction must fail
     * @param isUndisturbed if false, it may fail
     */
    private record Step(Consumer<ModelDatabase> effect, BooleanSupplier isSafe, BooleanSupplier isUndisturbed) {}

    private final ModelDatabase committed;
    private final boolean isRepeatableRead;
    private final List<Step> steps = new ArrayList<>();
    private final Map<Object, TableState> statesAtFirstRead = new HashMap<>();
    private final Map<Object, TableState> statesAtFirstUse = new HashMap<>();
    private final SetMultimap<String, Object> readIdsByName = HashMultimap.create();
    private final SetMultimap<String, Object> usedIdsByName = HashMultimap.create();
    private ModelDatabase snapshot;
    private int savepointStepCount;

    ModelTransaction(ModelDatabase committed, boolean isRepeatableRead) {
        this.committed = committed;
        this.isRepeatableRead = isRepeatableRead;
    }

    boolean mustFail() {
        return !steps.stream().allMatch(step -> step.isSafe().getAsBoolean());
    }

    boolean mayFail() {
        return mustFail()
                || !steps.stream().allMatch(step -> step.isUndisturbed().getAsBoolean());
    }

    void commit() {
        steps.forEach(step -> step.effect().accept(committed));
    }

    void createSavepoint() {
        savepointStepCount = steps.size();
    }

    void rollbackToSavepoint() {
        steps.subList(savepointStepCount, steps.size()).clear();
    }

    /** Returns what the transaction sees, for a statement that copies the table {@code name}. */
    ModelDatabase readTable(String name) {
        Object id = useTable(name);
        statesAtFirstRead.putIfAbsent(id, getBase().findTable(id));
        readIdsByName.put(name, id);
        return createView();
    }

    /** Replaces the matching rows by their images under {@code update}, of which null deletes. Returns their number. */
    int changeRows(String name, Predicate<Row> condition, UnaryOperator<Row> update) {
        List<Row> oldRows =
                createView().getRows(name).stream().filter(condition).toList();
        writeRows(
                name,
                oldRows,
                oldRows.stream().map(update).filter(Objects::nonNull).toList());
        return oldRows.size();
    }

    void insertRows(String name, List<Row> rows) {
        writeRows(name, List.of(), rows);
    }

    /** Inserts the row of a {@code MERGE} that found none with its key. */
    void insertUnmatchedRow(String name, Row row) {
        Object id = useTable(name);
        TableState before = getBase().findTable(id);
        insertRows(name, List.of(row));
        steps.add(new Step(
                _ -> {},
                () -> before == null
                        || committed.findTable(id).rows().stream()
                                .noneMatch(other -> other.key == row.key
                                        && other.isInsertion
                                        && !before.rows().contains(other)),
                () -> isUnchanged(id, before)));
    }

    boolean hasKey(String name, int key) {
        useTable(name);
        return createView().getRows(name).stream().anyMatch(row -> row.key == key);
    }

    /** Inserts a row with an enforced key unless the transaction sees one, and returns the number of inserted rows. */
    int insertIfAbsent(String name, Row row) {
        if (hasKey(name, row.key)) {
            return 0;
        }
        Object id = useTable(name);
        TableState before = getBase().findTable(id);
        insertRows(name, List.of(row));
        steps.add(new Step(
                _ -> {},
                () -> committed.findTable(id).rows().stream()
                        .noneMatch(
                                other -> other.key == row.key && !before.rows().contains(other)),
                () -> isUnchanged(id, before)));
        return 1;
    }

    /** Adds an upsert. Even a buffered one conflicts as if it had run at once. */
    void replaceRow(String name, Row row) {
        if (changeRows(name, other -> other.key == row.key, _ -> row) == 0) {
            insertIfAbsent(name, row);
        }
    }

    void createTable(String name, List<Row> rows) {
        Object id = new Object();
        steps.add(new Step(database -> database.createTable(name, id, rows), () -> true, () -> true));
    }

    /** Adds a statement for which PostgreSQL locks the table {@code name} exclusively. */
    void changeExclusively(String name, Consumer<ModelDatabase> effect) {
        Object id = useTable(name);
        TableState readState = statesAtFirstRead.getOrDefault(id, getBase().findTable(id));
        Set<Object> readIds = Set.copyOf(readIdsByName.get(name));
        Set<Object> usedIds = Set.copyOf(usedIdsByName.get(name));
        steps.add(new Step(
                effect,
                () -> isUnchanged(id, readState)
                        && readIds.stream().allMatch(readId -> isUnchanged(readId, statesAtFirstRead.get(readId))),
                () -> usedIds.stream().allMatch(usedId -> isUnchanged(usedId, statesAtFirstUse.get(usedId)))));
    }

    private void writeRows(String name, List<Row> oldRows, List<Row> newRows) {
        Object id = useTable(name);
        if (oldRows.isEmpty() && newRows.isEmpty()) {
            return;
        }
        TableState before = getBase().findTable(id);
        List<Row> sharedRows = before == null
                ? List.of()
                : oldRows.stream().filter(before.rows()::contains).toList();
        steps.add(new Step(
                database -> database.changeRows(id, oldRows::contains, newRows),
                () -> before == null
                        || (committed.findTable(id) != null
                                && committed.findTable(id).rows().containsAll(sharedRows)),
                () -> before == null || committed.findTable(id).schemaVersion() == before.schemaVersion()));
    }

    private Object useTable(String name) {
        Object id = createView().getId(name);
        statesAtFirstUse.putIfAbsent(id, getBase().findTable(id));
        usedIdsByName.put(name, id);
        return id;
    }

    private boolean isUnchanged(Object id, TableState earlierState) {
        return Objects.equals(committed.findTable(id), earlierState);
    }

    private ModelDatabase getBase() {
        if (snapshot == null) {
            snapshot = isRepeatableRead ? committed.createCopy() : committed;
        }
        return snapshot;
    }

    private ModelDatabase createView() {
        ModelDatabase view = getBase().createCopy();
        steps.forEach(step -> step.effect().accept(view));
        return view;
    }
}
