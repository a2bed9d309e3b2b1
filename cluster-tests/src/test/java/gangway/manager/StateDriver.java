package gangway.manager;

import com.google.common.collect.Iterables;
import gangway.columnar.ClusterVersion;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.columnar.FrequentValues;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.HistoryExpiry;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.Table;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.VersionPins;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.catalog.WriteFootprint;
import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.Event;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.StateLimits;
import gangway.control.state.ClusterStateMachine;
import gangway.control.state.CoordinatorRecord;
import gangway.control.state.StateMemory;
import gangway.control.ticket.Demand;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.RequestRecord;
import gangway.plan.ResourceVector;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Plays a coordinator and the leader against one state machine, in simulated time. */
final class StateDriver {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int BOOT_ID = 1;

    /** The size of the summary of a transaction with one {@code INSERT}. */
    private static final int SUMMARY_BYTES = 26;

    ClusterStateMachine state = new ClusterStateMachine();
    final List<String> warnings = new ArrayList<>();
    long elapsedMillis;

    private long lastId;

    StateDriver(int workerCount, StateLimits limits) {
        ClusterVersion.activate(ClusterVersion.SUPPORTED.newest());
        for (int index = 0; index < workerCount; index++) {
            String name = "worker-" + index;
            applyRecord(new LogRecord.RegisterWorker(new WorkerIdentity(name, index, name, name, 256, 1)));
        }
        applyRecord(new LogRecord.RegisterCoordinator(new CoordinatorIdentity("coordinator", BOOT_ID, "coordinator")));
        applyRecord(new LogRecord.SetStateLimits(limits));
    }

    Catalog getCatalog() {
        return state.getCatalog();
    }

    StateMemory getMemory() {
        return state.getMemory();
    }

    long allocateId() {
        return ++lastId;
    }

    void applyRecord(LogRecord logRecord) {
        state.applyEntry(new LogEntry(
                elapsedMillis,
                START_MILLIS + elapsedMillis,
                List.of(logRecord),
                LogEntry.CURRENT_POLICY_VERSION,
                state.getLastAdmissions(),
                LogEntry.CURRENT_RULE_VERSION,
                START_MILLIS,
                ClusterVersion.SUPPORTED.newest(),
                0));
    }

    /** Returns the events that {@code command} causes, and throws the error of any. */
    List<Event> applyCommand(Command command) {
        CoordinatorRecord coordinator = state.getCoordinators().findByBootId(BOOT_ID);
        long eventNumber = coordinator.getLastEventNumber();
        applyRecord(new CommandBatch(
                coordinator.getCoordinatorId(),
                BOOT_ID,
                coordinator.getAppliedCommandNumber() + 1,
                List.of(command),
                eventNumber));
        List<Event> events = new ArrayList<>();
        while (eventNumber + events.size() < coordinator.getLastEventNumber()) {
            events.addAll(coordinator.listEvents(eventNumber + events.size() + 1, Integer.MAX_VALUE));
        }
        for (Event event : events) {
            SqlError error = switch (event) {
                case Event.RequestCompleted completed -> completed.error();
                case Event.TicketRefused refused -> refused.error();
                default -> null;
            };
            if (error != null) {
                throw new SqlException(error);
            }
        }
        return events;
    }

    void commitChanges(CatalogChange... changes) {
        commitChanges(List.of(changes), List.of());
    }

    private void commitChanges(List<CatalogChange> changes, List<Long> writeIds) {
        List<CatalogChange> timedChanges = new ArrayList<>(changes);
        timedChanges.add(new CatalogChange.ProposeCommitTime((START_MILLIS + ++elapsedMillis) * 1000, 0));
        applyCommand(new Command.CommitTransaction(allocateId(), timedChanges, writeIds, null));
    }

    void commitRequestId(String team, String requestId) {
        RequestRecord request = new RequestRecord(
                team,
                List.of(new RequestKey(team, 0, requestId)),
                List.of(),
                Map.of(),
                0,
                List.of(),
                List.of(),
                new byte[SUMMARY_BYTES]);
        applyCommand(new Command.CommitTransaction(allocateId(), List.of(), List.of(), request));
    }

    void createTeam(String team) {
        commitChanges(
                new CatalogChange.CreateTeam(team, TeamOptions.NONE, false),
                new CatalogChange.CreateSchema(team, team));
    }

