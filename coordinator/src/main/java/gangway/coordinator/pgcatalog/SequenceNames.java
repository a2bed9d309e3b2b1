package gangway.coordinator.pgcatalog;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Privilege;
import gangway.coordinator.pgcatalog.SequenceRows.SequenceEntry;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SqlEditor;
import gangway.sql.syntax.SqlParser;
import java.util.List;
import java.util.Optional;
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
                text -> SequenceRows.findSequence(view, SqlParser.parseQualifiedName(text))
                        .map(SequenceEntry::formatName)
                        .orElse(text));
    }

    private static String mapNames(String sql, UnaryOperator<String> mapping) {
        if (!FUNCTION_NAME.matcher(sql).find()) {
            return sql;
        }
        SqlEditor editor = new SqlEditor(sql);
        editor.replaceSequenceNames(mapping);
        return editor.buildText();
    }

    /** Returns whether a default of {@code table} has the sequence name {@code text}, and that has no schema. */
    public static boolean isUnbound(TableDefinition table, String text) {
        return SqlParser.parseQualifiedName(text).getQualifier() == null
                && Iterables.any(
                        table.columns(),
                        column -> !mapNames(column, UnaryOperator.identity())
                                .equals(mapNames(column, name -> name.equals(text) ? "" : name)));
    }

    /** Returns the sequences that {@code text} may mean in a default of {@code table}, whose creator's search path is not stored. */
    public static List<SequenceEntry> listCandidates(Catalog catalog, TableDefinition table, String text) {
        ObjectName name = SqlParser.parseQualifiedName(text);
        String schema = name.getQualifier();
        List<SequenceEntry> entries = SequenceRows.listEntries(catalog)
                .filter(entry -> entry.sequence().name().equals(name.getName())
                        && (schema == null || entry.table().name().schema().equals(schema)))
                .toList();
        if (entries.size() <= 1) {
            return entries;
        }
        String owner = catalog.getRelationAttributes(table.id()).owner();
        List<SequenceEntry> usableEntries = entries.stream()
                .filter(entry -> Iterables.any(
                        List.of(Privilege.INSERT, Privilege.UPDATE),
                        privilege -> catalog.getRelationAttributes(entry.table().id())
                                .hasPrivilege(owner, privilege)))
                .toList();
        return usableEntries.isEmpty() ? entries : usableEntries;
    }

    /** Returns the sequence of a name that {@link #isUnbound}. Throws 55000 if it has several candidates. */
    public static Optional<SequenceEntry> findUnbound(Catalog catalog, TableDefinition table, String text) {
        List<SequenceEntry> candidates = listCandidates(catalog, table, text);
        if (candidates.size() > 1) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "an earlier release stored a default of table %s without the schema of sequence '%s', which several schemas have"
                            .formatted(table.name(), text),
                    "Recreate the default with ALTER TABLE ... SET DEFAULT.");
        }
        return candidates.stream().findFirst();
    }
}
