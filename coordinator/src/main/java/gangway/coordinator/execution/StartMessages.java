package gangway.coordinator.execution;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.DurabilityRule;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.Table;
import gangway.control.ticket.Grant;
import gangway.control.ticket.WorkerGrant;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.ScanAssignment;
import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.Task;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.external.ExternalUnit;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import gangway.plan.node.RowChecker;
import gangway.rpc.query.QueryMessage.StartQuery;
import gangway.rpc.query.SharedPlan;
import gangway.rpc.query.TaskAssignment;
import gangway.rpc.stream.StreamId;
import gangway.sql.analysis.CheckConstraints;
import gangway.transport.NodeAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Binds a plan to the catalog version of its grant, and divides it into one start message per worker. */
final class StartMessages {
    /** A larger sharded table is taken to hold facts, whose filters rarely repeat. */
    private static final long MAX_CACHED_TABLE_ROW_COUNT = 1 << 19;

    private static final long TASK_WINDOW_BYTES = 8 << 20;

    /** A message has a quarter of a window, and its fixed cost is that of about 20 KiB. See journal/wide-exchanges.md. */
    private static final long MIN_WINDOW_BYTES = 256 << 10;

    /** One coordinator receives the results of many queries, so their windows are smaller. */
    private static final int RESULT_WINDOW_DIVISOR = 8;

    private static final long MAX_WINDOW_BYTES = 1 << 20;
    private static final int[] COORDINATOR = {StreamId.COORDINATOR};

    /** The initial credit of the stream of client input. */
    static final long INPUT_WINDOW_BYTES = 4 << 20;

    private final QuerySpecification specification;
    private final DistributedPlan plan;
    private final Catalog catalog;
    private final boolean hasInput;
    private final SplitRun.@Nullable OutputRecording recording;
    private final @Nullable CopyPassPlanner copy;
    private final int[] degradedWorkers;
    private final Map<Integer, List<ExternalUnit>> externalUnitsByWorker;

    /** Indexed by stage id, and then like the stage's workers. */
    private final List<TaskStreams[]> streamsByTask = new ArrayList<>();

    private static final class TaskStreams {
        final List<TaskAssignment.Exchange> inputs = new ArrayList<>();
        TaskAssignment.@Nullable Exchange output;

        @Nullable
        Partitioning partitioning;

        /** A forwarder that replaces an unavailable worker is a consumer in several groups of one exchange. */
        void addInput(TaskAssignment.Exchange input) {
            if (inputs.isEmpty() || inputs.getLast().exchangeId() != input.exchangeId()) {
                inputs.add(input);
                return;
            }
            int[] producers = Ints.concat(inputs.removeLast().peerIndexes(), input.peerIndexes());
            inputs.add(new TaskAssignment.Exchange(
                    input.exchangeId(), producers, input.windowBytes(), input.crossesPhases()));
        }
    }

    StartMessages(
            QuerySpecification specification,
            DistributedPlan plan,
            Catalog catalog,
            boolean hasInput,
            SplitRun.@Nullable OutputRecording recording,
            Set<Integer> degradedWorkers) {
        this.specification = specification;
        this.plan = plan;
        this.catalog = catalog;
        this.hasInput = hasInput;
        this.recording = recording;
        externalUnitsByWorker = specification.assignExternalUnits(plan);
        copy = specification.findCopyPassPlanner();
        this.degradedWorkers = Ints.toArray(degradedWorkers);
        for (Stage stage : plan.stages()) {
            TaskStreams[] streams = new TaskStreams[stage.workers().length];
            Arrays.setAll(streams, _ -> new TaskStreams());
            streamsByTask.add(streams);
        }
        plan.stages().forEach(this::addExchange);
        Stage inputStage = findInputStage();
        if (inputStage != null) {
            for (int worker : inputStage.workers()) {
                int[] producers = worker == inputStage.workers()[0] ? COORDINATOR : new int[0];
                getStreams(inputStage, worker)
                        .addInput(new TaskAssignment.Exchange(
                                StreamId.CLIENT_INPUT, producers, INPUT_WINDOW_BYTES, false));
            }
        }
    }

    long getResultWindowBytes() {
        return chooseWindowBytes(plan.getRootStage());
    }

