package gangway.coordinator.pgcatalog;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Table;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SqlParser;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names and catalog rows of sequences. A sequence belongs to its column. */
public final class SequenceRows {
    /** A sequence of {@code table}. */
    public record SequenceEntry(TableDefinition table, ColumnSequence sequence) {
        int getOid(Catalog catalog) {
            return Oids.getNamedPartOid(catalog, Oids.getRelationOid(table.id()), "sequence", sequence.name());
        }

        public String formatName() {
            return SequenceRows.formatName(table.name().schema(), sequence.name());
        }

        /** Returns the greatest value of the column's type. */
        public long getMaxValue() {
            DataType type = table.getColumn(sequence.columnId()).type();
            return Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * PostgresTypes.getLength(type));
        }
    }

    /** A default that is one call on a name with a schema, which PostgreSQL shows with a cast. */
    private static final Pattern BOUND_CALL = Pattern.compile("^(nextval\\('[^']*\\.[^']*')\\)$");

    private SequenceRows() {}

    public static String formatName(String schema, String name) {
        return Identifiers.quoteIfNeeded(schema) + "." + Identifiers.quoteIfNeeded(name);
    }

    /** Throws 42501 unless {@code access} may take values of the sequences of {@code table}. */
    public static void requireUsage(AccessControl access, TableDefinition table) {
        if ((!access.isOwner(table) || access.isReadOnly()) && !access.hasPrivilege(table, Privilege.UPDATE)) {
            access.requirePrivilege(table, Privilege.INSERT);
        }
    }

    public static SqlException createMissingError(Object name) {
        return new SqlException(SqlState.UNDEFINED_TABLE, "sequence \"%s\" does not exist".formatted(name));
    }

    /** Returns the sequence that the first argument identifies, by name or by identifier. */
    public static SequenceEntry requireSequence(CatalogView view, FunctionArguments arguments) {
        return (arguments.isString(0)
                        ? findSequence(view, SqlParser.parseQualifiedName(arguments.getString(0)))
                        : findSequence(view.getCatalog(), arguments.getInt(0)))
                .orElseThrow(
                        () -> createMissingError(arguments.isString(0) ? arguments.getString(0) : arguments.getInt(0)));
    }

    public static Optional<SequenceEntry> findSequence(CatalogView view, ObjectName name) {
        Predicate<SequenceEntry> hasName = entry -> entry.sequence().name().equals(name.getName());
        TableDefinition owner =
                view.searchTable(name, table -> listEntries(table).anyMatch(hasName));
        return owner == null
                ? Optional.empty()
                : listEntries(owner).filter(hasName).findFirst();
    }

    static Optional<SequenceEntry> findSequence(Catalog catalog, int oid) {
        return listEntries(catalog)
                .filter(entry -> entry.getOid(catalog) == oid)
                .findFirst();
    }

    static @Nullable SequenceEntry findSequence(Relation relation, ColumnDefinition column) {
        if (!(relation instanceof TableDefinition table)) {
            return null;
        }
        ColumnSequence sequence = table.findSequence(column.id());
        return sequence == null ? null : new SequenceEntry(table, sequence);
    }

    /** Returns the default that the catalogs show. An identity column has none. */
    static @Nullable String findDefaultText(Relation relation, ColumnDefinition column) {
        SequenceEntry entry = findSequence(relation, column);
        if (entry != null && entry.sequence().kind() == ColumnSequence.Kind.SERIAL) {
            return "nextval('%s'::regclass)".formatted(entry.formatName().replace("'", "''"));
        }
        return column.defaultSql() == null ? null : formatDefault(column.defaultSql());
    }

    /** Returns whether the bound default of {@code column} is the one that its own sequence implies. */
    public static boolean isOwnDefault(TableDefinition table, ColumnDefinition column) {
        return column.defaultSql() != null
                && findSequence(table, column) != null
                && formatDefault(column.defaultSql()).equals(findDefaultText(table, column.withDefault(null)));
    }

    private static String formatDefault(String sql) {
        return BOUND_CALL.matcher(sql).replaceFirst("$1::regclass)");
    }

    /** Returns {@code ALWAYS} or {@code BY DEFAULT} for an identity column, and otherwise null. */
    public static @Nullable String findIdentityKind(Relation relation, ColumnDefinition column) {
        SequenceEntry entry = findSequence(relation, column);
        return entry != null && entry.sequence().kind() != ColumnSequence.Kind.SERIAL
                ? entry.sequence().kind().name().replace('_', ' ')
                : null;
    }

    /** Returns {@code property} of the sequence of an identity column as text, and null for another column. */
    static @Nullable String findIdentityProperty(
            Relation relation, ColumnDefinition column, ToLongFunction<ColumnSequence> property) {
        SequenceEntry entry = findSequence(relation, column);
        return entry != null && entry.sequence().kind() != ColumnSequence.Kind.SERIAL
                ? Long.toString(property.applyAsLong(entry.sequence()))
                : null;
    }

    static Stream<CatalogRow> listSequences(CatalogObjects objects) {
        return listEntries(objects.getCatalog()).map(entry -> {
            DataType type = entry.table().getColumn(entry.sequence().columnId()).type();
            long maxValue = entry.getMaxValue();
            boolean isAscending = entry.sequence().increment() > 0;
            return new CatalogRow()
                    .set("seqrelid", entry.getOid(objects.getCatalog()))
                    .set("seqtypid", type.getOid())
                    .set("seqstart", entry.sequence().start())
                    .set("seqincrement", entry.sequence().increment())
                    .set("seqmax", isAscending ? maxValue : -1L)
                    .set("seqmin", isAscending ? 1L : ~maxValue)
                    .set("seqcache", 1L);
        });
    }

    /** Lists only those of identity columns, because pg_dump would write {@code CREATE SEQUENCE} for that of a {@code serial} column. */
    static Stream<CatalogRow> listClasses(CatalogObjects objects) {
        if (!objects.mayMatch("relkind", "S")) {
            return Stream.empty();
        }
        return listIdentityEntries(objects)
                .map(entry -> new CatalogRow()
                        .set("oid", entry.getOid(objects.getCatalog()))
                        .set("relname", entry.sequence().name())
                        .set(
                                "relnamespace",
                                Oids.getSchemaOid(
                                        objects.getCatalog(),
                                        entry.table().name().schema()))
                        .set(
                                "relowner",
                                Oids.getRoleOid(
                                        objects.getCatalog(),
                                        objects.getCatalog()
                                                .getTable(entry.table().id())
                                                .attributes()
                                                .owner()))
                        .set(
                                "relpersistence",
                                CatalogView.isTemporarySchema(
                                                entry.table().name().schema())
                                        ? "t"
                                        : "p")
                        .set("relkind", "S")
                        .set("relispopulated", true)
                        .set("relreplident", "n"));
    }

    static Stream<CatalogRow> listDependencies(CatalogObjects objects) {
        int classOid = objects.getSystemTableOid("pg_class");
        return listIdentityEntries(objects)
                .map(entry -> new CatalogRow()
                        .set("classid", classOid)
                        .set("objid", entry.getOid(objects.getCatalog()))
                        .set("refclassid", classOid)
                        .set("refobjid", Oids.getRelationOid(entry.table().id()))
                        .set(
                                "refobjsubid",
                                entry.table().getColumnIndex(entry.sequence().columnId()) + 1)
                        .set("deptype", "i"));
    }

    private static Stream<SequenceEntry> listIdentityEntries(CatalogObjects objects) {
        return listEntries(objects.getCatalog())
                .filter(entry -> entry.sequence().kind() != ColumnSequence.Kind.SERIAL);
    }

    static Stream<SequenceEntry> listEntries(Catalog catalog) {
        return catalog.tables().values().stream().map(Table::definition).flatMap(SequenceRows::listEntries);
    }

    public static Stream<SequenceEntry> listEntries(TableDefinition table) {
        return table.sequences().stream().map(sequence -> new SequenceEntry(table, sequence));
    }
}
