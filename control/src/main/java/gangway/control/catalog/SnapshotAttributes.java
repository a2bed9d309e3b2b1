package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import gangway.plan.catalog.QualifiedName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest owners and privileges of the schemas and relations of one catalog version. It follows renamed schemas and
 * moved relations, and keeps the last attributes of dropped objects, which no later version has. Thread-safe.
 */
public final class SnapshotAttributes {
    /** The latest state of a schema. */
    public record Schema(String name, ObjectAttributes attributes) {}

    /** A schema's identity across its changes. */
    private static final class SchemaHolder {
        Schema schema;

        SchemaHolder(String name, ObjectAttributes attributes) {
            schema = new Schema(name, attributes);
        }
    }

    private Catalog snapshot;
    private final Map<Long, ObjectAttributes> changedRelations = new HashMap<>();
    private final Map<Long, SchemaHolder> schemasByAlteredRelationId = new HashMap<>();

    /** These two have only the schemas that a later commit has named. */
    private final Map<String, SchemaHolder> schemasBySnapshotName = new HashMap<>();

    private final Map<String, SchemaHolder> schemasByCurrentName = new HashMap<>();

    public SnapshotAttributes(Catalog snapshot) {
        this.snapshot = snapshot;
    }

    /** Releases the snapshot in favor of {@code equivalent}, which has the same objects and attributes. */
    public synchronized void replaceSnapshot(Catalog equivalent) {
        snapshot = equivalent;
    }

    /** Takes the changes of the next commit. */
    public synchronized void applyChanges(List<CatalogChange> changes) {
        for (CatalogChange change : changes) {
            switch (change) {
                case CatalogChange.AlterRelationAttributes(long relationId, AttributeChange attributeChange) -> {
                    ObjectAttributes attributes = findRelationAttributes(relationId);
                    if (attributes != null) {
                        changedRelations.put(relationId, attributes.applyChange(attributeChange));
                    }
                }
                case CatalogChange.AlterTable alter ->
                    recordName(alter.definition().id(), alter.definition().name());
                case CatalogChange.AlterView alter ->
                    recordName(alter.definition().id(), alter.definition().name());
                case CatalogChange.CreateSchema create ->
                    schemasByCurrentName.put(
                            create.name(), new SchemaHolder(create.name(), new ObjectAttributes(create.owner())));
                case CatalogChange.AlterSchemaAttributes(String name, AttributeChange attributeChange) -> {
                    SchemaHolder holder = getHolder(name);
                    holder.schema = new Schema(name, holder.schema.attributes().applyChange(attributeChange));
                }
                case CatalogChange.RenameSchema rename -> {
                    SchemaHolder holder = removeHolder(rename.name());
                    holder.schema = new Schema(rename.newName(), holder.schema.attributes());
                    schemasByCurrentName.put(rename.newName(), holder);
                }
                case CatalogChange.DropSchema(String name) -> removeHolder(name);
                default -> {}
            }
        }
    }

    /** Returns null if the snapshot lacks the relation. */
    public synchronized @Nullable ObjectAttributes findRelationAttributes(long relationId) {
        return snapshot.hasRelation(relationId)
                ? changedRelations.getOrDefault(relationId, snapshot.getRelationAttributes(relationId))
                : null;
    }

    /** Returns null if the snapshot has no schema named {@code snapshotName}. */
    public synchronized @Nullable ObjectAttributes findSchemaAttributes(String snapshotName) {
        SchemaHolder holder = schemasBySnapshotName.get(snapshotName);
        return holder != null ? holder.schema.attributes() : snapshot.schemas().get(snapshotName);
    }

    /** Returns the latest schema of a relation, or null if the relation cannot have moved. */
    public synchronized @Nullable Schema findLatestSchema(long relationId) {
        SchemaHolder holder = schemasByAlteredRelationId.get(relationId);
        return holder == null ? null : holder.schema;
    }

    private void recordName(long relationId, QualifiedName name) {
        if (snapshot.hasRelation(relationId)) {
            schemasByAlteredRelationId.put(relationId, getHolder(name.schema()));
        }
    }

    /** The schema exists, because the change that names it has been committed. */
    private SchemaHolder getHolder(String currentName) {
        return schemasByCurrentName.computeIfAbsent(currentName, name -> {
            SchemaHolder holder =
                    new SchemaHolder(name, requireNonNull(snapshot.schemas().get(name)));
            schemasBySnapshotName.put(name, holder);
            return holder;
        });
    }

    private SchemaHolder removeHolder(String currentName) {
        SchemaHolder holder = getHolder(currentName);
        schemasByCurrentName.remove(currentName);
        return holder;
    }
}