    /** Returns the stage that reads the client's rows, if there is one. */
    @Nullable
    Stage findInputStage() {
        if (!hasInput) {
            return null;
        }
        return plan.stages().stream()
                .filter(stage -> !PlanNodes.findNodes(stage.root(), PlanNode.ClientInput.class)
                        .isEmpty())
                .findFirst()
                .orElse(null);
    }

    /** Returns a message for each worker of {@code grant} that has a task. */
    List<StartQuery> createMessages(
            Grant grant,
            boolean followsNodeLoss,
            int splitIndex,
            boolean isLastSplit,
            IntFunction<NodeAddress> workers,
            IntPredicate isRelayed) {
        Map<Integer, List<TaskAssignment>> tasksByWorker = new HashMap<>();
        for (Task task : plan.tasks()) {
            tasksByWorker.computeIfAbsent(task.worker(), _ -> new ArrayList<>()).add(bindTask(task));
        }
        byte[] encodedPlan = SharedPlan.CODEC.encode(new SharedPlan(
                Lists.transform(plan.stages(), stage -> copy == null ? stage.root() : copy.bindRoot(stage.root())),
                specification.session(),
                specification.findMergeKeyColumnIds(),
                bindChecks(),
                specification.getWriteRules()));
        List<StartQuery> messages = new ArrayList<>(tasksByWorker.size());
        for (WorkerGrant workerGrant : grant.splitByWorker()) {
            List<TaskAssignment> tasks = tasksByWorker.get(workerGrant.workerIndex());
            if (tasks != null) {
                messages.add(new StartQuery(
                        workerGrant,
                        splitIndex,
                        isLastSplit,
                        encodedPlan,
                        tasks,
                        collectPeerAddresses(tasks, workers, isRelayed),
                        tasksByWorker.size(),
                        plan.estimatedCpuNanos() / tasksByWorker.size(),
                        followsNodeLoss));
            }
        }
        checkState(messages.size() == tasksByWorker.size(), "%s lacks a worker of the plan", grant.vector());
        return messages;
    }

    /** Every write passes here, so none can omit the checks of its table. A restore takes the rows as they were stored. */
    private List<RowChecker.Check> bindChecks() {
        PlanNode.TableWrite write = plan.findWrite();
        return write == null
                        || write.storesRowIds()
                        || write.operation() == PlanNode.TableWrite.Operation.DELETE
                        || isStagedForRestore(catalog.getTable(write.table().id()))
                ? List.of()
                : CheckConstraints.compileChecks(write.table(), specification::session);
    }

    private void addExchange(Stage producer) {
        boolean isRoot = producer.consumerStageId() == Stage.COORDINATOR;
        Stage consumer = isRoot ? producer : plan.stages().get(producer.consumerStageId());
        long windowBytes = chooseWindowBytes(producer);
        boolean crossesPhases = consumer.phase() != producer.phase();
        for (StreamGroup group : producer.streamGroups()) {
            var output = new TaskAssignment.Exchange(producer.id(), group.consumers(), windowBytes, crossesPhases);
            for (int worker : group.producers()) {
                TaskStreams streams = getStreams(producer, worker);
                streams.output = output;
                streams.partitioning = group.partitioning();
            }
            if (!isRoot) {
                var input = new TaskAssignment.Exchange(producer.id(), group.producers(), windowBytes, crossesPhases);
                for (int worker : group.consumers()) {
                    getStreams(consumer, worker).addInput(input);
                }
            }
        }
    }

