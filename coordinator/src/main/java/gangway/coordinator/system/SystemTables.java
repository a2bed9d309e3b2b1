package gangway.coordinator.system;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.FluentIterable;
import gangway.columnar.DataType;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Replica;
import gangway.control.catalog.Segment;
import gangway.control.catalog.Shard;
import gangway.control.catalog.StoredTable;
import gangway.control.catalog.Table;
import gangway.control.catalog.Worker;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.local.ScanRequest;
import gangway.coordinator.local.VirtualTable;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Identity;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.rpc.query.WorkerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Defines the tables of the schema {@code gangway}. */
public final class SystemTables {
    public static final String SCHEMA_NAME = AuditSchema.NAME;

    private record ReservationRow(ReadResult.Reservation reservation, String worker, int threads) {}

    private record WorkerThreadsRow(String worker, WorkerStatus.TeamThreads threads) {}

    private record WorkerRow(Worker worker, WorkerStatus status) {}

    /** {@code table} is null for a dropped table. With {@code isUnchecked}, the replica may have unreported losses. */
    private record ShardRow(
            @Nullable QualifiedName table,
            int shardIndex,
            Shard shard,
            Replica replica,
            Worker worker,
            boolean isReadable,
            boolean isUnchecked) {
        String getState() {
            if (!worker.isAlive()) {
                return "unreachable";
            }
            return !replica.isInSync() || isUnchecked ? "recovering" : replica.isRetiring() ? "retiring" : "in_sync";
        }
    }

    private final QueryService queries;
    private final ClusterReader reader;

    private SystemTables(QueryService queries) {
        this.queries = queries;
        reader = new ClusterReader(queries.getControlPlane());
    }

    public static List<VirtualTable<?>> createTables(QueryService queries) {
        SystemTables tables = new SystemTables(queries);
        return List.of(
                TicketsTable.createTable(tables.reader),
                tables.createReservations(),
                tables.createWorkerThreads(),
                tables.createWorkers(),
                tables.createTeams(),
                tables.createTeamUsage(),
                tables.createNodes(),
                HistoryTables.createSnapshots(tables.reader),
                HistoryTables.createTableHistory(tables.reader),
                tables.createShards(),
                LocationsTable.createTable(tables.reader),
                HotKeysTable.createTable(tables.reader),
                LayoutChangesTable.createTable(tables.reader));
    }

    private VirtualTable<ReservationRow> createReservations() {
        return new VirtualTable<ReservationRow>(
                        SCHEMA_NAME, "reservations", request -> listReservations(request.identity()))
                .withColumn(
                        "ticket_id", DataType.BIGINT, row -> row.reservation().ticketId())
                .withColumn("team", DataType.TEXT, row -> row.reservation().team())
                .withColumn("worker", DataType.TEXT, ReservationRow::worker)
                .withColumn("threads", DataType.INTEGER, ReservationRow::threads)
                .withColumn(
                        "grant_index", DataType.BIGINT, row -> row.reservation().grantIndex())
                .withColumn(
                        "coordinator", DataType.TEXT, row -> row.reservation().coordinator());
    }

    private VirtualTable<WorkerThreadsRow> createWorkerThreads() {
        return new VirtualTable<WorkerThreadsRow>(SCHEMA_NAME, "worker_threads", _ -> listWorkerThreads())
                .withColumn("worker", DataType.TEXT, WorkerThreadsRow::worker)
                .withColumn("team", DataType.TEXT, row -> row.threads().team())
                .withColumn(
                        "reserved_threads",
                        DataType.INTEGER,
                        row -> row.threads().reservedThreads())
                .withColumn(
                        "running_threads",
                        DataType.INTEGER,
                        row -> row.threads().runningThreads())
                .withColumn(
                        "peak_reserved_threads",
                        DataType.INTEGER,
                        row -> row.threads().peakReservedThreads())
                .withColumn(
                        "peak_running_threads",
                        DataType.INTEGER,
                        row -> row.threads().peakRunningThreads())
                .withColumn(
                        "cpu_ms",
                        DataType.BIGINT,
                        row -> TimeUnit.NANOSECONDS.toMillis(row.threads().cpuNanos()));
    }

