package gangway.coordinator.cluster;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TableHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last owners of recently dropped relations. The catalog has that of a table only while it has the table's history. */
public final class DroppedRelations {
    private static final int MAX_RELATION_COUNT = 50_000;

    private final Cache<Long, String> ownersByRelationId =
            CacheBuilder.newBuilder().maximumSize(MAX_RELATION_COUNT).build();

    /** The transfers since the latest {@link #onCatalogUpdated}. Confined to the control thread. */
    private final Map<Long, String> newOwnersByRelationId = new HashMap<>();

    /** Thread-safe. Returns null if the relation's last owner is unknown, as after a drop before this coordinator's start. */
    public @Nullable String findOwner(Catalog catalog, long relationId) {
        TableHistory history = catalog.history().tables().get(relationId);
        return history != null ? history.owner() : ownersByRelationId.getIfPresent(relationId);
    }

    /** Takes the {@code changes} of each commit that follows {@code catalog}. */
    void trackChanges(Catalog catalog, List<CatalogChange> changes) {
        for (CatalogChange change : changes) {
            if (change instanceof CatalogChange.AlterRelationAttributes(long id, AttributeChange.SetOwner transfer)) {
                newOwnersByRelationId.put(id, transfer.owner());
            } else if (change instanceof CatalogChange.DropRelation(long id)) {
                if (catalog.hasRelation(id)) {
                    String owner = catalog.getRelationAttributes(id).owner();
                    ownersByRelationId.put(id, newOwnersByRelationId.getOrDefault(id, owner));
                } else {
                    ownersByRelationId.invalidate(id);
                }
            }
        }
    }

    void onCatalogUpdated() {
        newOwnersByRelationId.clear();
    }
}
