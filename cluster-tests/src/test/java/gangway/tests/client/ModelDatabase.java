package gangway.tests.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The expected tables of {@link InterleavedTransactionTest}. A table keeps its id when it is renamed. */
final class ModelDatabase {
    /** One version of a row. An update replaces it by another object. */
    static final class Row {
        final int key;
        final int value;
        final boolean isInsertion;

        Row(int key, int value, boolean isInsertion) {
            this.key = key;
            this.value = value;
            this.isInsertion = isInsertion;
        }
    }

    record TableState(List<Row> rows, int dataVersion, int schemaVersion) {}

    private final boolean hasKeys;
    private final Map<String, Object> idsByName = new HashMap<>();
    private final Map<Object, TableState> tablesById = new HashMap<>();

    ModelDatabase(boolean hasKeys) {
        this.hasKeys = hasKeys;
    }

    /** Returns whether {@code k} is the primary key of each table. */
    boolean hasKeys() {
        return hasKeys;
    }

    ModelDatabase createCopy() {
        ModelDatabase copy = new ModelDatabase(hasKeys);
        copy.idsByName.putAll(idsByName);
        copy.tablesById.putAll(tablesById);
        return copy;
    }

    Object getId(String name) {
        return idsByName.get(name);
    }

    /** Returns null if no table has {@code id}. */
    String findName(Object id) {
        return Iterables.getFirst(Maps.filterValues(idsByName, id::equals).keySet(), null);
    }

    /** Returns null if the table does not exist. */
    TableState findTable(Object id) {
        return tablesById.get(id);
    }

    List<Row> getRows(String name) {
        return findTable(getId(name)).rows();
    }

    String formatRows(String name) {
        return getRows(name).stream()
                .map(row -> row.key + ":" + row.value)
                .sorted()
                .collect(Collectors.joining(" "));
    }

    /** Returns the query whose only value is that of {@link #formatRows}. */
    static String formatQuery(String name) {
        return "SELECT coalesce(string_agg(k || ':' || v, ' ' ORDER BY k || ':' || v), '') FROM " + name;
    }

    void createTable(String name, Object id, List<Row> rows) {
        idsByName.put(name, id);
        tablesById.put(id, new TableState(rows, 0, 0));
    }

    void dropTable(String name) {
        tablesById.remove(idsByName.remove(name));
    }

    void alterTable(String name, String newName) {
        Object id = idsByName.remove(name);
        idsByName.put(newName, id);
        tablesById.compute(
                id, (_, table) -> new TableState(table.rows(), table.dataVersion(), table.schemaVersion() + 1));
    }

    void changeRows(Object id, Predicate<Row> isRemoved, List<Row> addedRows) {
        tablesById.compute(
                id,
                (_, table) -> new TableState(
                        Stream.concat(table.rows().stream().filter(isRemoved.negate()), addedRows.stream())
                                .toList(),
                        table.dataVersion() + 1,
                        table.schemaVersion()));
    }
}
