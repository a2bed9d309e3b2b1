package gangway.coordinator.pgcatalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import gangway.coordinator.pgcatalog.CatalogObjects.RelationEntry;
import gangway.coordinator.state.CatalogView;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalogs' rows and texts about constraints. A key also appears as an index, because clients look for it there. */
final class ConstraintRows {
    /** A constraint of {@code table}. {@code referencedTable} is null unless it is a foreign key. */
    record ConstraintEntry(
            RelationEntry owner,
            TableDefinition table,
            TableConstraint constraint,
            @Nullable TableDefinition referencedTable) {
        int getOid() {
            return Oids.getNamedPartOid(owner.access().catalog(), owner.oid(), "constraint", constraint.name());
        }

        /** Returns 0 unless this appears as an index. */
        int getIndexOid() {
            return isIndex()
                    ? Oids.getNamedPartOid(owner.access().catalog(), owner.oid(), "index", constraint.name())
                    : 0;
        }

        boolean isKey() {
            return constraint instanceof TableConstraint.Key;
        }

        boolean isIndex() {
            return isKey() || constraint instanceof TableConstraint.Index;
        }

        private String getIndexMethod() {
            return constraint instanceof TableConstraint.Index index ? index.method() : "btree";
        }

        private boolean hasKind(TableConstraint.KeyKind kind) {
            return constraint instanceof TableConstraint.Key key && key.kind() == kind;
        }

        private String getType() {
            return switch (constraint) {
                case TableConstraint.Key _ -> hasKind(TableConstraint.KeyKind.PRIMARY_KEY) ? "PRIMARY KEY" : "UNIQUE";
                case TableConstraint.Check _ -> "CHECK";
                case TableConstraint.Index _ -> "INDEX";
                case TableConstraint.ForeignKey _ -> "FOREIGN KEY";
            };
        }

        /** Returns the text of {@code pg_get_constraintdef}. */
        String formatDefinition(Function<TableDefinition, String> tableNames) {
            String body = constraint instanceof TableConstraint.Check check
                    ? check.sql()
                    : formatColumns(table, constraint.columnIds());
            String reference = constraint instanceof TableConstraint.ForeignKey key && referencedTable != null
                    ? " REFERENCES %s(%s)"
                            .formatted(
                                    tableNames.apply(referencedTable),
                                    formatColumns(referencedTable, key.referencedColumnIds()))
                    : "";
            return "%s (%s)%s%s".formatted(getType(), body, reference, constraint.isEnforced() ? "" : " NOT ENFORCED");
        }

        /** Returns the text of {@code pg_get_indexdef}: the whole statement for {@code columnNumber} 0, and otherwise that column. */
        String formatIndex(int columnNumber) {
            List<Integer> columnIds = constraint.columnIds();
            if (columnNumber != 0) {
                return columnNumber < 0 || columnNumber > columnIds.size()
                        ? ""
                        : formatColumns(table, List.of(columnIds.get(columnNumber - 1)));
            }
            return "CREATE %sINDEX %s ON %s.%s USING %s (%s)"
                    .formatted(
                            isKey() ? "UNIQUE " : "",
                            Identifiers.quoteIfNeeded(constraint.name()),
                            Identifiers.quoteIfNeeded(owner.getSchema()),
                            Identifiers.quoteIfNeeded(owner.getName()),
                            getIndexMethod(),
                            formatColumns(table, columnIds));
        }
    }

    private ConstraintRows() {}

    static Stream<ConstraintEntry> listEntries(CatalogObjects objects, Stream<RelationEntry> relations) {
        return relations.flatMap(owner -> owner.relation() instanceof TableDefinition table
                ? table.constraints().stream()
                        .flatMap(constraint -> Stream.ofNullable(createEntry(objects, owner, table, constraint)))
                : Stream.empty());
    }

    private static @Nullable ConstraintEntry createEntry(
            CatalogObjects objects, RelationEntry owner, TableDefinition table, TableConstraint constraint) {
        if (!(constraint instanceof TableConstraint.ForeignKey key)) {
            return new ConstraintEntry(owner, table, constraint, null);
        }
        TableDefinition referenced = objects.getCatalog().findTable(key.referencedTableId());
        return referenced != null && referenced.getTypesByColumnId().keySet().containsAll(key.referencedColumnIds())
                ? new ConstraintEntry(owner, table, constraint, referenced)
                : null;
    }

    /** Returns the clauses that declare the keys of {@code table} which pg_dump omits. */
    static List<String> formatUnenforcedKeys(RelationEntry owner, TableDefinition table) {
        return table.constraints().stream()
                .filter(constraint -> constraint instanceof TableConstraint.Key && !constraint.isEnforced())
                .map(key -> "CONSTRAINT %s %s"
                        .formatted(
                                Identifiers.quoteIfNeeded(key.name()),
                                new ConstraintEntry(owner, table, key, null).formatDefinition(_ -> "")))
                .toList();
    }

