package gangway.sql.analysis;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.FunctionHeader;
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
import java.util.function.Predicate;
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
    private final ReferenceRecorder references;
    private final UnaryOperator<String> quoter;
    private final Predicate<QualifiedName> isVisible;
    private final SqlEditor editor;
    /** By original name, the aliases of the tables that cannot have that name as their alias. */
    private final Map<QualifiedName, String> generatedAliases = new HashMap<>();

    /** A relation gets a qualified name unless it satisfies {@code isVisible}. */
    ViewFormatter(
            ViewDefinition view,
            ReferenceRecorder references,
            UnaryOperator<String> quoter,
            Predicate<QualifiedName> isVisible) {
        this.view = view;
        this.references = references;
        this.quoter = quoter;
        this.isVisible = isVisible;
        editor = new SqlEditor(view.querySql());
    }

    /** {@code fields} are the result columns of the view's query. */
    String formatQuery(List<Field> fields) {
        return applyColumnNames(formatText(), fields);
    }

    /** Like {@link #formatQuery}, where the names of the result columns do not matter. */
    String formatText() {
        references.getRegclassRelations(view).forEach((position, relation) -> {
            QualifiedName name = relation.name();
            String prefix = isVisible.test(name) ? "" : quoter.apply(name.schema()) + ".";
            editor.replaceString(position, prefix + quoter.apply(name.name()));
        });
        if (view.function() == null) {
            references
                    .getRequiredAliases(view)
                    .forEach(alias -> editor.insertColumnAlias(alias.lastPosition(), alias.name()));
        }
        for (ReferenceRecorder.FunctionUse use : references.getFunctionUses(view)) {
            QualifiedName signature = use.function().name();
            String prefix = isVisible.test(signature) ? "" : quoter.apply(signature.schema()) + ".";
            editor.replaceName(
                    use.writtenName(),
                    prefix
                            + quoter.apply(FunctionHeader.removeParameterTypes(signature)
                                    .name()));
        }
        references.getTableReads(view).forEach(this::replaceTable);
        // An expansion needs all aliases, and overwrites the replacement of its qualifier.
        references.getTableReads(view).stream()
                .filter(read -> references.readsWholeRow(read) && findSelectList(read) != null)
                .flatMap(read -> references.getStarExpansions(read).stream())
                .forEach(expansion -> editor.replaceStar(expansion.star(), formatColumns(expansion.namespace())));
        return editor.buildText();
    }

    /** Wraps {@code sql} in a query with the view's column names if its own may differ. */
    private String applyColumnNames(String sql, List<Field> fields) {
        List<String> names = view.columns().stream().map(ColumnDefinition::name).toList();
        // The cast of a whole row is named after the table's alias.
        if (names.equals(fields.stream().limit(names.size()).map(Field::name).toList())
                && generatedAliases.keySet().stream().noneMatch(table -> names.contains(table.name()))) {
            return sql;
        }
        String columnList = names.stream().map(quoter).collect(Collectors.joining(", "));
        return "SELECT %s FROM (%s) query (%s)".formatted(columnList, sql, columnList);
    }

    private void replaceTable(ReferenceRecorder.TableRead read) {
        QualifiedName name = read.relation().name();
        QualifiedName originalName = view.getOriginalName(name);
        String selectList = findSelectList(read);
        String item = quoter.apply(name.schema()) + "." + quoter.apply(name.name());
        if (selectList == null && name.equals(originalName)) {
            if (!isVisible.test(name) && read.reference().name().getQualifier() == null) {
                editor.replaceTable(read.reference().name(), item);
            }
            return;
        }
        String columnAliases = "";
        if (selectList != null && references.readsWholeRow(read)) {
            // Unlike a subquery, column aliases keep the table's row type.
            columnAliases = formatColumnAliases(read.relation());
        } else if (selectList != null) {
            item = "(SELECT %s FROM %s)".formatted(selectList, item);
        }
        if (read.reference().alias() == null
                && (selectList != null
                        || editor.countTokens(originalName.name()) > 1
                        || (!name.name().equals(originalName.name()) && editor.countTokens(name.name()) > 0))) {
            item += " " + assignAlias(originalName) + columnAliases;
        } else if (read.reference().alias() != null
                && read.reference().alias().columnNames().isEmpty()) {
            editor.appendToAlias(read.reference().name(), columnAliases);
        }
        editor.replaceTable(read.reference().name(), item);
    }

    /** Returns the quoted alias for a table, and puts it in each reference, because {@code schema.table} cannot name an alias. */
    private String assignAlias(QualifiedName originalName) {
        List<ReferenceRecorder.TableUse> uses = references.getTableUses(view, originalName);
        List<ReferenceRecorder.TableRead> equallyNamedReads = references.getTableReads(view).stream()
                .filter(read -> read.reference().alias() == null
                        && read.reference().name().getName().equals(originalName.name()))
                .toList();
        // Two tables of one FROM list can have the same name, but not as an alias.
        boolean mayConflict = equallyNamedReads.stream()
                                .map(read -> read.relation().name())
                                .distinct()
                                .count()
                        > 1
                && equallyNamedReads.stream().noneMatch(references::readsWholeRow);
        String alias = originalName.name();
        if (mayConflict || uses.stream().anyMatch(ReferenceRecorder.TableUse::needsSchema)) {
            for (int suffix = view.originalNames().indexOf(originalName);
                    editor.countTokens(alias) > 0;
                    suffix += view.originalNames().size()) {
                alias = "table_" + suffix;
            }
            generatedAliases.put(originalName, alias);
        }
        for (ReferenceRecorder.TableUse use : uses) {
            editor.replaceQualifier(use.position(), use.partCount(), quoter.apply(alias));
        }
        return quoter.apply(alias);
    }

    private String getAlias(Namespace.Table table) {
        return table.schema() == null
                ? table.name()
                : generatedAliases.getOrDefault(new QualifiedName(table.schema(), table.name()), table.name());
    }

    /** Lists the columns for which an asterisk stood, so that it gains none that were added later. */
    private String formatColumns(Namespace namespace) {
        return namespace.fields().stream()
                .filter(field -> !field.isHidden())
                .map(field -> namespace.tables().stream()
                                .filter(table -> table.fields().contains(field))
                                .findFirst()
                                .map(table -> quoter.apply(getAlias(table)) + ".")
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
    private @Nullable String findSelectList(ReferenceRecorder.TableRead read) {
        Set<Integer> referencedIds = references.getReferencedColumnIds(view, read.relation());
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