    private VirtualTable<WorkerRow> createWorkers() {
        return new VirtualTable<WorkerRow>(SCHEMA_NAME, "workers", _ -> listWorkers())
                .withColumn("worker", DataType.TEXT, row -> row.worker().getName())
                .withColumn(
                        "host", DataType.TEXT, row -> row.worker().identity().host())
                .withColumn(
                        "thread_capacity",
                        DataType.INTEGER,
                        row -> row.worker().identity().threadCapacity())
                .withColumn(
                        "core_count",
                        DataType.INTEGER,
                        row -> row.worker().identity().coreCount())
                .withColumn("query_count", DataType.INTEGER, row -> row.status().queryCount())
                .withColumn(
                        "tombstone_count", DataType.INTEGER, row -> row.status().tombstoneCount())
                .withColumn(
                        "violation_count", DataType.BIGINT, row -> row.status().violationCount())
                .withColumn(
                        "reserved_memory_bytes",
                        DataType.BIGINT,
                        row -> row.status().reservedMemoryBytes())
                .withColumn(
                        "temporary_file_bytes",
                        DataType.BIGINT,
                        row -> row.status().temporaryFileBytes());
    }

    private VirtualTable<ReadResult.TeamStatus> createTeams() {
        return new VirtualTable<ReadResult.TeamStatus>(
                        SCHEMA_NAME,
                        "teams",
                        _ -> reader.readState(new ReadRequest.ListTeams(), ReadResult.Teams.class)
                                .teams())
                .withColumn("team", DataType.TEXT, row -> row.team().name())
                .withColumn(
                        "thread_limit",
                        DataType.INTEGER,
                        row -> row.team().settings().threadLimit())
                .withColumn(
                        "weight", DataType.DOUBLE, row -> row.team().settings().weight())
                .withColumn("queued_count", DataType.INTEGER, ReadResult.TeamStatus::queuedCount)
                .withColumn("running_count", DataType.INTEGER, ReadResult.TeamStatus::runningCount)
                .withColumn(
                        "max_run_time_ms",
                        DataType.BIGINT,
                        row -> row.team().settings().maxRunTimeMillis())
                .withColumn(
                        "max_queued_count",
                        DataType.INTEGER,
                        row -> row.team().settings().maxQueuedCount())
                .withColumn(
                        "queue_order",
                        DataType.TEXT,
                        row -> Ascii.toLowerCase(
                                row.team().settings().queueOrder().name()))
                .withColumn("is_paused", DataType.BOOLEAN, row -> row.team().isPaused())
                .withColumn(
                        "storage_limit_bytes",
                        DataType.BIGINT,
                        row -> row.team().settings().storageLimitBytes())
                .withColumn(
                        "stored_bytes",
                        DataType.BIGINT,
                        row -> queries.getControlPlane()
                                .getCatalog()
                                .usage()
                                .getByteCount(row.team().name()));
    }

    private VirtualTable<ReadResult.TeamActivity> createTeamUsage() {
        return new VirtualTable<ReadResult.TeamActivity>(
                        SCHEMA_NAME,
                        "team_usage",
                        _ -> reader.readState(new ReadRequest.ListTeamActivities(), ReadResult.TeamActivities.class)
                                .teams())
                .withColumn("team", DataType.TEXT, ReadResult.TeamActivity::getName)
                .withColumn(
                        "admitted_count", DataType.BIGINT, row -> row.usage().countAdmitted())
                .withColumn(
                        "succeeded_count", DataType.BIGINT, row -> row.usage().succeededCount())
                .withColumn("failed_count", DataType.BIGINT, row -> row.usage().failedCount())
                .withColumn(
                        "cancelled_count", DataType.BIGINT, row -> row.usage().cancelledCount())
                .withColumn("wait_ms", DataType.BIGINT, row -> row.usage().waitMillis())
                .withColumn("cpu_ms", DataType.BIGINT, row -> row.usage().cpuMillis())
                .withColumn(
                        "reserved_thread_ms",
                        DataType.BIGINT,
                        row -> row.usage().reservedThreadMillis())
                .withColumn(
                        "query_history_bytes",
                        DataType.BIGINT,
                        row -> row.queryHistory().storedBytes())
                .withColumn(
                        "query_history_limit_bytes",
                        DataType.BIGINT,
                        row -> row.queryHistory().limitBytes())
                .withColumn(
                        "query_history_pending_bytes",
                        DataType.BIGINT,
                        row -> row.queryHistory().pendingBytes());
    }