    static Stream<CatalogRow> listConstraints(CatalogObjects objects) {
        return listEntries(objects, objects.listRelations("conrelid"))
                .filter(entry -> !TableConstraint.isDeclaredAsIndex(entry.constraint()))
                .map(entry -> {
                    TableConstraint constraint = entry.constraint();
                    CatalogRow row = new CatalogRow()
                            .set("oid", entry.getOid())
                            .set("conname", constraint.name())
                            .set(
                                    "connamespace",
                                    Oids.getSchemaOid(
                                            objects.getCatalog(), entry.owner().getSchema()))
                            .set("contype", Ascii.toLowerCase(entry.getType().substring(0, 1)))
                            .set("conenforced", constraint.isEnforced())
                            .set("convalidated", constraint.isEnforced())
                            .set("conislocal", true)
                            .set("conrelid", entry.owner().oid())
                            .set("conindid", entry.getIndexOid())
                            .set("conkey", getColumnNumbers(entry.table(), constraint.columnIds()))
                            .set("conbin", constraint instanceof TableConstraint.Check check ? check.sql() : null);
                    TableDefinition referenced = entry.referencedTable();
                    if (constraint instanceof TableConstraint.ForeignKey key && referenced != null) {
                        int referencedOid = Oids.getRelationOid(referenced.id());
                        String keyName = findReferencedKeyName(entry);
                        row.set("confrelid", referencedOid)
                                .set("confkey", getColumnNumbers(referenced, key.referencedColumnIds()))
                                .set(
                                        "conindid",
                                        keyName == null
                                                ? 0
                                                : Oids.getNamedPartOid(
                                                        objects.getCatalog(), referencedOid, "index", keyName))
                                .set("confupdtype", "a")
                                .set("confdeltype", "a")
                                .set("confmatchtype", "s");
                    }
                    return row;
                });
    }

    static Stream<CatalogRow> listIndexClasses(CatalogObjects objects) {
        Predicate<@Nullable Object> acceptsOid = objects.request().createFilter("oid");
        return listKeys(objects, objects.mayMatch("relkind", "i") ? objects.listRelations() : Stream.empty())
                .filter(entry -> acceptsOid.test((long) entry.getIndexOid()))
                .map(entry -> new CatalogRow()
                        .set("oid", entry.getIndexOid())
                        .set("relname", entry.constraint().name())
                        .set(
                                "relnamespace",
                                Oids.getSchemaOid(
                                        objects.getCatalog(), entry.owner().getSchema()))
                        .set(
                                "relowner",
                                Oids.getRoleOid(
                                        objects.getCatalog(),
                                        entry.owner().attributes().owner()))
                        .set("relam", Oids.INDEX_METHODS.get(entry.getIndexMethod()))
                        .set("relpersistence", entry.owner().isTemporary() ? "t" : "p")
                        .set("relkind", "i")
                        .set("relnatts", entry.constraint().columnIds().size())
                        .set("relispopulated", true)
                        .set("relreplident", "n"));
    }

    /** A key that is not enforced is an invalid index, because pg_dump would otherwise write it as an enforced one. */
    static Stream<CatalogRow> listIndexes(CatalogObjects objects) {
        return listKeys(objects, objects.listRelations("indrelid"))
                .map(entry -> new CatalogRow()
                        .set("indexrelid", entry.getIndexOid())
                        .set("indrelid", entry.owner().oid())
                        .set("indnatts", entry.constraint().columnIds().size())
                        .set("indnkeyatts", entry.constraint().columnIds().size())
                        .set("indisunique", entry.isKey())
                        .set("indisprimary", entry.hasKind(TableConstraint.KeyKind.PRIMARY_KEY))
                        .set("indimmediate", true)
                        .set("indisvalid", !entry.isKey() || entry.constraint().isEnforced())
                        .set("indisready", true)
                        .set("indislive", true)
                        .set(
                                "indoption",
                                Collections.nCopies(
                                        entry.constraint().columnIds().size(), 0L))
                        .set(
                                "indkey",
                                getColumnNumbers(
                                        entry.table(), entry.constraint().columnIds())));
    }

    static Stream<CatalogRow> listIndexTexts(CatalogObjects objects) {
        return listKeys(objects, objects.listRelations())
                .map(entry -> new CatalogRow()
                        .set("schemaname", entry.owner().getSchema())
                        .set("tablename", entry.owner().getName())
                        .set("indexname", entry.constraint().name())
                        .set("indexdef", entry.formatIndex(0)));
    }

    static Stream<CatalogRow> listTableConstraints(CatalogObjects objects) {
        return listVisibleEntries(objects)
                .map(entry -> identifyTable(identifyConstraint(entry), entry.table())
                        .set("constraint_type", entry.getType())
                        .set("is_deferrable", "NO")
                        .set("initially_deferred", "NO")
                        .set("enforced", entry.constraint().isEnforced() ? "YES" : "NO")
                        .set("nulls_distinct", entry.hasKind(TableConstraint.KeyKind.UNIQUE) ? "YES" : null));
    }

