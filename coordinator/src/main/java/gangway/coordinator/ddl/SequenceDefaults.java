package gangway.coordinator.ddl;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.PastTables;
import gangway.coordinator.pgcatalog.SequenceNames;
import gangway.coordinator.pgcatalog.SequenceReference;
import gangway.coordinator.pgcatalog.SequenceRows;
import gangway.coordinator.pgcatalog.SequenceRows.SequenceEntry;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Transaction;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SchemaStatement;
import gangway.sql.syntax.SqlParser;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the new defaults that name a sequence to it. {@link SequenceDependents} keeps them bound. */
public final class SequenceDefaults {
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
            SequenceEntry entry = SequenceReference.parseStoredText(text).stream()
                    .flatMap(reference ->
                            SequenceRows.listEntries(table).filter(own -> reference.matchesEntry(own, table.name())))
                    .findFirst()
                    .orElseGet(() -> {
                        SequenceEntry other = SequenceRows.findSequence(view, text)
                                .orElseThrow(() -> SequenceRows.createMissingError(text));
                        // The default keeps the owner from dropping the sequence.
                        SequenceRows.requireUsage(view.getAccess(), other.table());
                        return other;
                    });
            return SequenceReference.formatEntry(view.getCatalog(), entry);
        });
    }

    /** Binds the defaults of {@code dropped}, which the transaction has brought back, to the sequences that they had before {@code dropMicros}. */
    static void bindUndropped(SessionState session, TableDefinition dropped, long dropMicros) {
        Transaction transaction = session.getTransaction();
        mapColumns(
                transaction,
                transaction.getCatalog().getTable(dropped.id()).definition(),
                column -> bindPastDefault(session, column, dropped.id(), dropped.name(), dropMicros - 1));
    }

    /** Binds the default that {@code column} had at {@code timeMicros}, when its table had {@code pastName}, to its sequences of that time. */
    static ColumnDefinition bindPastDefault(
            SessionState session, ColumnDefinition column, long tableId, QualifiedName pastName, long timeMicros) {
        Catalog catalog = session.getTransaction().getCatalog();
        Function<TableDefinition, @Nullable QualifiedName> findPastName = table -> {
            if (table.id() == tableId) {
                return pastName;
            }
            PastTables.Version version = PastTables.findEpochVersion(catalog, table.id(), timeMicros);
            return version == null ? null : version.findName(timeMicros);
        };
        return SequenceNames.mapNames(column, text -> {
            SequenceReference reference =
                    SequenceReference.parseStoredText(text).orElse(null);
            if (reference == null || reference.schema() == null) {
                return text;
            }
            List<SequenceEntry> matches = new SequenceReference(null, reference.name(), null)
                    .listMatches(catalog).stream()
                            .filter(entry -> {
                                QualifiedName name = findPastName.apply(entry.table());
                                return name != null && reference.matchesEntry(entry, name);
                            })
                            .toList();
            if (matches.size() == 1) {
                return SequenceReference.formatEntry(catalog, matches.getFirst());
            }
            if (reference.listMatches(catalog).isEmpty()) {
                // A later UNDROP may bring the sequence back.
                return text;
            }
            session.sendNotice(
                    "the name '%s' may now belong to another sequence, so the default of column \"%s\" fails until you run SET DEFAULT"
                            .formatted(text, column.name()));
            return reference.formatWithTable("(unknown)");
        });
    }

    /** Binds the defaults of {@code copy} that name a sequence of {@code original} to the copy's sequence with the same id. */
    public static void bindCopy(Transaction transaction, TableDefinition original, TableDefinition copy) {
        mapColumns(
                transaction,
                copy,
                column -> SequenceNames.mapNames(
                        column,
                        text -> SequenceReference.parseStoredText(text).stream()
                                .flatMap(reference -> SequenceRows.listEntries(original)
                                        .filter(entry -> reference.matchesEntry(entry, original.name())))
                                .flatMap(saved -> SequenceRows.listEntries(copy)
                                        .filter(entry -> entry.sequence().id()
                                                == saved.sequence().id()))
                                .findFirst()
                                .map(SequenceEntry::formatName)
                                .orElse(text)));
    }

    static void mapColumns(Transaction transaction, TableDefinition table, UnaryOperator<ColumnDefinition> mapping) {
        List<ColumnDefinition> columns = table.columns().stream().map(mapping).toList();
        if (!columns.equals(table.columns())) {
            transaction.addChange(new CatalogChange.AlterTable(table.applyLayout(columns, table.clusterKeys())));
        }
    }

    private static boolean isInSchemaOf(ObjectName name, QualifiedName tableName) {
        return name.getQualifier() == null || tableName.schema().equals(name.getQualifier());
    }
}
