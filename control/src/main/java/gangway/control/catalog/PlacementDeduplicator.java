package gangway.control.catalog;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.util.ArrayList;
import java.util.List;

/** Shortens a commit record, in which each new table would otherwise list the workers of all of its shards. */
public final class PlacementDeduplicator {
    private PlacementDeduplicator() {}

    /** Returns {@code changes} without the placement of each table whose group has an earlier table of the same commit. */
    public static List<CatalogChange> removeRepeatedPlacements(List<CatalogChange> changes) {
        List<CatalogChange> result = new ArrayList<>(changes);
        BiMap<Long, Long> lastTableIdsByGroupId = HashBiMap.create();
        for (int index = 0; index < result.size(); index++) {
            if (result.get(index) instanceof CatalogChange.DropRelation(long relationId)) {
                lastTableIdsByGroupId.inverse().remove(relationId);
            } else if (result.get(index) instanceof CatalogChange.CreateTable create
                    && lastTableIdsByGroupId.forcePut(
                                    create.groupId(), create.definition().id())
                            != null) {
                result.set(index, create.withPlacement(create.definition(), List.of()));
            }
        }
        return result;
    }
}
