package gangway.control.catalog;

import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.plan.catalog.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The next version of a {@link Catalog} while a transaction's changes are applied to it. */
final class CatalogDraft {
    final long version;
    final MapDraft<String, ObjectAttributes> schemas;
    final MapDraft<QualifiedName, Long> relationIds;
    final MapDraft<Long, Table> tables;
    final GroupsDraft groups;
    final MapDraft<Long, View> views;
    final MapDraft<String, Team> teams;
    final MapDraft<String, User> users;
    final HistoryDraft history;
    ExternalStorage external;
    CatalogChange.RetainFiles retention = CatalogChange.RetainFiles.NONE;

    /** That of the commit's {@link CatalogChange.SetCommitTime}. */
    int commitClusterVersion;

    private final Catalog base;
    private @Nullable List<Worker> changedWorkers;
    private ChangeQueue tableChanges;
    private ViewIndex viewIndex;
    private StorageUsage usage;

    CatalogDraft(Catalog base, long version) {
        this.base = base;
        this.version = version;
        schemas = new MapDraft<>(base.schemas());
        relationIds = new MapDraft<>(base.relationIds());
        tables = new MapDraft<>(base.tables());
        groups = new GroupsDraft(base.groups());
        tableChanges = base.tableChanges();
        viewIndex = base.viewIndex();
        usage = base.usage();
        views = new MapDraft<>(base.views());
        teams = new MapDraft<>(base.teams());
        users = new MapDraft<>(base.users());
        external = base.external();
        history = new HistoryDraft(this, base);
    }

    /** Returns whether the rules of {@code clusterVersion} apply. The result of an open transaction is not replicated. */
    boolean usesRulesOf(int clusterVersion) {
        return history.isOpenTransaction()
                ? ClusterVersion.isActive(clusterVersion)
                : commitClusterVersion >= clusterVersion;
    }

    List<Worker> getWorkers() {
        return changedWorkers != null ? changedWorkers : base.workers();
    }

    void putWorker(Worker worker) {
        if (changedWorkers == null) {
            changedWorkers = new ArrayList<>(base.workers());
        }
        if (worker.index() == changedWorkers.size()) {
            changedWorkers.add(worker);
        } else {
            changedWorkers.set(worker.index(), worker);
        }
    }

    /** Returns a table that the transaction has resolved, so its absence means a concurrent drop. */
    Table requireTable(long tableId) {
        Table table = tables.get(tableId);
        if (table == null) {
            throw createConcurrentDropError(tableId);
        }
        return table;
    }

    List<StoredTable> listStoredTables(long tableId) {
        return StoredTable.listViews(tables.asMap(), groups.asMap(), tableId);
    }

    void putTable(Table table) {
        Table old = tables.get(table.getId());
        usage = (old == null ? usage : usage.removeTable(old)).addTable(table);
        tables.put(table.getId(), table);
        history.recordChange(old, table);
    }

    void putView(View view) {
        View old = views.get(view.definition().id());
        viewIndex = (old == null ? viewIndex : viewIndex.removeView(old)).addViews(List.of(view));
        views.put(view.definition().id(), view);
        history.recordView(view);
    }

    void removeView(View view) {
        viewIndex = viewIndex.removeView(view);
        views.remove(view.definition().id());
    }

    List<View> findDependentViews(QualifiedName name) {
        return viewIndex.findDependentViews(name, views.asMap());
    }

    List<View> findReferringViews(QualifiedName name) {
        return viewIndex.findReferringViews(name, views.asMap());
    }

    void removeTable(long tableId) {
        Table table = requireTable(tableId);
        tables.remove(tableId);
        history.recordDrop(table);
        usage = usage.removeTable(table);
        new RetentionEditor(this).removeAllFiles(table);
        groups.removeTable(table);
        if (!table.writes().isEmpty()) {
            recordTableChange(tableId, /* removesFiles= */ true);
        }
    }

    NavigableMap<QualifiedName, Long> getRelationIdsInSchema(String schema) {
        return Catalog.selectSchema(relationIds.asMap(), schema);
    }

    void recordTableChange(long tableId, boolean removesFiles) {
        tableChanges = tableChanges.addChange(new ChangeQueue.Change(version, tableId, removesFiles));
    }

    Catalog build() {
        CatalogHistory newHistory = history.build();
        int[] liveWorkers = changedWorkers == null
                ? base.liveWorkers()
                : changedWorkers.stream()
                        .filter(Worker::acceptsTasks)
                        .mapToInt(Worker::index)
                        .toArray();
        return new Catalog(
                version,
                schemas.asMap(),
                relationIds.asMap(),
                tables.asMap(),
                groups.asMap(),
                views.asMap(),
                teams.asMap(),
                users.asMap(),
                List.copyOf(getWorkers()),
                liveWorkers,
                tableChanges,
                viewIndex,
                usage,
                newHistory,
                external);
    }

    static SqlException createConcurrentDropError(long relationId) {
        return WriteValidator.createConflict("drop of the relation with id " + relationId);
    }
}