    static Stream<CatalogRow> listKeyColumns(CatalogObjects objects) {
        return listVisibleEntries(objects)
                .filter(entry -> !(entry.constraint() instanceof TableConstraint.Check))
                .flatMap(entry -> Streams.mapWithIndex(
                        entry.constraint().columnIds().stream(),
                        (columnId, index) -> identifyTable(identifyConstraint(entry), entry.table())
                                .set(
                                        "column_name",
                                        entry.table().getColumn(columnId).name())
                                .set("ordinal_position", index + 1)
                                .set("position_in_unique_constraint", entry.isKey() ? null : index + 1)));
    }

    /** A foreign key uses the columns that it refers to. */
    static Stream<CatalogRow> listUsedColumns(CatalogObjects objects) {
        return listVisibleEntries(objects).flatMap(entry -> {
            TableDefinition table = requireNonNullElse(entry.referencedTable(), entry.table());
            List<Integer> columnIds = entry.constraint() instanceof TableConstraint.ForeignKey key
                    ? key.referencedColumnIds()
                    : entry.constraint().columnIds();
            return columnIds.stream()
                    .map(columnId -> identifyTable(identifyConstraint(entry), table)
                            .set("column_name", table.getColumn(columnId).name()));
        });
    }

    static Stream<CatalogRow> listReferences(CatalogObjects objects) {
        return listVisibleEntries(objects)
                .filter(entry -> entry.referencedTable() != null)
                .map(entry -> identifyConstraint(entry)
                        .set("unique_constraint_catalog", CatalogView.DATABASE_NAME)
                        .set(
                                "unique_constraint_schema",
                                requireNonNull(entry.referencedTable()).name().schema())
                        .set("unique_constraint_name", findReferencedKeyName(entry))
                        .set("match_option", "NONE")
                        .set("update_rule", "NO ACTION")
                        .set("delete_rule", "NO ACTION"));
    }

    static Stream<CatalogRow> listChecks(CatalogObjects objects) {
        return listVisibleEntries(objects)
                .flatMap(entry -> entry.constraint() instanceof TableConstraint.Check check
                        ? Stream.of(identifyConstraint(entry).set("check_clause", "(" + check.sql() + ")"))
                        : Stream.empty());
    }

    static boolean hasIndex(Relation relation) {
        return countConstraints(relation, TableConstraint.Key.class)
                        + countConstraints(relation, TableConstraint.Index.class)
                > 0;
    }

    /** Returns how many constraints of {@code relation} are of {@code type}. */
    static int countConstraints(Relation relation, Class<? extends TableConstraint> type) {
        return relation instanceof TableDefinition table
                ? Iterables.size(Iterables.filter(table.constraints(), type))
                : 0;
    }

    private static Stream<ConstraintEntry> listKeys(CatalogObjects objects, Stream<RelationEntry> relations) {
        return listEntries(objects, relations).filter(ConstraintEntry::isIndex);
    }

    private static Stream<ConstraintEntry> listVisibleEntries(CatalogObjects objects) {
        return listEntries(objects, objects.listRelations())
                .filter(entry -> entry.owner().isReadable() && !TableConstraint.isDeclaredAsIndex(entry.constraint()));
    }

    private static @Nullable String findReferencedKeyName(ConstraintEntry entry) {
        Set<Integer> columnIds = Set.copyOf(((TableConstraint.ForeignKey) entry.constraint()).referencedColumnIds());
        return requireNonNull(entry.referencedTable()).constraints().stream()
                .filter(other ->
                        other instanceof TableConstraint.Key && columnIds.equals(Set.copyOf(other.columnIds())))
                .map(TableConstraint::name)
                .findFirst()
                .orElse(null);
    }

    private static CatalogRow identifyConstraint(ConstraintEntry entry) {
        return new CatalogRow()
                .set("constraint_catalog", CatalogView.DATABASE_NAME)
                .set("constraint_schema", entry.owner().getSchema())
                .set("constraint_name", entry.constraint().name());
    }

    private static CatalogRow identifyTable(CatalogRow row, TableDefinition table) {
        return row.set("table_catalog", CatalogView.DATABASE_NAME)
                .set("table_schema", table.name().schema())
                .set("table_name", table.name().name());
    }

    private static List<Long> getColumnNumbers(TableDefinition table, List<Integer> columnIds) {
        return columnIds.stream().map(id -> table.getColumnIndex(id) + 1L).toList();
    }

    private static String formatColumns(TableDefinition table, List<Integer> columnIds) {
        return columnIds.stream()
                .map(id -> Identifiers.quoteIfNeeded(table.getColumn(id).name()))
                .collect(Collectors.joining(", "));
    }
}