    private VirtualTable<NodeStatus> createNodes() {
        return new VirtualTable<NodeStatus>(
                        SCHEMA_NAME,
                        "nodes",
                        _ -> NodeStatus.listNodes(
                                queries,
                                reader.readState(new ReadRequest.ListCoordinators(), ReadResult.Coordinators.class)))
                .withColumn("name", DataType.TEXT, NodeStatus::name)
                .withColumn("role", DataType.TEXT, NodeStatus::role)
                .withColumn("state", DataType.TEXT, NodeStatus::state)
                .withColumn("is_leader", DataType.BOOLEAN, NodeStatus::isLeader)
                .withColumn("address", DataType.TEXT, NodeStatus::address)
                .withColumn("version", DataType.TEXT, NodeStatus::version)
                .withColumn("rack", DataType.TEXT, NodeStatus::rack)
                .withColumn("release", DataType.TEXT, NodeStatus::version)
                .withColumn("cluster_version", DataType.INTEGER, NodeStatus::clusterVersion)
                .withColumn("max_cluster_version", DataType.INTEGER, NodeStatus::maxClusterVersion);
    }

    private VirtualTable<ShardRow> createShards() {
        return new VirtualTable<ShardRow>(SCHEMA_NAME, "shards", this::listShards)
                .withColumn(
                        "table_name",
                        DataType.TEXT,
                        row -> row.table() == null ? null : row.table().name())
                .withColumn("shard", DataType.INTEGER, ShardRow::shardIndex)
                .withColumn("worker", DataType.TEXT, row -> row.worker().getName())
                .withColumn("state", DataType.TEXT, ShardRow::getState)
                .withColumn(
                        "row_count",
                        DataType.BIGINT,
                        row -> row.isReadable() ? row.shard().getRowCount() : null)
                .withColumn(
                        "schema_name",
                        DataType.TEXT,
                        row -> row.table() == null ? null : row.table().schema())
                .withColumn(
                        "segment_count",
                        DataType.INTEGER,
                        row -> row.shard().segments().size())
                .withColumn(
                        "missing_segment_count",
                        DataType.INTEGER,
                        row -> row.replica().missingWriteIds().size())
                .withColumn(
                        "byte_count",
                        DataType.BIGINT,
                        row -> row.isReadable()
                                ? row.shard().segments().stream()
                                        .mapToLong(Segment::byteCount)
                                        .sum()
                                : null);
    }

    private List<ReservationRow> listReservations(Identity identity) {
        ReadResult.Reservations ledger =
                reader.readState(new ReadRequest.ListReservations(), ReadResult.Reservations.class);
        // The catalog is read after the ledger, so that it has every worker of the ledger.
        Catalog catalog = reader.readCatalog();
        List<ReservationRow> rows = new ArrayList<>();
        for (ReadResult.Reservation reservation : ledger.reservations()) {
            if (identity.canActFor(reservation.team())) {
                for (int workerIndex : reservation.vector().getWorkers()) {
                    rows.add(new ReservationRow(
                            reservation,
                            catalog.getWorkerName(workerIndex),
                            reservation.vector().getThreads(workerIndex)));
                }
            }
        }
        return rows;
    }

