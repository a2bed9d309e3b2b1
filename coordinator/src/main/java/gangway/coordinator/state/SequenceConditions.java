package gangway.coordinator.state;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CatalogChange.Precondition;
import gangway.control.catalog.SequenceMentions;
import gangway.control.catalog.View;
import gangway.coordinator.pgcatalog.SequenceNames;
import gangway.coordinator.pgcatalog.SequenceReference;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The preconditions by which a new reference to a sequence conflicts with the drop or move of that sequence, whichever commits first. */
final class SequenceConditions {
    private SequenceConditions() {}

    /** {@code catalog} precedes {@code change}. */
    static List<Precondition> listConditions(Catalog catalog, CatalogChange change) {
        return switch (change) {
            case CatalogChange.CreateTable create -> compareRelations(catalog, null, create.definition());
            case CatalogChange.UndropTable undrop -> listConditions(catalog, undrop.creation());
            case CatalogChange.AlterTable(TableDefinition table) ->
                compareRelations(catalog, catalog.findTable(table.id()), table);
            case CatalogChange.CreateView create -> compareRelations(catalog, null, create.definition());
            case CatalogChange.AlterView alter -> {
                View old = catalog.views().get(alter.definition().id());
                yield compareRelations(catalog, old == null ? null : old.definition(), alter.definition());
            }
            case CatalogChange.DropRelation(long relationId) ->
                requireMentions(catalog, listSequenceNames(catalog.findTable(relationId)));
            case CatalogChange.RenameSchema rename ->
                requireMentions(
                        catalog,
                        catalog.getRelationIdsInSchema(rename.name()).values().stream()
                                .flatMap(relationId -> listSequenceNames(catalog.findTable(relationId)).stream())
                                .collect(ImmutableSet.toImmutableSet()));
            default -> List.of();
        };
    }

    private static List<Precondition> compareRelations(Catalog catalog, @Nullable Relation old, Relation changed) {
        List<Precondition> conditions = new ArrayList<>(
                requireMentions(catalog, Sets.difference(listSequenceNames(old), listSequenceNames(changed))));
        for (SequenceReference reference : listReferences(changed, old)) {
            reference
                    .listMatches(catalog)
                    .forEach(entry -> conditions.add(new CatalogChange.RequireSequence(
                            entry.table().id(),
                            new QualifiedName(entry.table().name().schema(), reference.name()))));
        }
        return conditions;
    }

    private static List<Precondition> requireMentions(Catalog catalog, Set<QualifiedName> sequenceNames) {
        return sequenceNames.isEmpty()
                ? List.of()
                : List.of(new CatalogChange.RequireSequenceMentions(
                        List.copyOf(sequenceNames),
                        ImmutableSet.copyOf(SequenceMentions.hashMentions(
                                catalog.tables().values(), catalog.views().values(), sequenceNames))));
    }

    private static Set<QualifiedName> listSequenceNames(@Nullable Relation relation) {
        return relation instanceof TableDefinition table
                ? table.sequences().stream()
                        .map(sequence -> new QualifiedName(table.name().schema(), sequence.name()))
                        .collect(ImmutableSet.toImmutableSet())
                : Set.of();
    }

    /** Returns the qualified references in the texts of {@code changed} that {@code old} lacks. */
    private static Set<SequenceReference> listReferences(Relation changed, @Nullable Relation old) {
        Set<String> oldTexts =
                old == null ? Set.of() : SequenceMentions.listTexts(old).collect(ImmutableSet.toImmutableSet());
        Set<SequenceReference> references = new LinkedHashSet<>();
        SequenceMentions.listTexts(changed)
                .filter(sql -> !oldTexts.contains(sql))
                .forEach(sql -> SequenceNames.mapNames(sql, text -> {
                    SequenceReference.parseStoredText(text)
                            .filter(reference -> reference.schema() != null)
                            .ifPresent(references::add);
                    return text;
                }));
        return references;
    }
}
