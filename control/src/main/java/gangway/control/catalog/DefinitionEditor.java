package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies the changes of schemas, tables and views. */
final class DefinitionEditor {
    private final CatalogDraft draft;

    DefinitionEditor(CatalogDraft draft) {
        this.draft = draft;
    }

    void applyChange(CatalogChange.DefinitionChange change) {
        switch (change) {
            case CatalogChange.CreateSchema create ->
                addSchema(create.name(), new ObjectAttributes(create.owner()), create.setsCreationVersion());
            case CatalogChange.RenameSchema rename ->
                renameSchema(rename.name(), rename.newName(), rename.setsCreationVersion());
            case CatalogChange.DropSchema(String name) -> dropSchema(name);
            case CatalogChange.AlterSchemaAttributes alter ->
                draft.schemas.put(alter.name(), requireSchema(alter.name()).applyChange(alter.change()));
            case CatalogChange.CreateTable create -> {
                TableDefinition definition = create.definition();
                LayoutRules.checkKeys(definition, definition.distribution());
                addName(definition.name(), definition.id());
                draft.groups.addTable(create, draft);
                draft.putTable(Table.createEmpty(definition, new ObjectAttributes(create.owner()), create.groupId()));
            }
            case CatalogChange.AlterTable(TableDefinition definition) -> alterTable(definition);
            case CatalogChange.CreateView(ViewDefinition definition, String owner) -> {
                checkDependencies(definition);
                if (definition.materialization() == null) {
                    addName(definition.name(), definition.id());
                    draft.putView(new View(definition, new ObjectAttributes(owner), getBindingMicros()));
                } else {
                    draft.putView(new View(
                            definition, draft.requireTable(definition.id()).attributes()));
                }
            }
            case CatalogChange.AlterView(ViewDefinition definition) -> alterView(definition);
            case CatalogChange.DropRelation(long relationId) -> {
                View view = draft.views.get(relationId);
                removeName(
                        view != null
                                ? view.definition().name()
                                : draft.requireTable(relationId).definition().name());
                if (view != null) {
                    draft.removeView(view);
                }
                if (hasTable(view)) {
                    draft.removeTable(relationId);
                }
            }
            case CatalogChange.AlterRelationAttributes alter -> alterAttributes(alter.relationId(), alter.change());
        }
    }

