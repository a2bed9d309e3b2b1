package gangway.coordinator.pgcatalog;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.coordinator.pgcatalog.SequenceRows.SequenceEntry;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.SqlEditor;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The sequence names in the texts of column defaults. They are stored with their schema, but release 0.6.0 stored them as written. */
public final class SequenceNames {
    /** Spares most defaults the lexer. */
    private static final Pattern FUNCTION_NAME = Pattern.compile("(?i)(next|curr|set)val");

    private SequenceNames() {}

    /** Returns {@code column} with {@code mapping} applied to each sequence name of its default. */
    public static ColumnDefinition mapNames(ColumnDefinition column, UnaryOperator<String> mapping) {
        return column.defaultSql() == null ? column : column.withDefault(mapNames(column.defaultSql(), mapping));
    }

    /** Gives each name of an existing sequence in {@code sql}, a new view or function, the schema that it has in {@code view}. */
    public static String qualifyNames(String sql, CatalogView view) {
        return mapNames(
                sql,
                text -> SequenceRows.findSequence(view, text)
                        .map(entry -> SequenceReference.formatEntry(view.getCatalog(), entry))
                        .orElse(text));
    }

    public static String mapNames(String sql, UnaryOperator<String> mapping) {
        if (!FUNCTION_NAME.matcher(sql).find()) {
            return sql;
        }
        SqlEditor editor = new SqlEditor(sql);
        editor.replaceSequenceNames(mapping);
        return editor.buildText();
    }

    /** Returns whether a default of {@code table} has the sequence name {@code text}, and that has no schema. */
    public static boolean isUnbound(TableDefinition table, String text) {
        return SequenceReference.parseText(text).schema() == null
                && Iterables.any(
                        table.columns(),
                        column -> !mapNames(column, UnaryOperator.identity())
                                .equals(mapNames(column, name -> name.equals(text) ? "" : name)));
    }

    /**
     * Returns the sequences that {@code reference} may mean in a default of {@code table}. Without a schema, that is the table's own
     * one, or else the permanent ones that its owner can use, because the search path of the default's creator is not stored.
     */
    public static List<SequenceEntry> listCandidates(
            AccessControl access, TableDefinition table, SequenceReference reference) {
        List<SequenceEntry> entries = reference.listMatches(access.catalog());
        if (reference.schema() == null) {
            entries = preferEntries(
                    entries.stream()
                            .filter(entry -> isInSameSchema(entry, table)
                                    || !CatalogView.isTemporarySchema(
                                            entry.table().name().schema()))
                            .toList(),
                    entry -> entry.table().id() == table.id());
            AccessControl ownerAccess = access.createOwnerAccess(table);
            entries = preferEntries(entries, entry -> SequenceRows.hasUsage(ownerAccess, entry.table()));
        }
        return entries;
    }

    /** Returns the sequence that {@code text} means in a default of {@code table}, whoever inserts. */
    static Optional<SequenceEntry> findUnambiguous(AccessControl access, TableDefinition table, String text) {
        return SequenceReference.parseStoredText(text)
                .map(reference -> listCandidates(access, table, reference))
                .filter(candidates -> candidates.size() == 1)
                .map(List::getFirst);
    }

    /**
     * Returns the sequence of a name that {@link #isUnbound}. Release 0.6.0 took the first one in {@code searchPath}, the inserter's.
     * Among several candidates, that must also be the only one in the table's schema, or else of the table's owner. Throws 55000 if the
     * two differ.
     */
    public static Optional<SequenceEntry> findUnbound(
            AccessControl access, TableDefinition table, String text, List<String> searchPath) {
        SequenceReference reference = SequenceReference.parseText(text);
        List<SequenceEntry> candidates = listCandidates(access, table, reference);
        if (candidates.isEmpty() || candidates.getFirst().table().id() == table.id()) {
            return candidates.stream().findFirst();
        }
        List<SequenceEntry> preferred = preferEntries(
                preferEntries(candidates, entry -> isInSameSchema(entry, table)),
                entry -> hasSameOwner(access.catalog(), entry, table));
        List<SequenceEntry> visible = searchPath.stream()
                .filter(schema -> schema.equals(table.name().schema()) || !CatalogView.isTemporarySchema(schema))
                .map(schema -> new SequenceReference(schema, reference.name(), null).listMatches(access.catalog()))
                .filter(entries -> !entries.isEmpty())
                .findFirst()
                .orElse(candidates);
        if (preferred.size() > 1 || !preferred.equals(visible)) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "an earlier release stored a default of table %s without the schema of sequence '%s', which several schemas have"
                            .formatted(table.name(), text),
                    "Recreate the default with ALTER TABLE ... SET DEFAULT.");
        }
        return Optional.of(preferred.getFirst());
    }

    public static boolean isInSameSchema(SequenceEntry entry, TableDefinition table) {
        return entry.table().name().schema().equals(table.name().schema());
    }

    public static boolean hasSameOwner(Catalog catalog, SequenceEntry entry, TableDefinition table) {
        return catalog.getRelationAttributes(entry.table().id())
                .owner()
                .equals(catalog.getRelationAttributes(table.id()).owner());
    }

    /** Returns the entries that satisfy {@code predicate}, or all if none does. */
    private static List<SequenceEntry> preferEntries(List<SequenceEntry> entries, Predicate<SequenceEntry> predicate) {
        List<SequenceEntry> preferred = entries.stream().filter(predicate).toList();
        return preferred.isEmpty() ? entries : preferred;
    }
}
