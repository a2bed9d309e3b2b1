package gangway.coordinator.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.HistoryPlan;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.Segment;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.Table;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.WriteValidator;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.execution.Authorization;
import gangway.coordinator.execution.CompactionJob;
import gangway.coordinator.execution.CompactionPlanner;
import gangway.coordinator.execution.QueryHandle;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.execution.TransactionView;
import gangway.coordinator.execution.WriteResult;
import gangway.rpc.query.HistoryScan;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Writes and commits one {@link CompactionJob}. If it removes deleted rows that the table's history needs, a second ticket writes those
 * as history segments, and both writes commit together.
 */
final class JobRunner {
    private static final TeamOptions TEAM_OPTIONS = new TeamOptions(1, null, null, null, null, null);

    private final ControlPlane controlPlane;
    private final Function<QuerySpecification, QueryHandle> submitQuery;
    private final CompactionJob job;
    private final Table table;
    private final HistoryPlan history;

    /** {@code catalog} is the version in which {@code job} was selected. */
    JobRunner(
            ControlPlane controlPlane,
            Function<QuerySpecification, QueryHandle> submitQuery,
            Catalog catalog,
            CompactionJob job) {
        this.controlPlane = controlPlane;
        this.submitQuery = submitQuery;
        this.job = job;
        table = catalog.getTable(job.tableId());
        Set<Long> inputIds = job.inputsByShard().values().stream()
                .flatMap(List::stream)
                .map(Segment::writeId)
                .collect(Collectors.toSet());
        history = HistoryPlan.create(catalog, table, inputIds, job.mergesHistory());
    }

    /** Returns whether the job has replaced segments. */
    boolean writeAndCommit() {
        try (QueryHandle handle = submitWrite(
                job, job.mergesHistory() ? HistoryScan.Output.MERGED_HISTORY : HistoryScan.Output.LIVE_ROWS)) {
            CatalogChange.AppendWrite write = awaitDurableWrite(handle);
            if (job.mergesHistory()) {
                return commitChanges(List.of(history.createChange(0, write)), List.of(write.writeId()));
            }
            Set<Integer> shards = history.needsDeletedRows() ? findShardsWithRemovedRows(write) : Set.of();
            if (shards.isEmpty()) {
                return commitChanges(
                        List.of(write, history.createChange(write.writeId(), null)), List.of(write.writeId()));
            }
            return commitWithDeletedRows(write, shards);
        }
    }

    private boolean commitWithDeletedRows(CatalogChange.AppendWrite write, Set<Integer> shards) {
        boolean ownsWrite = true;
        try (QueryHandle handle = submitWrite(job.limitToShards(shards), HistoryScan.Output.DELETED_ROWS)) {
            CatalogChange.AppendWrite deleted = awaitDurableWrite(handle);
            Set<Integer> lostShards =
                    Sets.difference(shards, Set.copyOf(Lists.transform(deleted.shards(), ShardWrite::shard)));
            ownsWrite = false;
            return commitChanges(
                    List.of(
                            retainFiles(write, file -> !lostShards.contains(file.shard())),
                            history.createChange(write.writeId(), deleted)),
                    List.of(write.writeId(), deleted.writeId()));
        } catch (RuntimeException | Error exception) {
            if (ownsWrite) {
                controlPlane.abortWrites(List.of(write.writeId()), SqlError.fromThrowable(exception));
            }
            throw exception;
        }
    }

    /** The output of the other shards has all deletions of its inputs. */
    private Set<Integer> findShardsWithRemovedRows(CatalogChange.AppendWrite write) {
        return write.shards().stream()
                .filter(file -> file.deletedRowCount()
                        < requireNonNull(job.inputsByShard().get(file.shard())).stream()
                                .mapToLong(Segment::deletedRowCount)
                                .sum())
                .map(ShardWrite::shard)
                .collect(Collectors.toSet());
    }

    private boolean commitChanges(List<CatalogChange> changes, List<Long> writeIds) {
        Catalog catalog = Blocking.awaitFuture(controlPlane.commitTransaction(changes, writeIds));
        Table compacted = selectInputs(catalog).tables().get(job.tableId());
        return compacted != null
                && job.inputsByShard().entrySet().stream()
                        .anyMatch(inputs -> !Longs.contains(
                                listWriteIds(compacted, inputs.getKey()),
                                inputs.getValue().getFirst().writeId()));
    }

    private static long[] listWriteIds(Table table, int shard) {
        return shard < table.definition().getShardCount() ? table.writes().getWriteIds(shard) : new long[0];
    }

    private Catalog selectInputs(Catalog catalog) {
        return job.mergesHistory() ? PastTables.substituteDeletedRows(catalog, job.tableId()) : catalog;
    }

    private QueryHandle submitWrite(CompactionJob part, HistoryScan.Output output) {
        String team = Compactor.selectTeam(job);
        if (!controlPlane.getCatalog().teams().containsKey(team)) {
            Blocking.awaitFuture(controlPlane.commitTransaction(
                    List.of(new CatalogChange.CreateTeam(team, TEAM_OPTIONS, true)), List.of()));
        }
        QueryRequest request = QueryRequest.createSessionless(
                        team, team, "", null, Compactor.describeTicket(table), /* isDetached= */ false)
                .withWrite(true);
        CompactionPlanner planner = new CompactionPlanner(
                part, new HistoryScan.Compaction(output, history.commitTimesByWriteId(), history.retainedTimes()));
        return submitQuery.apply(QuerySpecification.createInternal(
                request,
                new TransactionView(List.of(), null, () -> true, (catalog, _) -> selectInputs(catalog)),
                new QuerySpecification.DistributedWork(planner, 1, null),
                Authorization.INTERNAL));
    }

    /** Returns the write with only its durable files. If it has none, this fails its ticket, whose error {@link RewriteWait} reads. */
    private CatalogChange.AppendWrite awaitDurableWrite(QueryHandle handle) {
        WriteResult result = handle.awaitWrite(_ -> {});
        CatalogChange.AppendWrite write =
                (CatalogChange.AppendWrite) result.changes().getFirst();
        Catalog catalog = controlPlane.getCatalog();
        SqlException violation = WriteValidator.findDurabilityViolation(catalog, write);
        if (violation != null) {
            controlPlane.abortWrites(result.writeIds(), violation.getError());
            throw violation;
        }
        return retainFiles(
                write,
                file -> WriteValidator.findDurabilityViolation(catalog, withFiles(write, List.of(file))) == null);
    }

    private static CatalogChange.AppendWrite retainFiles(
            CatalogChange.AppendWrite write, Predicate<ShardWrite> filter) {
        return withFiles(write, write.shards().stream().filter(filter).toList());
    }

    private static CatalogChange.AppendWrite withFiles(CatalogChange.AppendWrite write, List<ShardWrite> files) {
        return new CatalogChange.AppendWrite(
                write.tableId(),
                write.schemaVersion(),
                write.writeId(),
                write.isCompaction(),
                files,
                write.statistics(),
                write.footprint());
    }
}