    private List<WorkerThreadsRow> listWorkerThreads() {
        return listWorkers().stream()
                .flatMap(row -> row.status().teams().stream()
                        .map(threads -> new WorkerThreadsRow(row.worker().getName(), threads)))
                .toList();
    }

    /** Returns the workers that answer. These tables are read during failures, so one that does not is no error. */
    private List<WorkerRow> listWorkers() {
        List<CompletableFuture<Optional<WorkerRow>>> replies = reader.readCatalog().workers().stream()
                .filter(Worker::isAlive)
                .map(worker -> queries.fetchWorkerStatus(worker)
                        .thenApply(status -> Optional.of(new WorkerRow(worker, status)))
                        .exceptionally(_ -> Optional.empty()))
                .toList();
        return replies.stream()
                .flatMap(reply -> Blocking.awaitFuture(reply).stream())
                .toList();
    }

    /** Computes the rows of one table at a time, because a large catalog has tens of millions. */
    private Iterable<ShardRow> listShards(ScanRequest request) {
        CheckedCatalog checked = ClusterReader.awaitReply(CheckedCatalog.readCatalog(queries.getControlPlane()));
        Catalog catalog = checked.catalog();
        AccessControl access =
                new AccessControl(request.identity(), catalog, request.access().isLocalCluster());
        Predicate<@Nullable Object> matchesSchema = request.createFilter("schema_name");
        Predicate<@Nullable Object> matchesName = request.createFilter("table_name");
        return FluentIterable.from(catalog.tables().values())
                .transform(Table::definition)
                .filter(table -> matchesSchema.test(table.name().schema())
                        && matchesName.test(table.name().name()))
                .transformAndConcat(table -> listReplicas(checked, table, access.hasPrivilege(table, Privilege.SELECT)))
                .filter(row -> !AuditSchema.containsRelation(requireNonNull(row.table()))
                        || !row.getState().equals("in_sync"))
                .append(listUnsyncedReplicasOfFormerGroups(checked));
    }

    /** The files of a dropped table, and of an earlier layout, show only while a replica is not in sync. */
    private static List<ShardRow> listUnsyncedReplicasOfFormerGroups(CheckedCatalog checked) {
        List<ShardRow> rows = new ArrayList<>();
        for (StoredTable stored : StoredTable.listFormerViews(checked.catalog())) {
            TableDefinition table = checked.catalog().findTable(stored.id());
            QualifiedName name = table == null ? null : table.name();
            for (int shardIndex = 0; shardIndex < stored.group().shards().size(); shardIndex++) {
                boolean hasData = !stored.listDataWrites(shardIndex).isEmpty();
                for (ShardRow row : createRows(checked, stored, name, shardIndex, /* isReadable= */ false)) {
                    if (hasData
                            ? !row.getState().equals("in_sync")
                            : row.getState().equals("recovering")) {
                        rows.add(row);
                    }
                }
            }
        }
        return rows;
    }

    private static List<ShardRow> listReplicas(CheckedCatalog checked, TableDefinition table, boolean isReadable) {
        StoredTable stored =
                StoredTable.listViews(checked.catalog(), table.id()).getFirst();
        List<ShardRow> rows = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < table.getShardCount(); shardIndex++) {
            rows.addAll(createRows(checked, stored, table.name(), shardIndex, isReadable));
        }
        return rows;
    }

    private static List<ShardRow> createRows(
            CheckedCatalog checked,
            StoredTable stored,
            @Nullable QualifiedName name,
            int shardIndex,
            boolean isReadable) {
        Table table = stored.table();
        Shard shard = new Shard(
                table == null ? List.of() : table.writes().listSegments(shardIndex), stored.listReplicas(shardIndex));
        return shard.replicas().stream()
                .map(replica -> new ShardRow(
                        name,
                        shardIndex,
                        shard,
                        replica,
                        checked.catalog().getWorker(replica.workerIndex()),
                        isReadable,
                        checked.mayLackData(replica.workerIndex(), stored, shardIndex)))
                .toList();
    }
}
