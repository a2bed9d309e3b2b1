package gangway.migration.v2.catalog;

import gangway.plan.catalog.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One version of the cluster's metadata. It is immutable, and its maps iterate in a deterministic order.
 *
 * @param version the number of transactions applied
 * @param relationIds the id of each table and view
 * @param workers by worker index
 * @param liveWorkers the indexes of the workers that accept tasks, precomputed because every plan needs them
 */
public record Catalog(
        long version,
        Map<String, ObjectAttributes> schemas,
        Map<QualifiedName, Long> relationIds,
        Map<Long, Table> tables,
        Map<Long, View> views,
        Map<String, Team> teams,
        Map<String, User> users,
        List<Worker> workers,
        int[] liveWorkers) {

    /** The catalog of a new cluster: only the schema {@code public}, which anyone may use but only its owner change. */
    public static final Catalog INITIAL = new Catalog(
            0,
            Map.of(
                    "public",
                    new ObjectAttributes("admin", Map.of(ObjectAttributes.PUBLIC, Set.of(Privilege.USAGE)), Map.of())),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(),
            new int[0]);

    /**
     * Returns the next version, with all of {@code changes} applied in order.
     *
     * @throws gangway.columnar.SqlException if a change is invalid or conflicts with this version
     */
    public Catalog applyChanges(List<? extends CatalogChange> changes) {
        if (changes.isEmpty()) {
            return this;
        }
        CatalogDraft draft = new CatalogDraft(this);
        for (CatalogChange change : changes) {
            switch (change) {
                case CatalogChange.DefinitionChange definition -> new DefinitionEditor(draft).applyChange(definition);
                case CatalogChange.StorageChange storage -> new StorageEditor(draft).applyChange(storage);
                case CatalogChange.MembershipChange membership -> new MembershipEditor(draft).applyChange(membership);
            }
        }
        return draft.build();
    }

    public Worker getWorker(int workerIndex) {
        return workers.get(workerIndex);
    }

    /** Returns a team whose limit a worker with {@code threadCapacity} could not honour, or null. */
    public @Nullable Team findTeamAboveCapacity(int threadCapacity) {
        return teams.values().stream()
                .filter(team -> team.settings().threadLimit() > threadCapacity)
                .findFirst()
                .orElse(null);
    }
}
