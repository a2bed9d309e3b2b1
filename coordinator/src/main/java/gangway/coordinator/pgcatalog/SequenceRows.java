package gangway.coordinator.pgcatalog;

import static java.util.Objects.requireNonNullElse;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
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

    private SequenceRows() {}

    public static String formatName(String schema, String name) {
        return Identifiers.quoteIfNeeded(schema) + "." + Identifiers.quoteIfNeeded(name);
    }

    /** Throws 42501 unless {@code access} may take values of the sequences of {@code table}. */
    public static void requireUsage(AccessControl access, TableDefinition table) {
        if (!hasUsage(access, table)) {
            access.requirePrivilege(table, Privilege.INSERT);
        }
    }

    public static boolean hasUsage(AccessControl access, TableDefinition table) {
        return (access.isOwner(table) && !access.isReadOnly())
                || access.hasPrivilege(table, Privilege.UPDATE)
                || access.hasPrivilege(table, Privilege.INSERT);
    }

    public static SqlException createMissingError(Object name) {
        return new SqlException(SqlState.UNDEFINED_TABLE, "sequence \"%s\" does not exist".formatted(name));
    }

    /** Returns the sequence that the first argument identifies, by name or by identifier. */
    public static SequenceEntry requireSequence(CatalogView view, FunctionArguments arguments) {
        return (arguments.isString(0)
                        ? findSequence(view, arguments.getString(0))
                        : findSequence(view.getCatalog(), arguments.getInt(0)))
                .orElseThrow(
                        () -> createMissingError(arguments.isString(0) ? arguments.getString(0) : arguments.getInt(0)));
    }

    /** {@code text} is a name, or a {@link SequenceReference}. */
    public static Optional<SequenceEntry> findSequence(CatalogView view, String text) {
        SequenceReference reference = SequenceReference.parseText(text);
        if (reference.schema() == null || reference.tableName() == null) {
            return findSequence(view, SqlParser.parseQualifiedName(text));
        }
        return view.searchRelation(new ObjectName(List.of(reference.schema(), reference.tableName()), 0))
                        instanceof TableDefinition table
                ? listEntries(table)
                        .filter(entry -> entry.sequence().name().equals(reference.name()))
                        .findFirst()
                : Optional.empty();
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

    /**
     * Returns the default that the catalogs show. An identity column has none. Only that of a serial column has the cast to
     * {@code regclass}, by which it declares its sequence in a dump.
     */
    static @Nullable String findDefaultText(Relation relation, ColumnDefinition column) {
        SequenceEntry entry = findSequence(relation, column);
        if (entry != null && entry.sequence().kind() == ColumnSequence.Kind.SERIAL) {
            return "nextval('%s'::regclass)".formatted(entry.formatName().replace("'", "''"));
        }
        return column.defaultSql();
    }

    /** Returns whether the bound default of {@code column} is the one that its own sequence implies. */
    public static boolean isOwnDefault(TableDefinition table, ColumnDefinition column) {
        return column.defaultSql() != null
                && findSequence(table, column) != null
                && column.defaultSql()
                        .equals(SequenceNames.mapNames(
                                requireNonNullElse(findDefaultText(table, column.withDefault(null)), ""),
                                UnaryOperator.identity()));
    }

    /** Like {@link #findDefaultText}, with a schema in each unambiguous name, because a dump has no search path. */
    static @Nullable String findQualifiedDefault(CatalogObjects objects, Relation relation, ColumnDefinition column) {
        return !(relation instanceof TableDefinition table) || column.defaultSql() == null
                ? findDefaultText(relation, column)
                : SequenceNames.mapNames(
                        column.defaultSql(),
                        text -> SequenceNames.findUnambiguous(objects.getAccess(), table, text)
                                .map(entry -> SequenceReference.formatEntry(objects.getCatalog(), entry))
                                .orElse(text));
    }

    /** Makes pg_dump write each sequence before the defaults that name it. That of a serial column is part of its table. */
    static Stream<CatalogRow> listDefaultDependencies(CatalogObjects objects) {
        Catalog catalog = objects.getCatalog();
        List<CatalogRow> rows = new ArrayList<>();
        for (Table stored : catalog.tables().values()) {
            TableDefinition table = stored.definition();
            for (ColumnDefinition column : table.columns()) {
                var _ = SequenceNames.mapNames(column, text -> {
                    SequenceNames.findUnambiguous(objects.getAccess(), table, text)
                            .ifPresent(entry -> rows.add(new CatalogRow()
                                    .set("classid", objects.getSystemTableOid("pg_attrdef"))
                                    .set(
                                            "objid",
                                            Oids.getPartOid(
                                                    catalog,
                                                    Oids.getRelationOid(table.id()),
                                                    table.getColumnIndex(column.id()) + 1))
                                    .set("refclassid", objects.getSystemTableOid("pg_class"))
                                    .set(
                                            "refobjid",
                                            entry.sequence().kind() == ColumnSequence.Kind.SERIAL
                                                    ? Oids.getRelationOid(
                                                            entry.table().id())
                                                    : entry.getOid(catalog))
                                    .set("deptype", "n")));
                    return text;
                });
            }
        }
        return rows.stream();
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