    private static long chooseWindowBytes(Stage producer) {
        int streamCount = 1;
        for (StreamGroup group : producer.streamGroups()) {
            streamCount = Ints.max(streamCount, group.producers().length, group.consumers().length);
        }
        long windowBytes = Math.clamp(TASK_WINDOW_BYTES / streamCount, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        return producer.consumerStageId() == Stage.COORDINATOR ? windowBytes / RESULT_WINDOW_DIVISOR : windowBytes;
    }

    private TaskStreams getStreams(Stage stage, int worker) {
        return streamsByTask.get(stage.id())[Arrays.binarySearch(stage.workers(), worker)];
    }

    private TaskAssignment bindTask(Task task) {
        List<TaskAssignment.ShardScan> scans = new ArrayList<>(task.scans().size());
        for (ScanAssignment scan : task.scans()) {
            if (copy != null) {
                scans.add(copy.bindScan(scan));
                continue;
            }
            Table table = catalog.getTable(scan.tableId());
            List<long[]> writeIds = new ArrayList<>(scan.shards().length);
            for (int shard : scan.shards()) {
                writeIds.add(specification.selectWriteIds(table, shard));
            }
            boolean isCacheable =
                    table.definition().isReplicated() || table.writes().getRowCount() <= MAX_CACHED_TABLE_ROW_COUNT;
            scans.add(new TaskAssignment.ShardScan(
                    scan.scanId(),
                    scan.shards(),
                    writeIds,
                    isCacheable,
                    /* deletingWriteIds= */ null,
                    specification.findHistoryScan(scan.tableId())));
        }
        Stage stage = plan.stages().get(task.stageId());
        TaskStreams streams = getStreams(stage, task.worker());
        return new TaskAssignment(
                stage.id(),
                stage.phase(),
                task.threadCount(),
                task.estimatedCpuNanos(),
                streams.inputs,
                requireNonNull(streams.output),
                requireNonNull(streams.partitioning),
                scans,
                stage.root() instanceof PlanNode.TableWrite write ? listReplicas(write, task.worker()) : Map.of(),
                specification.isCompaction(),
                stage.root() instanceof PlanNode.TableWrite write
                        && isStagedForRestore(catalog.getTable(write.table().id())),
                recording != null && recording.stageId() == stage.id() ? recording.maxTaskBytes() : 0,
                stage.id() == 0 ? externalUnitsByWorker.getOrDefault(task.worker(), List.of()) : List.of());
    }

    /** The owner of a staged table starts with the name of its temporary schema. Any other table belongs to a team. */
    private static boolean isStagedForRestore(Table table) {
        String schema = table.definition().name().schema();
        return schema.startsWith(QualifiedName.TEMPORARY_SCHEMA)
                && table.attributes().owner().startsWith(schema);
    }

    /**
     * Returns the live replicas of each shard of {@code writer}. It includes those that are not in sync, so that they
     * do not fall further behind while they are repaired.
     */
    private Map<Integer, TaskAssignment.Replicas> listReplicas(PlanNode.TableWrite write, int writer) {
        Table table = catalog.getTable(write.table().id());
        boolean readsTable = write.readsTable();
        List<ShardPlacement> shards = catalog.getPlacement(table);
        return Maps.toMap(
                Ints.asList(requireNonNull(plan.writtenShardsByWorker().get(writer))),
                shard -> new TaskAssignment.Replicas(
                        shards.get(shard).assignments().stream()
                                .mapToInt(Assignment::workerIndex)
                                .filter(index -> catalog.getWorker(index).isAlive())
                                .toArray(),
                        DurabilityRule.findRequiredWorkers(catalog, table, shard),
                        copy != null && copy.pass().isDeletion()
                                ? table.writes().getWriteIds(shard)
                                : null,
                        degradedWorkers,
                        readsTable ? table.writes().getWriteIds(shard) : new long[0]));
    }

    private Map<Integer, NodeAddress> collectPeerAddresses(
            List<TaskAssignment> tasks, IntFunction<NodeAddress> workers, IntPredicate isRelayed) {
        List<int[]> peerGroups = new ArrayList<>();
        for (TaskAssignment task : tasks) {
            for (TaskAssignment.Exchange exchange : Iterables.concat(task.inputs(), List.of(task.output()))) {
                if (!isRelayed.test(exchange.exchangeId())) {
                    peerGroups.add(exchange.peerIndexes());
                }
            }
            task.replicasByShard().values().forEach(replicas -> peerGroups.add(replicas.workers()));
        }
        Map<Integer, NodeAddress> addresses = new HashMap<>();
        for (int[] peerIndexes : peerGroups) {
            for (int peerIndex : peerIndexes) {
                if (peerIndex != StreamId.COORDINATOR) {
                    addresses.computeIfAbsent(peerIndex, workers::apply);
                }
            }
        }
        return addresses;
    }
}
