package gangway.plan.catalog;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored query: a view, the query of a materialized view, or a SQL function. Unless it is a function's string body, it reads
 * the relations that its names had when it was created, whatever those are called now.
 *
 * @param querySql the text of its query, whose leading output columns are {@code columns}
 * @param searchPath the schemas in which the unqualified names of {@code querySql} are resolved
 * @param dependencies the current names of the relations that {@code querySql} reads, or names in a {@code regclass} literal
 * @param originalNames for each of {@code dependencies}, its name when the view was created
 * @param originalColumnNames for each of {@code dependencies}, its column names by id when the view was created; empty
 *     if the view reads the current columns
 * @param materialization not null for a materialized view, whose rows are in the table with the same id and name
 * @param function not null for a function, whose name is its {@linkplain FunctionHeader#formatSignature signature}
 */
public record ViewDefinition(
        long id,
        QualifiedName name,
        List<ColumnDefinition> columns,
        String querySql,
        List<String> searchPath,
        List<QualifiedName> dependencies,
        List<QualifiedName> originalNames,
        List<Map<Integer, String>> originalColumnNames,
        @Nullable Materialization materialization,
        @Nullable FunctionHeader function)
        implements Relation {
    public enum Materialization {
        POPULATED,
        UNPOPULATED
    }

    /** The entry of {@code originalColumnNames} for a dependency that is only named. No column has an empty name. */
    public static final ImmutableMap<Integer, String> UNREAD_COLUMN_NAMES = ImmutableMap.of(0, "");

    /** Like {@link #UNREAD_COLUMN_NAMES}, for a weak dependency, which follows renames but does not prevent a drop. */
    public static final ImmutableMap<Integer, String> WEAK_COLUMN_NAMES = ImmutableMap.of(1, "");

    public ViewDefinition(
            long id,
            QualifiedName name,
            List<ColumnDefinition> columns,
            String querySql,
            List<String> searchPath,
            List<QualifiedName> dependencies) {
        this(id, name, columns, querySql, searchPath, dependencies, dependencies, List.of());
    }

    public ViewDefinition(
            long id,
            QualifiedName name,
            List<ColumnDefinition> columns,
            String querySql,
            List<String> searchPath,
            List<QualifiedName> dependencies,
            List<QualifiedName> originalNames,
            List<Map<Integer, String>> originalColumnNames) {
        this(id, name, columns, querySql, searchPath, dependencies, originalNames, originalColumnNames, null, null);
    }

    public static boolean isFunction(@Nullable Relation relation) {
        return relation instanceof ViewDefinition view && view.function != null;
    }

    /** Returns the current name of the relation that {@code querySql} calls {@code originalName}, or null if there is none. */
    public @Nullable QualifiedName findDependency(QualifiedName originalName) {
        // A view that reads a temporary relation is in the same schema.
        boolean isTemporary = originalName.schema().equals(QualifiedName.TEMPORARY_SCHEMA)
                && name.schema().startsWith(QualifiedName.TEMPORARY_SCHEMA);
        int index = originalNames.indexOf(
                isTemporary ? new QualifiedName(name.schema(), originalName.name()) : originalName);
        return index < 0 ? null : dependencies.get(index);
    }

    /** Like {@link #findDependency}, without the weak dependencies, which only a {@code regclass} literal can name. */
    public @Nullable QualifiedName findStrongDependency(QualifiedName originalName) {
        QualifiedName dependency = findDependency(originalName);
        return dependency == null || isWeakDependency(dependency) ? null : dependency;
    }

    /** Like {@link #findDependency}, without the dependencies that are only named. */
    public @Nullable QualifiedName findReadDependency(QualifiedName originalName) {
        QualifiedName dependency = findDependency(originalName);
        return dependency != null && isRead(dependencies.indexOf(dependency)) ? dependency : null;
    }

    /** Returns the dependencies that are read with the owner's privileges. A function has none, because it uses those of its caller. */
    public List<QualifiedName> listReadDependencies() {
        return IntStream.range(0, dependencies.size())
                .filter(index -> function == null && isRead(index))
                .mapToObj(dependencies::get)
                .toList();
    }

    private boolean isRead(int dependencyIndex) {
        return originalColumnNames.isEmpty()
                || !originalColumnNames.get(dependencyIndex).containsValue("");
    }

    /** Returns whether {@code other} has each relation that this query reads, with the same original names. */
    public boolean hasSameBindings(ViewDefinition other) {
        return IntStream.range(0, dependencies.size()).filter(this::isRead).allMatch(index -> {
            int otherIndex = other.dependencies.indexOf(dependencies.get(index));
            return otherIndex >= 0
                    && originalNames.get(index).equals(other.originalNames.get(otherIndex))
                    && (originalColumnNames.isEmpty()
                            || other.originalColumnNames.isEmpty()
                            || originalColumnNames.get(index).equals(other.originalColumnNames.get(otherIndex)));
        });
    }

    public boolean isWeakDependency(QualifiedName dependency) {
        return !originalColumnNames.isEmpty()
                && originalColumnNames.get(dependencies.indexOf(dependency)).equals(WEAK_COLUMN_NAMES);
    }

    public ViewDefinition addWeakDependency(QualifiedName dependency) {
        return withDependencyLists(
                appendElement(dependencies, dependency),
                appendElement(originalNames, dependency),
                appendElement(originalColumnNames, WEAK_COLUMN_NAMES));
    }

    public ViewDefinition removeWeakDependency(QualifiedName dependency) {
        int index = dependencies.indexOf(dependency);
        return withDependencyLists(
                removeElement(dependencies, index),
                removeElement(originalNames, index),
                removeElement(originalColumnNames, index));
    }

    private static <T> List<T> appendElement(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }

    private static <T> List<T> removeElement(List<T> list, int index) {
        return Stream.concat(list.stream().limit(index), list.stream().skip(index + 1L))
                .toList();
    }

    public QualifiedName getOriginalName(QualifiedName dependency) {
        return originalNames.get(dependencies.indexOf(dependency));
    }

    /** Returns the names that {@code querySql} has for the columns of {@code dependency}, by id and in their original order. */
    public Map<Integer, String> getOriginalColumnNames(Relation dependency) {
        if (originalColumnNames.isEmpty()) {
            return getColumnNames(dependency);
        }
        Map<Integer, String> namesByStoredId = originalColumnNames.get(dependencies.indexOf(dependency.name()));
        if (!(dependency instanceof VirtualTableDefinition)) {
            return namesByStoredId;
        }
        // A release may add columns to a system table, which changes its ids. A removed column gets an unused id.
        Map<String, Integer> currentIds = dependency.columns().stream()
                .collect(ImmutableMap.toImmutableMap(ColumnDefinition::name, ColumnDefinition::id));
        return namesByStoredId.entrySet().stream()
                .collect(ImmutableMap.toImmutableMap(
                        column -> currentIds.getOrDefault(column.getValue(), Integer.MAX_VALUE - column.getKey()),
                        Map.Entry::getValue));
    }

    /** Returns the current column names of {@code relation}, by id and in order. */
    public static Map<Integer, String> getColumnNames(Relation relation) {
        return relation.columns().stream()
                .collect(ImmutableMap.toImmutableMap(ColumnDefinition::id, ColumnDefinition::name));
    }

    public ViewDefinition withColumns(List<ColumnDefinition> newColumns) {
        return withQuery(newColumns, querySql);
    }

    public ViewDefinition withId(long newId) {
        return withIdentity(newId, name);
    }

    public ViewDefinition withMaterialization(Materialization newMaterialization) {
        return withKind(newMaterialization, function);
    }

    public ViewDefinition withFunction(FunctionHeader newFunction) {
        return withKind(materialization, newFunction);
    }

    /** The keys of {@code columnNamesByDependency} become both the current and the original names. */
    public ViewDefinition withDependencies(Map<QualifiedName, Map<Integer, String>> columnNamesByDependency) {
        List<QualifiedName> names = List.copyOf(columnNamesByDependency.keySet());
        return withDependencyLists(names, names, List.copyOf(columnNamesByDependency.values()));
    }

    public ViewDefinition withQuerySql(String newQuerySql) {
        return withQuery(columns, newQuerySql);
    }

    /** Returns this view after a relation, which may be the view itself, is renamed. */
    public ViewDefinition applyRename(QualifiedName oldName, QualifiedName newName) {
        UnaryOperator<QualifiedName> rename = candidate -> candidate.equals(oldName) ? newName : candidate;
        return withIdentity(id, rename.apply(name))
                .withDependencyLists(dependencies.stream().map(rename).toList(), originalNames, originalColumnNames);
    }

    private ViewDefinition withIdentity(long newId, QualifiedName newName) {
        return new ViewDefinition(
                newId,
                newName,
                columns,
                querySql,
                searchPath,
                dependencies,
                originalNames,
                originalColumnNames,
                materialization,
                function);
    }

    private ViewDefinition withQuery(List<ColumnDefinition> newColumns, String newQuerySql) {
        return new ViewDefinition(
                id,
                name,
                newColumns,
                newQuerySql,
                searchPath,
                dependencies,
                originalNames,
                originalColumnNames,
                materialization,
                function);
    }

    private ViewDefinition withDependencyLists(
            List<QualifiedName> newDependencies,
            List<QualifiedName> newOriginalNames,
            List<Map<Integer, String>> newOriginalColumnNames) {
        return new ViewDefinition(
                id,
                name,
                columns,
                querySql,
                searchPath,
                newDependencies,
                newOriginalNames,
                newOriginalColumnNames,
                materialization,
                function);
    }

    private ViewDefinition withKind(
            @Nullable Materialization newMaterialization, @Nullable FunctionHeader newFunction) {
        return new ViewDefinition(
                id,
                name,
                columns,
                querySql,
                searchPath,
                dependencies,
                originalNames,
                originalColumnNames,
                newMaterialization,
                newFunction);
    }
}
