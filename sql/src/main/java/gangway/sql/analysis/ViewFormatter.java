package gangway.sql.analysis;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.SqlEditor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Restates a view's query for the current names of what it reads. Table references are replaced by items that
 * have the original names, so no new name can capture another reference.
 */
final class ViewFormatter {
    /** The tokens with which a query can read columns that it does not name. */
    private static final ImmutableList<String> WILDCARD_TOKENS = ImmutableList.of("*", "natural", "table");

    private final ViewDefinition view;
    private final UnaryOperator<String> quoter;

    private final List<String> searchPath;

    /** A relation outside {@code searchPath} gets a qualified name. */
    ViewFormatter(ViewDefinition view, UnaryOperator<String> quoter, List<String> searchPath) {
        this.searchPath = searchPath;
        this.view = view;
        this.quoter = quoter;
    }

    boolean isUnchanged(Relation relation) {
        return searchPath.contains(relation.name().schema())
                && view.getOriginalName(relation.name()).equals(relation.name())
                && view.getOriginalColumnNames(relation).equals(ViewDefinition.getColumnNames(relation));
    }

    /** Wraps {@code sql}, whose result columns are {@code fields}, in a query with the view's column names if those differ. */
    String applyColumnNames(String sql, List<Field> fields) {
        List<String> names = view.columns().stream().map(ColumnDefinition::name).toList();
        if (names.equals(fields.stream().limit(names.size()).map(Field::name).toList())) {
            return sql;
        }
        String columnList = names.stream().map(quoter).collect(Collectors.joining(", "));
        return "SELECT %s FROM (%s) query (%s)".formatted(columnList, sql, columnList);
    }

    String formatQuery(ReferenceRecorder references) {
        SqlEditor editor = new SqlEditor(view.querySql());
        references.getRegclassRelations(view).forEach((position, relation) -> {
            QualifiedName name = relation.name();
            if (view.dependencies().contains(name)
                    && !(view.getOriginalName(name).equals(name) && searchPath.contains(name.schema()))) {
                editor.replaceString(position, quoter.apply(name.schema()) + "." + quoter.apply(name.name()));
            }
        });
        for (ReferenceRecorder.TableRead read : references.getTableReads(view)) {
            QualifiedName name = read.relation().name();
            QualifiedName originalName = view.getOriginalName(name);
            String selectList = findSelectList(read, references.getReferencedColumnIds(view, read.relation()), editor);
            if (selectList == null
                    && name.equals(originalName)
                    && (searchPath.contains(name.schema())
                            || read.reference().name().getQualifier() != null)) {
                continue;
            }
            String item = quoter.apply(name.schema()) + "." + quoter.apply(name.name());
            String columnAliases = "";
            if (selectList != null && references.readsWholeRow(read)) {
                // Unlike a subquery, column aliases keep the table's row type.
                columnAliases = formatColumnAliases(read.relation());
                references
                        .getStarExpansions(read)
                        .forEach(expansion ->
                                editor.replaceStar(expansion.star(), formatColumns(expansion.namespace())));
            } else if (selectList != null) {
                item = "(SELECT %s FROM %s)".formatted(selectList, item);
            }
            if (read.reference().alias() == null
                    && (selectList != null || editor.countTokens(originalName.name()) > 1)) {
                item += " " + assignAlias(originalName, references, editor) + columnAliases;
            } else if (read.reference().alias() != null
                    && read.reference().alias().columnNames().isEmpty()) {
                editor.appendToAlias(read.reference().name(), columnAliases);
            }
            editor.replaceTable(read.reference().name(), item);
        }
        return editor.buildText();
    }

    /**
     * Returns the quoted alias for a table, and puts it in place of the qualifiers {@code schema.table}, which cannot
     * name an alias. They stay if another item might capture them.
     */
    private String assignAlias(QualifiedName originalName, ReferenceRecorder references, SqlEditor editor) {
        String name = originalName.name();
        Map<Integer, QualifiedName> tablesByPosition = new HashMap<>();
        references.getTableReads(view).stream()
                .filter(read -> read.reference().name().getName().equals(name))
                .forEach(read -> tablesByPosition.put(
                        read.reference().name().position(),
                        view.getOriginalName(read.relation().name())));
        Set<QualifiedName> tables = Set.copyOf(tablesByPosition.values());
        long useCount = editor.countTokens(name) - tablesByPosition.size();
        int qualifiedUseCount = tables.stream()
                .mapToInt(table -> editor.countQualifiers(List.of(table.schema(), name)))
                .sum();
        List<String> qualifier = List.of(originalName.schema(), name);
        String alias = name;
        if (tables.size() > 1 || useCount != editor.countQualifiers(List.of(name))) {
            if (useCount != qualifiedUseCount || qualifiedUseCount == 0) {
                return quoter.apply(name);
            }
            for (int suffix = view.originalNames().indexOf(originalName);
                    editor.countTokens(alias) > 0;
                    suffix += view.originalNames().size()) {
                alias = "table_" + suffix;
            }
        }
        editor.replaceQualifiers(qualifier, quoter.apply(alias));
        return quoter.apply(alias);
    }

    /** Lists the columns for which an asterisk stood, so that it gains none that were added later. */
    private String formatColumns(Namespace namespace) {
        return namespace.fields().stream()
                .filter(field -> !field.isHidden())
                .map(field -> namespace.tables().stream()
                                .filter(table -> table.fields().contains(field))
                                .findFirst()
                                .map(table -> quoter.apply(table.name()) + ".")
                                .orElse("")
                        + quoter.apply(field.name()))
                .collect(Collectors.joining(", "));
    }

    private String formatColumnAliases(Relation relation) {
        Map<Integer, String> originalNames = view.getOriginalColumnNames(relation);
        return relation.columns().stream()
                .map(column -> quoter.apply(originalNames.getOrDefault(column.id(), column.name() + "_" + column.id())))
                .collect(Collectors.joining(", ", " (", ")"));
    }

    /** Returns the select list that restores the original columns, or null if the query cannot tell the difference. */
    private @Nullable String findSelectList(
            ReferenceRecorder.TableRead read, Set<Integer> referencedIds, SqlEditor editor) {
        Map<Integer, String> originalNames = view.getOriginalColumnNames(read.relation());
        Map<Integer, String> currentNames = ViewDefinition.getColumnNames(read.relation());
        boolean mayReadAllColumns =
                (referencedIds.containsAll(originalNames.keySet()) || editor.countTokens("natural") > 0)
                        && WILDCARD_TOKENS.stream().anyMatch(token -> editor.countTokens(token) > 0);
        FromItem.Alias alias = read.reference().alias();
        boolean hasShiftedAliases = alias != null
                && !alias.columnNames().isEmpty()
                && !currentNames.keySet().containsAll(originalNames.keySet());
        boolean hasVisibleNewName = Sets.difference(currentNames.entrySet(), originalNames.entrySet()).stream()
                .anyMatch(column -> mayReadAllColumns
                        || referencedIds.contains(column.getKey())
                        || editor.countTokens(column.getValue()) > 0);
        if (!hasShiftedAliases && !hasVisibleNewName) {
            return null;
        }
        StringJoiner items = new StringJoiner(", ");
        originalNames.forEach((columnId, originalName) -> {
            String name = currentNames.get(columnId);
            String value = name == null ? "NULL" : quoter.apply(name);
            items.add(originalName.equals(name) ? value : value + " AS " + quoter.apply(originalName));
        });
        return items.toString();
    }
}