    ObjectAttributes requireSchema(String name) {
        ObjectAttributes schema = draft.schemas.get(name);
        if (schema == null) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(name));
        }
        return schema;
    }

    private void addSchema(String name, ObjectAttributes attributes, boolean setsCreationVersion) {
        if (draft.schemas.get(name) != null) {
            throw new SqlException(SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists".formatted(name));
        }
        draft.schemas.put(name, setsCreationVersion ? attributes.withCreationVersion(draft.version) : attributes);
    }

    private void renameSchema(String name, String newName, boolean setsCreationVersion) {
        addSchema(newName, requireSchema(name), setsCreationVersion);
        draft.getRelationIdsInSchema(name).forEach((oldName, id) -> {
            QualifiedName movedName = new QualifiedName(newName, oldName.name());
            View view = draft.views.get(id);
            if (hasTable(view)) {
                alterTable(draft.requireTable(id).definition().applyRename(movedName));
            } else {
                alterView(requireNonNull(view).definition().applyRename(oldName, movedName));
            }
        });
        draft.history.recordSchemaRename(name, newName);
        draft.schemas.remove(name);
    }

    private void dropSchema(String name) {
        requireSchema(name);
        NavigableMap<QualifiedName, Long> relationIds = draft.getRelationIdsInSchema(name);
        if (!relationIds.isEmpty()) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop schema %s because %s depends on it".formatted(name, relationIds.firstKey()),
                    "Use DROP ... CASCADE to drop the dependent objects too.");
        }
        draft.schemas.remove(name);
    }

    private void alterTable(TableDefinition definition) {
        Table table = draft.requireTable(definition.id());
        WriteValidator.checkSchemaVersion(table, definition.schemaVersion() - 1);
        if (!definition.distribution().equals(table.definition().distribution())) {
            throw SqlException.createUnsupported("changing the distribution of a table");
        }
        LayoutRules.checkKeys(definition, definition.distribution());
        renameRelation(table.definition().name(), definition.name(), definition.id());
        View query = draft.views.get(definition.id());
        if (query != null) {
            draft.putView(new View(
                    query.definition()
                            .applyRename(table.definition().name(), definition.name())
                            .withColumns(definition.columns()),
                    query.attributes()));
        }
        Table altered = table.withDefinition(definition);
        boolean keepsColumns = Set.copyOf(Lists.transform(definition.columns(), ColumnDefinition::id))
                .containsAll(Lists.transform(table.definition().columns(), ColumnDefinition::id));
        if (!keepsColumns || !definition.clusterKeys().equals(table.definition().clusterKeys())) {
            altered = altered.markForRewrite(draft.version, /* includesAllSegments= */ true);
            draft.recordTableChange(table.getId(), /* removesFiles= */ false);
        }
        draft.putTable(altered);
    }

    private void alterView(ViewDefinition definition) {
        View view = draft.views.get(definition.id());
        if (view == null) {
            throw CatalogDraft.createConcurrentDropError(definition.id());
        }
        checkDependencies(definition);
        renameRelation(view.definition().name(), definition.name(), definition.id());
        // The names of a function's string body have no binding, so its time is that of its text and columns.
        boolean hasNewBody = definition.function() != null
                && !(definition.function().binding() != null
                        && definition.function().binding().hasReturnBody())
                && !(definition.querySql().equals(view.definition().querySql())
                        && definition.columns().equals(view.definition().columns()));
        draft.putView(
                definition.hasSameBindings(view.definition()) && !hasNewBody
                        ? view.withDefinition(definition)
                        : new View(definition, view.attributes(), getBindingMicros()));
    }

    private long getBindingMicros() {
        return draft.usesRulesOf(2) ? draft.history.timeMicros : 0;
    }

    private void alterAttributes(long relationId, AttributeChange change) {
        View view = draft.views.get(relationId);
        if (view != null) {
            draft.putView(view.withAttributes(view.attributes().applyChange(change)));
        }
        if (hasTable(view)) {
            Table table = draft.requireTable(relationId);
            draft.putTable(table.withAttributes(table.attributes().applyChange(change)));
        }
    }

    /** Returns whether the relation whose entry among the views is {@code view} is a table or a materialized view. */
    private static boolean hasTable(@Nullable View view) {
        return view == null || view.definition().materialization() != null;
    }

    /** Virtual tables always exist. Of their schemas, the catalog has only that of the query history. */
    private void checkDependencies(ViewDefinition definition) {
        for (QualifiedName dependency : definition.dependencies()) {
            boolean isVirtual = draft.schemas.get(dependency.schema()) == null
                    || (draft.usesRulesOf(2) && AuditSchema.isVirtualTable(dependency));
            if (!isVirtual && draft.relationIds.get(dependency) == null) {
                throw new SqlException(
                        SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(dependency));
            }
        }
    }

    private void renameRelation(QualifiedName oldName, QualifiedName newName, long relationId) {
        if (!oldName.equals(newName)) {
            addName(newName, relationId);
            for (View view : draft.findReferringViews(oldName)) {
                draft.putView(view.withDefinition(view.definition().applyRename(oldName, newName)));
            }
            removeName(oldName);
        }
    }

    void addName(QualifiedName name, long relationId) {
        requireSchema(name.schema());
        if (draft.relationIds.get(name) != null) {
            throw new SqlException(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name.name()));
        }
        draft.relationIds.put(name, relationId);
    }

    /** A view refers to relations by name, so a name that a view uses must stay. */
    private void removeName(QualifiedName name) {
        List<View> dependents = draft.findDependentViews(name);
        if (!dependents.isEmpty()) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop %s because view %s depends on it"
                            .formatted(name, dependents.getFirst().definition().name()));
        }
        // Weak dependencies exist from rule version 3.
        for (View view : draft.findReferringViews(name)) {
            draft.putView(view.withDefinition(view.definition().removeWeakDependency(name)));
        }
        draft.relationIds.remove(name);
    }
}
