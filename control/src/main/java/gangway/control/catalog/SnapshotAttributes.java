package gangway.control.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The latest owners and privileges of the schemas and relations of one catalog version. It follows renamed schemas, and
 * keeps the last attributes of dropped objects, which no later version has. Thread-safe.
 */
public final class SnapshotAttributes {
    private final Catalog snapshot;
    private final Map<Long, ObjectAttributes> changedRelations = new HashMap<>();

    /** Keyed by the name in the snapshot. */
    private final Map<String, ObjectAttributes> changedSchemas = new HashMap<>();

    /** For each name that has changed its meaning, the name of its schema in the snapshot, if that has the schema. */
    private final Map<String, Optional<String>> snapshotNamesByCurrentName = new HashMap<>();

    public SnapshotAttributes(Catalog snapshot) {
        this.snapshot = snapshot;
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
                case CatalogChange.AlterSchemaAttributes(String name, AttributeChange attributeChange) -> {
                    String snapshotName = findSnapshotName(name).orElse(null);
                    ObjectAttributes attributes = snapshotName == null ? null : findSchemaAttributes(snapshotName);
                    if (attributes != null) {
                        changedSchemas.put(snapshotName, attributes.applyChange(attributeChange));
                    }
                }
                case CatalogChange.RenameSchema(String name, String newName) -> {
                    Optional<String> snapshotName = findSnapshotName(name);
                    removeName(name);
                    snapshotName.ifPresent(_ -> snapshotNamesByCurrentName.put(newName, snapshotName));
                }
                case CatalogChange.DropSchema(String name) -> removeName(name);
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
        ObjectAttributes changed = changedSchemas.get(snapshotName);
        return changed != null ? changed : snapshot.schemas().get(snapshotName);
    }

    private Optional<String> findSnapshotName(String currentName) {
        return snapshotNamesByCurrentName.getOrDefault(
                currentName, Optional.of(currentName).filter(snapshot::hasSchema));
    }

    private void removeName(String currentName) {
        if (snapshot.hasSchema(currentName)) {
            snapshotNamesByCurrentName.put(currentName, Optional.empty());
        } else {
            snapshotNamesByCurrentName.remove(currentName);
        }
    }
}
