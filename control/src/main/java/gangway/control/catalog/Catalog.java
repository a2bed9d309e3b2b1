package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ColumnStatistics;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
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
        int[] liveWorkers)
        implements RelationResolver, DataLayout {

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

    /** Returns a table that exists in this version. */
    public Table getTable(long tableId) {
        return requireNonNull(tables.get(tableId), "tableId");
    }

    public Shard getShard(long tableId, int shard) {
        return getTable(tableId).shards().get(shard);
    }

    /** Returns the attributes of a table or view that exists in this version. */
    public ObjectAttributes getRelationAttributes(long relationId) {
        View view = views.get(relationId);
        return view != null ? view.attributes() : getTable(relationId).attributes();
    }

    /** Returns a team whose limit a worker with {@code threadCapacity} could not honour, or null. */
    public @Nullable Team findTeamAboveCapacity(int threadCapacity) {
        return teams.values().stream()
                .filter(team -> team.settings().threadLimit() > threadCapacity)
                .findFirst()
                .orElse(null);
    }

    /** Returns the workers that were alive in {@code earlier} and have since died or restarted. */
    public List<Integer> findLostWorkers(Catalog earlier) {
        if (workers.equals(earlier.workers)) {
            return List.of();
        }
        List<Integer> lostWorkers = new ArrayList<>();
        for (Worker before : earlier.workers) {
            Worker after = getWorker(before.index());
            if (before.isAlive() && (!after.isAlive() || after.registrationIndex() != before.registrationIndex())) {
                lostWorkers.add(before.index());
            }
        }
        return lostWorkers;
    }

    @Override
    public boolean hasSchema(String schema) {
        return schemas.containsKey(schema);
    }

    @Override
    public @Nullable Relation findRelation(QualifiedName name) {
        Long relationId = relationIds.get(name);
        if (relationId == null) {
            return null;
        }
        View view = views.get(relationId);
        return view != null ? view.definition() : findTable(relationId);
    }

    @Override
    public int[] getLiveWorkers() {
        return liveWorkers;
    }

    @Override
    public String getWorkerName(int worker) {
        return getWorker(worker).getName();
    }

    @Override
    public int getCoreCount(int worker) {
        return getWorker(worker).identity().coreCount();
    }

    @Override
    public @Nullable TableDefinition findTable(long tableId) {
        Table table = tables.get(tableId);
        return table == null ? null : table.definition();
    }

    @Override
    public int[] getReadableReplicas(long tableId, int shard) {
        List<Replica> replicas = getShard(tableId, shard).replicas();
        int[] readable = new int[replicas.size()];
        int readableCount = 0;
        for (Replica replica : replicas) {
            if (replica.isInSync() && getWorker(replica.workerIndex()).acceptsTasks()) {
                readable[readableCount++] = replica.workerIndex();
            }
        }
        return readableCount == readable.length ? readable : Arrays.copyOf(readable, readableCount);
    }

    @Override
    public long getRowCount(long tableId) {
        return getTable(tableId).rowCount();
    }

    @Override
    public long getShardRowCount(long tableId, int shard) {
        return getShard(tableId, shard).getRowCount();
    }

    @Override
    public ColumnStatistics getColumnStatistics(long tableId, int columnId) {
        return getTable(tableId).statistics().getOrDefault(columnId, ColumnStatistics.EMPTY);
    }
}
