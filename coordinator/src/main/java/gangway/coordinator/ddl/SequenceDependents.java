package gangway.coordinator.ddl;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Table;
import gangway.control.catalog.View;
import gangway.coordinator.pgcatalog.SequenceNames;
import gangway.coordinator.pgcatalog.SequenceReference;
import gangway.coordinator.pgcatalog.SequenceRows;
import gangway.coordinator.pgcatalog.SequenceRows.SequenceEntry;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Transaction;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.analysis.StoredFunctions;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Keeps each {@link SequenceReference} of defaults, views and functions on its sequence when tables are moved, dropped or added. */
final class SequenceDependents {
    private final Transaction transaction;
    private final AccessControl accessBefore;
    private final Catalog before;
    private final Catalog after;
    private final boolean isCascade;

    /** The names, without a schema, of the sequences whose references may have changed. */
    private final Set<String> affectedNames = new HashSet<>();

    /** Whether the object that is being updated has a reference to a dropped sequence. */
    private boolean hasDroppedSequence;

    private SequenceDependents(Transaction transaction, AccessControl accessBefore, boolean isCascade) {
        this.transaction = transaction;
        this.accessBefore = accessBefore;
        this.isCascade = isCascade;
        before = accessBefore.catalog();
        after = transaction.getCatalog();
    }

    /** Runs {@code statement}, and then updates the references whose meaning it has changed. */
    @SuppressWarnings("ReferenceEquality") // An equal change may occur twice.
    static String executeWithDependents(SessionState session, boolean isCascade, Supplier<String> statement) {
        Transaction transaction = session.getTransaction();
        AccessControl access = session.getCatalogView().getAccess();
        CatalogChange earlierChange =
                Iterables.getLast(transaction.captureView().changes(), null);
        String tag = statement.get();
        SequenceDependents dependents = new SequenceDependents(transaction, access, isCascade);
        transaction.captureView().changes().reversed().stream()
                .takeWhile(change -> change != earlierChange)
                .forEach(dependents::addChange);
        dependents.updateReferences();
        return tag;
    }

    private void addChange(CatalogChange change) {
        switch (change) {
            case CatalogChange.DropRelation drop -> addTable(drop.relationId());
            case CatalogChange.AlterTable alter -> addTable(alter.definition().id());
            case CatalogChange.CreateTable create ->
                addTable(create.definition().id());
            case CatalogChange.UndropTable undrop ->
                addTable(undrop.creation().definition().id());
            case CatalogChange.RenameSchema rename ->
                before.getRelationIdsInSchema(rename.name()).values().forEach(this::addTable);
            default -> {}
        }
    }

    private void addTable(long tableId) {
        for (SequenceEntry entry : listEntries(before, tableId)) {
            SequenceEntry successor = findSuccessor(entry);
            if (successor == null || !successor.formatName().equals(entry.formatName())) {
                affectedNames.add(entry.sequence().name());
            }
        }
        for (SequenceEntry entry : listEntries(after, tableId)) {
            if (!affectedNames.contains(entry.sequence().name())
                    && !SequenceReference.formatEntry(after, entry).equals(entry.formatName())) {
                affectedNames.add(entry.sequence().name());
            }
        }
    }

    private static List<SequenceEntry> listEntries(Catalog catalog, long tableId) {
        TableDefinition table = catalog.findTable(tableId);
        return table == null ? List.of() : SequenceRows.listEntries(table).toList();
    }

    private @Nullable SequenceEntry findSuccessor(SequenceEntry entry) {
        return Iterables.find(
                listEntries(after, entry.table().id()),
                other -> other.sequence().name().equals(entry.sequence().name()),
                null);
    }

