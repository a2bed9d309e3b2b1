package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ColumnStatistics;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;

/**
 * One version of the cluster's metadata. It is immutable, and shares with its predecessor all that its transaction did
 * not change. Its maps iterate in a deterministic order.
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
        Map<Long, PlacementGroup> groups,
        Map<Long, View> views,
        Map<String, Team> teams,
        Map<String, User> users,
        List<Worker> workers,
        int[] liveWorkers,
        ChangeQueue tableChanges,
        ViewIndex viewIndex,
        StorageUsage usage,
        CatalogHistory history,
        ExternalStorage external)
        implements RelationResolver, DataLayout {

    /** The catalog of a new cluster: only the schema {@code public}, which anyone may use but only its owner change. */
    public static final Catalog INITIAL = new Catalog(
            0,
            Map.of(
                    "public",
                    new ObjectAttributes(
                            User.ADMINISTRATOR_NAME,
                            Map.of(ObjectAttributes.PUBLIC, Set.of(Privilege.USAGE)),
                            Map.of())),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(),
            new int[0],
            ChangeQueue.EMPTY,
            ViewIndex.EMPTY,
            StorageUsage.EMPTY,
            CatalogHistory.EMPTY,
            ExternalStorage.EMPTY);

    public Catalog {
        schemas = PersistentMaps.toOrderedMap(schemas);
        relationIds = PersistentMaps.toSortedMap(relationIds);
        tables = PersistentMaps.toSortedMap(tables);
        groups = PersistentMaps.toSortedMap(groups);
        views = PersistentMaps.toOrderedMap(views);
        teams = PersistentMaps.toOrderedMap(teams);
        users = PersistentMaps.toOrderedMap(users);
        // A snapshot that was stored without these components decodes them as null.
        usage = usage == null ? StorageUsage.fromTables(tables.values()) : usage;
        history = history == null ? CatalogHistory.EMPTY : history;
        external = external == null ? ExternalStorage.EMPTY : external;
    }

    /**
     * Returns the next version, with all of {@code changes} applied in order.
     *
     * @throws gangway.columnar.SqlException if a change is invalid or conflicts with this version
     */
    public Catalog applyChanges(List<? extends CatalogChange> changes) {
        return changes.isEmpty() ? this : applyChanges(changes, version + 1);
    }

    /** Applies further changes of the transaction whose commit is {@code commitVersion}. */
    Catalog applyChanges(List<? extends CatalogChange> changes, long commitVersion) {
        CatalogDraft draft = new CatalogDraft(this, commitVersion);
        for (CatalogChange change : changes) {
            switch (change) {
                case CatalogChange.DefinitionChange definition -> new DefinitionEditor(draft).applyChange(definition);
                case CatalogChange.StorageChange storage -> new StorageEditor(draft).applyChange(storage);
                case CatalogChange.HistoryChange edit -> new HistoryEditor(draft).applyChange(edit);
                case CatalogChange.MembershipChange membership -> new MembershipEditor(draft).applyChange(membership);
                case CatalogChange.ExternalChange edit ->
                    draft.external = draft.external.applyChange(edit, commitVersion);
                case CatalogChange.LayoutStep step -> new LayoutEditor(draft).applyStep(step);
                case CatalogChange.AuditChange _ -> {}
                case CatalogChange.Precondition precondition ->
                    new PreconditionChecker(draft).checkPrecondition(precondition);
            }
        }
        return draft.build();
    }

    /** Decides where the shards of a new table go. The change carries the decision, so a replay needs no placement rule. */
    public CatalogChange.CreateTable planTableCreation(TableDefinition definition, String owner) {
        return InitialPlacement.planCreation(this, definition, owner);
    }

    /**
     * Returns the relations of this pinned version with the replicas, teams, users, locations and workers of {@code current}. Those replicas
     * also record which of this version's files they lack, because the files are current or retained.
     */
    public Catalog withMembership(Catalog current) {
        PMap<Long, PlacementGroup> placedGroups = PersistentMaps.toSortedMap(groups);
        for (PlacementGroup group : groups.values()) {
            PlacementGroup currentGroup = current.groups.get(group.id());
            placedGroups = placedGroups.plus(
                    group.id(),
                    group.withShards(
                            currentGroup == null
                                    ? InitialPlacement.placeRemovedGroup(current, group, version)
                                    : currentGroup.shards()));
        }
        return new Catalog(
                version,
                schemas,
                relationIds,
                tables,
                placedGroups,
                views,
                current.teams,
                current.users,
                current.workers,
                current.liveWorkers,
                tableChanges,
                viewIndex,
                usage,
                history,
                current.external);
    }

    /**
     * Returns this version without the large {@link WriteHistory} of any table but {@code keptTableIds}. A write that reads this version
     * can conflict only with later commits.
     */
    public Catalog discardWriteHistories(Set<Long> keptTableIds) {
        PMap<Long, Table> newTables = PersistentMaps.toSortedMap(tables);
        boolean isChanged = false;
        for (Table table : tables.values()) {
            if (table.history().isLarge(table.definition().getShardCount()) && !keptTableIds.contains(table.getId())) {
                newTables = newTables.plus(
                        table.getId(),
                        table.withHistory(
                                WriteHistory.startAfter(table.history().completeAfterVersion())));
                isChanged = true;
            }
        }
        return isChanged ? withStorage(newTables, groups) : this;
    }

    /** Returns this version with other tables and groups, for one statement. */
    Catalog withStorage(Map<Long, Table> newTables, Map<Long, PlacementGroup> newGroups) {
        return new Catalog(
                version,
                schemas,
                relationIds,
                newTables,
                newGroups,
                views,
                teams,
                users,
                workers,
                liveWorkers,
                tableChanges,
                viewIndex,
                usage,
                history,
                external);
    }

    public Worker getWorker(int workerIndex) {
        return workers.get(workerIndex);
    }

    /** Returns whether the worker {@code name} is draining, although other workers have all of its current files. */
    public boolean isDrainDue(String name) {
        return workers.stream()
                .anyMatch(worker -> worker.getName().equals(name)
                        && worker.membership() == Worker.Membership.DRAINING
                        && new DrainRule(groups.values(), workers).canCompleteDrain(worker.index()));
    }

    /** Returns a table that exists in this version. */
    public Table getTable(long tableId) {
        return requireNonNull(tables.get(tableId), "tableId");
    }

    /** Returns the tables with ids above {@code tableId}, in ascending order. */
    public Collection<Table> listTablesAfter(long tableId) {
        return PersistentMaps.toSortedMap(tables).tailMap(tableId, false).values();
    }

    /** Returns at least the tables whose writes changed after {@code sinceVersion}; all, if that is long ago. */
    public Collection<Table> listChangedTables(long sinceVersion) {
        if (!retainsChangesAfter(sinceVersion)) {
            return tables.values();
        }
        return tableChanges.listChangesAfter(sinceVersion).stream()
                .map(ChangeQueue.Change::tableId)
                .distinct()
                .filter(tables::containsKey)
                .map(this::getTable)
                .toList();
    }

    /** Returns whether {@link #tableChanges} has all changes from {@code sinceVersion} to this version. */
    public boolean retainsChangesAfter(long sinceVersion) {
        return sinceVersion >= tableChanges.completeAfterVersion() && sinceVersion <= version;
    }

    /** Returns the replicas of each shard of {@code table}. */
    public List<ShardPlacement> getPlacement(Table table) {
        return requireNonNull(groups.get(table.groupId())).shards();
    }

    /** Returns whether a shard of the table refuses writes until a dead worker's replica is rebuilt on a live one. */
    public boolean isAwaitingRepair(long tableId) {
        Table table = tables.get(tableId);
        return table != null
                && liveWorkers.length >= DurabilityRule.MIN_DURABLE_COUNT
                && liveWorkers.length < workers.size()
                && IntStream.range(0, table.definition().getShardCount())
                        .anyMatch(shard -> lacksRedundancy(table, shard));
    }

    private boolean lacksRedundancy(Table table, int shard) {
        List<Worker> readable = Arrays.stream(getReadableReplicas(table.getId(), shard))
                .mapToObj(this::getWorker)
                .toList();
        List<Worker> all = getPlacement(table).get(shard).listRequiredReplicas(table).stream()
                .map(replica -> getWorker(replica.workerIndex()))
                .toList();
        return readable.size() == 1 || (!readable.isEmpty() && !DurabilityRule.isRedundant(readable, all));
    }

    /** Builds the view of one shard, in time that follows the table's write count. */
    public Shard getShard(long tableId, int shard) {
        Table table = getTable(tableId);
        return new Shard(
                table.writes().listSegments(shard),
                StoredTable.listViews(this, tableId).getFirst().listReplicas(shard));
    }

    public List<Shard> listShards(long tableId) {
        return IntStream.range(0, getTable(tableId).definition().getShardCount())
                .mapToObj(shard -> getShard(tableId, shard))
                .toList();
    }

    /** Returns the tables and views of one schema, in the order of their names. */
    public Map<QualifiedName, Long> getRelationIdsInSchema(String schema) {
        return selectSchema(relationIds, schema);
    }

    static NavigableMap<QualifiedName, Long> selectSchema(Map<QualifiedName, Long> relationIds, String schema) {
        return PersistentMaps.toSortedMap(relationIds)
                .subMap(new QualifiedName(schema, ""), new QualifiedName(schema + '\0', ""));
    }

    public List<View> findDependentViews(QualifiedName name) {
        return viewIndex.findDependentViews(name, views);
    }

    public boolean hasRelation(long relationId) {
        return tables.containsKey(relationId) || views.containsKey(relationId);
    }

    /** Returns a value that changes with the name or definition of a view that exists in this version. */
    public long hashDefinition(long viewId, boolean coversAllComponents) {
        return new PreconditionChecker(new CatalogDraft(this, version)).hashDefinition(viewId, coversAllComponents);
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

    /** Returns the workers that were alive in {@code earlier} and have since died, restarted or been omitted by a forced recovery. */
    public List<Integer> findLostWorkers(Catalog earlier) {
        if (workers.equals(earlier.workers)) {
            return List.of();
        }
        List<Integer> lostWorkers = new ArrayList<>();
        for (Worker before : earlier.workers) {
            Worker after = before.index() < workers.size() ? getWorker(before.index()) : null;
            if (before.isAlive()
                    && (after == null || !after.isAlive() || after.registrationIndex() != before.registrationIndex())) {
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
        return relationId == null ? null : findRelation(relationId);
    }

    public @Nullable Relation findRelation(long relationId) {
        View view = views.get(relationId);
        return view != null && view.definition().materialization() == null ? view.definition() : findTable(relationId);
    }

    @Override
    public @Nullable ViewDefinition findMaterializedQuery(Relation relation) {
        View view = relation instanceof TableDefinition table ? views.get(table.id()) : null;
        return view == null ? null : view.definition();
    }

    @Override
    public List<ViewDefinition> listFunctions(QualifiedName name) {
        return PersistentMaps.toSortedMap(relationIds)
                .subMap(
                        new QualifiedName(name.schema(), name.name() + '('),
                        new QualifiedName(name.schema(), name.name() + ')'))
                .values()
                .stream()
                .map(this::findRelation)
                .filter(ViewDefinition::isFunction)
                .map(ViewDefinition.class::cast)
                .filter(function ->
                        FunctionHeader.removeParameterTypes(function.name()).equals(name))
                .toList();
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
    public String getWorkerHost(int worker) {
        return getWorker(worker).identity().host();
    }

    @Override
    public int getCoreCount(int worker) {
        return getWorker(worker).identity().coreCount();
    }

    @Override
    public @Nullable TableDefinition findTable(long tableId) {
        Table table = tables.get(tableId);
        if (table == null) {
            return null;
        }
        return table.getId() == tableId ? table.definition() : PastTable.copyDefinition(table.definition(), tableId);
    }

    @Override
    public int[] getReadableReplicas(long tableId, int shard) {
        Table table = getTable(tableId);
        List<Assignment> replicas = getPlacement(table).get(shard).assignments();
        int[] readable = new int[replicas.size()];
        int readableCount = 0;
        for (Assignment replica : replicas) {
            if (replica.isInSync(table, shard)
                    && getWorker(replica.workerIndex()).acceptsTasks()) {
                readable[readableCount++] = replica.workerIndex();
            }
        }
        return readableCount == readable.length ? readable : Arrays.copyOf(readable, readableCount);
    }

    @Override
    public boolean isShardWritable(long tableId, int shard) {
        return DurabilityRule.isWritable(this, getTable(tableId), shard);
    }

    @Override
    public long getRowCount(long tableId) {
        return getTable(tableId).writes().getRowCount();
    }

    @Override
    public long getShardRowCount(long tableId, int shard) {
        return getTable(tableId).writes().getRowCount(shard);
    }

    @Override
    public ColumnStatistics getColumnStatistics(long tableId, int columnId) {
        return getTable(tableId).statistics().getOrDefault(columnId, ColumnStatistics.EMPTY);
    }

    /** Returns the defaults for an unknown team, since a replica may lag. The managers refuse such a team's tickets. */
    public TeamSettings getTeamSettings(String team) {
        Team definition = teams().get(team);
        return definition == null ? TeamSettings.DEFAULT : definition.settings();
    }

    /** Returns the most threads that a vector of {@code team} may have on one worker. */
    public int getMaxVectorThreads(String team) {
        return Math.min(getTeamSettings(team).threadLimit(), Worker.getMaxVectorThreads(workers()));
    }
}
