package gangway.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Table;
import gangway.coordinator.pgcatalog.SequenceNames;
import gangway.coordinator.pgcatalog.SequenceRows;
import gangway.coordinator.pgcatalog.SequenceRows.SequenceEntry;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.Transaction;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SqlParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the defaults that name a sequence to it, and keeps them bound when the sequence is moved or dropped. */
final class SequenceDefaults {
    private SequenceDefaults() {}

    /**
     * Decides what {@code DEFAULT nextval('name'::regclass)} declares in a new column: a default on the sequence of that name if
     * there is one, and otherwise a {@code serial} column, which is how pg_dump writes that.
     */
    static SchemaStatement.ColumnSpecification resolveSerial(
            SchemaStatement.ColumnSpecification column, QualifiedName tableName, CatalogView view) {
        SchemaStatement.SequenceSpecification sequence = column.sequence();
        if (sequence == null || sequence.kind() != ColumnSequence.Kind.SERIAL || sequence.name() == null) {
            return column;
        }
        ObjectName name = SqlParser.parseQualifiedName(sequence.name());
        boolean isNew = isInSchemaOf(name, tableName)
                && SequenceRows.findSequence(view, name).isEmpty();
        return new SchemaStatement.ColumnSpecification(
                column.name(),
                column.type(),
                column.isNotNull(),
                isNew ? null : "nextval('%s')".formatted(sequence.name().replace("'", "''")),
                isNew ? new SchemaStatement.SequenceSpecification(sequence.kind(), name.getName(), null, 1) : null);
    }

    /** Gives each sequence name in the new default of {@code column} its schema. The catalog need not have {@code table} yet. */
    static ColumnDefinition bindNames(ColumnDefinition column, TableDefinition table, CatalogView view) {
        return SequenceNames.mapNames(column, text -> {
            ObjectName name = SqlParser.parseQualifiedName(text);
            return SequenceRows.listEntries(table)
                    .filter(entry -> entry.sequence().name().equals(name.getName()) && isInSchemaOf(name, table.name()))
                    .findFirst()
                    .orElseGet(() -> {
                        SequenceEntry entry = SequenceRows.findSequence(view, name)
                                .orElseThrow(() -> SequenceRows.createMissingError(text));
                        // The default keeps the owner from dropping the sequence.
                        SequenceRows.requireUsage(view.getAccess(), entry.table());
                        return entry;
                    })
                    .formatName();
        });
    }

    private static boolean isInSchemaOf(ObjectName name, QualifiedName tableName) {
        return name.getQualifier() == null || tableName.schema().equals(name.getQualifier());
    }

    /** Runs {@code statement}, and then updates the defaults on the sequences that it has moved or dropped. */
    @SuppressWarnings("ReferenceEquality") // An equal change may occur twice.
    static String executeWithDependents(Transaction transaction, boolean isCascade, Supplier<String> statement) {
        Catalog before = transaction.getCatalog();
        CatalogChange earlierChange =
                Iterables.getLast(transaction.captureView().changes(), null);
        String tag = statement.get();
        List<Long> relationIds = new ArrayList<>();
        for (CatalogChange change : transaction.captureView().changes().reversed()) {
            if (change == earlierChange) {
                break;
            }
            if (change instanceof CatalogChange.DropRelation drop) {
                relationIds.add(drop.relationId());
            } else if (change instanceof CatalogChange.AlterTable alter) {
                relationIds.add(alter.definition().id());
            } else if (change instanceof CatalogChange.RenameSchema rename) {
                relationIds.addAll(before.getRelationIdsInSchema(rename.name()).values());
            }
        }
        Map<String, Optional<String>> newNames = new HashMap<>();
        for (long relationId : relationIds) {
            TableDefinition table = before.findTable(relationId);
            if (table != null) {
                SequenceRows.listEntries(table).forEach(entry -> {
                    String newName = findNewName(entry, transaction.getCatalog());
                    if (!entry.formatName().equals(newName)) {
                        newNames.put(entry.formatName(), Optional.ofNullable(newName));
                    }
                });
            }
        }
        if (!newNames.isEmpty()) {
            for (Table table : transaction.getCatalog().tables().values()) {
                updateDefaults(transaction, table.definition(), before, newNames, isCascade);
            }
        }
        return tag;
    }

    private static @Nullable String findNewName(SequenceEntry entry, Catalog catalog) {
        TableDefinition table = catalog.findTable(entry.table().id());
        return table == null
                ? null
                : SequenceRows.listEntries(table)
                        .filter(other ->
                                other.sequence().name().equals(entry.sequence().name()))
                        .findFirst()
                        .map(SequenceEntry::formatName)
                        .orElse(null);
    }

    /** {@code newNames} has an empty value for a dropped sequence. */
    private static void updateDefaults(
            Transaction transaction,
            TableDefinition table,
            Catalog before,
            Map<String, Optional<String>> newNames,
            boolean isCascade) {
        List<ColumnDefinition> columns = new ArrayList<>(table.columns());
        for (int index = 0; index < columns.size(); index++) {
            ColumnDefinition column = columns.get(index);
            List<String> affectedNames = new ArrayList<>();
            ColumnDefinition newColumn = SequenceNames.mapNames(column, text -> {
                String name = qualifyName(before, table, text);
                if (!newNames.containsKey(name)) {
                    return text;
                }
                affectedNames.add(name);
                return requireNonNull(newNames.get(name)).orElse(text);
            });
            for (String name : affectedNames) {
                if (Objects.equals(newNames.get(name), Optional.empty())) {
                    if (!isCascade) {
                        throw new SqlException(
                                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                                "cannot drop sequence %s, because the default of column \"%s\" of table %s depends on it"
                                        .formatted(name, column.name(), table.name()),
                                "Drop that default first, or use DROP ... CASCADE.");
                    }
                    newColumn = column.withDefault(null);
                }
                columns.set(index, newColumn);
            }
        }
        if (!columns.equals(table.columns())) {
            transaction.addChange(new CatalogChange.AlterTable(table.applyLayout(columns, table.clusterKeys())));
        }
    }

    /** Returns a stored name as {@link SequenceEntry#formatName} spells it, or unchanged if it is ambiguous or malformed. */
    private static String qualifyName(Catalog catalog, TableDefinition table, String text) {
        try {
            ObjectName name = SqlParser.parseQualifiedName(text);
            return name.getQualifier() != null
                    ? SequenceRows.formatName(name.getQualifier(), name.getName())
                    : SequenceNames.findUnbound(catalog, table, text)
                            .map(SequenceEntry::formatName)
                            .orElse(text);
        } catch (SqlException _) {
            return text;
        }
    }
}