    private void updateReferences() {
        if (affectedNames.isEmpty()) {
            return;
        }
        for (Table table : after.tables().values()) {
            TableDefinition old = before.findTable(table.getId());
            if (old != null) {
                SequenceDefaults.mapColumns(transaction, table.definition(), column -> updateDefault(old, column));
            }
        }
        Set<QualifiedName> droppedNames = new TreeSet<>();
        for (View stored : after.views().values()) {
            ViewDefinition view = stored.definition();
            View old = before.views().get(view.id());
            hasDroppedSequence = false;
            ViewDefinition updated =
                    old == null ? view : mapNames(view, text -> updateViewReference(old.definition(), text));
            if (hasDroppedSequence) {
                droppedNames.add(view.name());
            } else if (!updated.equals(view)) {
                transaction.addChange(new CatalogChange.AlterView(updated));
            }
        }
        DropPlanner.planRelationDrops(transaction.getCatalog(), droppedNames, true)
                .forEach(transaction::addChange);
    }

    private ColumnDefinition updateDefault(TableDefinition table, ColumnDefinition column) {
        String description = "the default of column \"%s\" of table %s".formatted(column.name(), table.name());
        hasDroppedSequence = false;
        ColumnDefinition updated = SequenceNames.mapNames(column, text -> {
            List<SequenceEntry> candidates = findAffected(text)
                    .map(reference -> SequenceNames.listCandidates(accessBefore, table, reference))
                    .orElse(List.of());
            if (candidates.size() == 1) {
                return followSequence(candidates.getFirst(), text, description);
            }
            // The drop of a likely candidate must not make the text mean another one.
            for (SequenceEntry entry : candidates) {
                if (findSuccessor(entry) == null
                        && (SequenceNames.isInSameSchema(entry, table)
                                || SequenceNames.hasSameOwner(before, entry, table))) {
                    recordDrop(entry, description);
                }
            }
            return text;
        });
        if (hasDroppedSequence) {
            return column.withDefault(null);
        }
        return updated.equals(SequenceNames.mapNames(column, UnaryOperator.identity())) ? column : updated;
    }

    /** A reference restricts the DDL of the sequence's table, so it counts only if the owner of {@code view} can use the sequence. */
    private String updateViewReference(ViewDefinition view, String text) {
        List<SequenceEntry> matches = findAffected(text)
                .filter(reference -> reference.schema() != null)
                .map(reference -> reference.listMatches(before))
                .orElse(List.of());
        return matches.size() == 1
                        && SequenceRows.hasUsage(
                                accessBefore.createOwnerAccess(view),
                                matches.getFirst().table())
                ? followSequence(
                        matches.getFirst(), text, (view.function() == null ? "view " : "function ") + view.name())
                : text;
    }

    private Optional<SequenceReference> findAffected(String text) {
        return SequenceReference.parseStoredText(text).filter(reference -> affectedNames.contains(reference.name()));
    }

    /** Returns the new text for {@code text}, which has meant {@code entry}. */
    private String followSequence(SequenceEntry entry, String text, String dependent) {
        SequenceEntry successor = findSuccessor(entry);
        if (successor == null) {
            recordDrop(entry, dependent);
            return text;
        }
        String newText = SequenceReference.formatEntry(after, successor);
        return newText.equals(SequenceReference.formatEntry(before, entry)) ? text : newText;
    }

    private void recordDrop(SequenceEntry entry, String dependent) {
        if (!isCascade) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop sequence %s, because %s depends on it".formatted(entry.formatName(), dependent),
                    "Drop that first, or use DROP ... CASCADE.");
        }
        hasDroppedSequence = true;
    }

    /** The string body of a function resolves its names at each call. */
    private static ViewDefinition mapNames(ViewDefinition view, UnaryOperator<String> mapping) {
        UnaryOperator<String> mapSql = sql -> {
            String mapped = SequenceNames.mapNames(sql, mapping);
            return mapped.equals(SequenceNames.mapNames(sql, UnaryOperator.identity())) ? sql : mapped;
        };
        FunctionHeader header = view.function();
        ViewDefinition mapped = header == null || StoredFunctions.hasReturnBody(view)
                ? view.withQuerySql(mapSql.apply(view.querySql()))
                : view;
        return header == null
                ? mapped
                : mapped.withFunction(header.withParameters(header.parameters().stream()
                        .map(parameter -> parameter.defaultSql() == null
                                ? parameter
                                : new FunctionHeader.Parameter(
                                        parameter.name(), parameter.type(), mapSql.apply(parameter.defaultSql())))
                        .toList()));
    }
}
