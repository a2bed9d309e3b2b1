package gangway.coordinator.pgcatalog;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.coordinator.pgcatalog.SequenceRows.SequenceEntry;
import gangway.plan.catalog.QualifiedName;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SqlParser;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The text by which stored SQL identifies a sequence: {@code schema.name}, or {@code schema.name OF table} while two tables of the
 * schema have a sequence of that name.
 *
 * @param schema null in a text that release 0.6.0 stored as written
 */
public record SequenceReference(
        @Nullable String schema, String name, @Nullable String tableName) {
    private static final Pattern TABLE_SUFFIX =
            Pattern.compile("((?:[^\" ]++|\"[^\"]*+\")++) OF (.++)", Pattern.DOTALL);

    static SequenceReference parseText(String text) {
        Matcher matcher = TABLE_SUFFIX.matcher(text);
        boolean hasTable = matcher.matches();
        ObjectName name = SqlParser.parseQualifiedName(hasTable ? matcher.group(1) : text);
        return new SequenceReference(
                name.getQualifier(),
                name.getName(),
                hasTable ? SqlParser.parseQualifiedName(matcher.group(2)).getName() : null);
    }

    /** Returns nothing if {@code text} is malformed, which release 0.6.0 did not check. */
    public static Optional<SequenceReference> parseStoredText(String text) {
        try {
            return Optional.of(parseText(text));
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    /** Returns the text that identifies {@code entry} in {@code catalog}. */
    public static String formatEntry(Catalog catalog, SequenceEntry entry) {
        QualifiedName table = entry.table().name();
        SequenceReference reference =
                new SequenceReference(table.schema(), entry.sequence().name(), null);
        // Release 0.6.0 cannot parse the suffix.
        return ClusterVersion.isActive(2) && reference.listMatches(catalog).size() > 1
                ? reference.formatWithTable(table.name())
                : entry.formatName();
    }

    public String formatWithTable(String table) {
        return SequenceRows.formatName(requireNonNull(schema), name) + " OF " + Identifiers.quoteIfNeeded(table);
    }

    /** Returns whether this may be {@code entry}, if its table has the name {@code table}. */
    public boolean matchesEntry(SequenceEntry entry, QualifiedName table) {
        return entry.sequence().name().equals(name)
                && (schema == null || table.schema().equals(schema))
                && (tableName == null || table.name().equals(tableName));
    }

    public List<SequenceEntry> listMatches(Catalog catalog) {
        Collection<Long> relationIds = schema == null
                ? catalog.tables().keySet()
                : catalog.getRelationIdsInSchema(schema).values();
        return relationIds.stream()
                .flatMap(relationId -> Stream.ofNullable(catalog.findTable(relationId)))
                .flatMap(SequenceRows::listEntries)
                .filter(entry -> matchesEntry(entry, entry.table().name()))
                .toList();
    }
}