    /** Returns the id of a new table with a primary key, in the schema of {@code team}. */
    long createTable(String team, int columnCount, int shardCount) {
        long tableId = allocateId();
        List<ColumnDefinition> columns = IntStream.range(0, columnCount)
                .mapToObj(id -> new ColumnDefinition(id, "column_name_" + id, DataType.BIGINT, id > 0))
                .toList();
        TableConstraint key = new TableConstraint.Key(
                "table_" + tableId + "_pkey", List.of(0), TableConstraint.KeyKind.PRIMARY_KEY, true);
        TableDefinition definition = new TableDefinition(
                tableId,
                new QualifiedName(team, "table_name_" + tableId),
                columns,
                new Distribution.Hashed(List.of(0), shardCount),
                0,
                columnCount,
                List.of(),
                List.of(key),
                List.of());
        commitChanges(getCatalog().planTableCreation(definition, team));
        return tableId;
    }

    /** Returns the events of the submission. */
    List<Event> submitTicket(QueryRequest request) {
        return applyCommand(new Command.SubmitTicket(allocateId(), request, Demand.fromVector(ResourceVector.of(1))));
    }

    /** Returns the index of the ticket's grant, which has been released. */
    long runTicket(QueryRequest request) {
        long grantIndex = Iterables.getOnlyElement(Iterables.filter(submitTicket(request), Event.TicketGranted.class))
                .grant()
                .grantIndex();
        applyCommand(new Command.ReleaseGrant(grantIndex, List.of(), 1, new Outcome.Succeeded(null)));
        return grantIndex;
    }

    /** Commits {@code earlierChanges}, and a file with these counts in each shard. A third of the columns have frequent values. */
    void writeRows(long tableId, long rowCount, long deletedRowCount, CatalogChange... earlierChanges) {
        Table table = getCatalog().getTable(tableId);
        String team = table.attributes().owner();
        long writeId = runTicket(QueryRequest.createSessionless(team, team, "", null, "INSERT", false)
                .withWrite(true));
        List<ShardWrite> files = IntStream.range(0, table.definition().getShardCount())
                .mapToObj(shard -> new ShardWrite(
                        shard,
                        rowCount + rowCount * (shard % 16) / 256,
                        deletedRowCount,
                        100 + 40 * (rowCount + rowCount * (shard % 16) / 256),
                        getCatalog().getPlacement(table).get(shard).getAssignedWorkers(),
                        List.of()))
                .toList();
        Map<Integer, ColumnStatistics> statistics = new HashMap<>();
        for (ColumnDefinition column :
                rowCount == 0 ? List.<ColumnDefinition>of() : table.definition().columns()) {
            FrequentValues values = new FrequentValues(LongStream.range(0, column.id() % 3 == 2 ? 8 : 0)
                    .mapToObj(index -> new FrequentValues.Entry((index + 1) * 0x9E3779B97F4A7C15L, rowCount))
                    .toList());
            statistics.put(column.id(), new ColumnStatistics(0, 8 * rowCount, 0, rowCount, new byte[256], values));
        }
        List<CatalogChange> changes = new ArrayList<>(List.of(earlierChanges));
        changes.add(new CatalogChange.AppendWrite(
                tableId,
                table.definition().schemaVersion(),
                writeId,
                false,
                files,
                statistics,
                WriteFootprint.createWithoutDeletions(getCatalog().version(), false)));
        commitChanges(changes, List.of(writeId));
    }

    void reloadTable(long tableId, long rowCount) {
        writeRows(tableId, rowCount, 0, new CatalogChange.TruncateTable(tableId));
    }

    /** Applies one round of the leader's expiry, and returns whether it has changed anything. */
    boolean expireHistory() {
        List<CatalogChange> changes = new HistoryExpiry(getCatalog(), warnings::add)
                .planExpiry(
                        (START_MILLIS + elapsedMillis) * 1000,
                        Set.of(),
                        getMemory().findShortage(StateLimits.NONE));
        applyRecord(new LogRecord.ChangeCatalog(changes));
        return !changes.isEmpty();
    }

    void releaseFiles() {
        List<Long> tableIds = getCatalog().groups().values().stream()
                .flatMap(group -> group.retainedWritesByTable().keySet().stream())
                .toList();
        applyRecord(new LogRecord.ChangeCatalog(List.of(new CatalogChange.ReleaseFiles(
                tableIds, new VersionPins(getCatalog().version(), Set.of(), Map.of())))));
    }

    /** Replaces the state by one that starts from its encoded snapshot, and returns the size of that snapshot. */
    int restartFromSnapshot() {
        byte[] snapshot = StateEncoding.encodeSnapshot(state.createSnapshot());
        state = new ClusterStateMachine();
        state = new ClusterStateMachine(StateEncoding.decodeSnapshot(snapshot));
        return snapshot.length;
    }
}
