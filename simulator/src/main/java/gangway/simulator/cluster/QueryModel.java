package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Replica;
import gangway.control.catalog.Segment;
import gangway.control.catalog.Shard;
import gangway.control.layout.CopyPass;
import gangway.control.query.PlanConstraints;
import gangway.control.ticket.Demand;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The model of a statement and of its planner. The statement's text encodes the model, so that an adopting coordinator
 * gets it from the ticket.
 *
 * @param targetMask one bit for each shard that the statement touches or, without storage, for each worker
 */
record QueryModel(Kind kind, int targetMask, int threadCount, int durationMillis) {
    static final long TABLE_ID = 1;

    /** What a statement does. An insert adds one row to each of its shards. */
    enum Kind {
        COMPUTE,
        SCAN,
        INSERT,
        /** Replaces a row in each of its shards. */
        UPDATE,
        COMPACT,
        /** A pass of a layout change. */
        COPY
    }

    /** The workers that read and write one shard in an attempt. */
    record ShardAccess(int shard, List<Long> readWriteIds, List<Integer> readers, List<Integer> writers) {}

    record Plan(ResourceVector vector, List<ShardAccess> accesses) {
        /** A model plan cannot be resized, so only a vector that is already minimal may come from the floor. */
        Demand toDemand(PlanConstraints constraints) {
            return new Demand(
                    vector,
                    vector.getMaxThreads(),
                    constraints.allowsMinimalVector() && vector.getMaxThreads() == 1,
                    estimateCpuNanos(vector));
        }
    }

    static long estimateCpuNanos(ResourceVector vector) {
        return vector.getTotalThreads() * 3_000_000L;
    }

    static QueryModel parseSql(String sql) {
        String[] words = sql.split(" ", -1);
        return new QueryModel(
                Kind.valueOf(words[0]),
                Integer.parseInt(words[1]),
                Integer.parseInt(words[2]),
                Integer.parseInt(words[3]));
    }

    String formatSql() {
        return kind + " " + targetMask + " " + threadCount + " " + durationMillis;
    }

    boolean isWrite() {
        return kind != Kind.COMPUTE && kind != Kind.SCAN;
    }

    /** Returns a plan within the team's limit, or null if no worker can serve a part of the statement. */
    @Nullable
    Plan createPlan(Catalog catalog, String team, boolean changesLayout) {
        int[] threadsByWorker = new int[catalog.workers().size()];
        int loweredCount = Math.min(threadCount, catalog.getMaxVectorThreads(team));
        List<ShardAccess> accesses = new ArrayList<>();
        if (kind == Kind.COMPUTE) {
            for (int workerIndex : catalog.getLiveWorkers()) {
                threadsByWorker[workerIndex] = isTarget(workerIndex) ? loweredCount : 0;
            }
            return new Plan(ResourceVector.of(threadsByWorker), accesses);
        }
        List<Shard> shards = catalog.listShards(TABLE_ID);
        for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
            if (!isTarget(shardIndex)) {
                continue;
            }
            int[] readable = catalog.getReadableReplicas(TABLE_ID, shardIndex);
            if (readable.length == 0) {
                return null;
            }
            Shard shard = shards.get(shardIndex);
            // Compactions of only the latest files can commit during a layout change.
            List<Segment> inputs = changesLayout && kind == Kind.COMPACT
                    ? shard.segments()
                            .subList(
                                    Math.max(0, shard.segments().size() - threadCount),
                                    shard.segments().size())
                    : shard.segments();
            ShardAccess access = new ShardAccess(
                    shardIndex,
                    kind == Kind.INSERT ? List.of() : Lists.transform(inputs, Segment::writeId),
                    kind == Kind.INSERT ? List.of() : List.of(readable[durationMillis % readable.length]),
                    shard.replicas().stream()
                            .map(Replica::workerIndex)
                            .filter(index ->
                                    isWrite() && catalog.getWorker(index).isAlive())
                            .toList());
            Iterables.concat(access.readers(), access.writers())
                    .forEach(workerIndex -> threadsByWorker[workerIndex] = loweredCount);
            accesses.add(access);
        }
        return new Plan(ResourceVector.of(threadsByWorker), accesses);
    }

    /** Like {@link #createPlan}, for a pass that writes {@code targetShards}. */
    @Nullable
    Plan createCopyPlan(Catalog catalog, CopyPass pass, Set<Integer> targetShards) {
        pass.checkFiles(catalog);
        List<ShardAccess> accesses = new ArrayList<>();
        for (int shard : pass.newWriteIdsByShard().keySet()) {
            int[] readable = catalog.getReadableReplicas(TABLE_ID, shard);
            if (readable.length == 0) {
                return null;
            }
            accesses.add(new ShardAccess(
                    shard,
                    Longs.asList(Longs.concat(
                            pass.getScannedWriteIds(shard),
                            requireNonNull(pass.newWriteIdsByShard().get(shard)))),
                    List.of(readable[durationMillis % readable.length]),
                    List.of()));
        }
        Catalog staged = catalog.applyChanges(pass.listStagingChanges());
        for (int shard : targetShards) {
            List<Integer> writers = staged.getShard(pass.staging().definition().id(), shard).replicas().stream()
                    .map(Replica::workerIndex)
                    .filter(index -> catalog.getWorker(index).isAlive())
                    .toList();

            long stagingId = pass.staging().definition().id();
            int[] readable = staged.getReadableReplicas(stagingId, shard);
            if (readable.length == 0) {
                return null;
            }
            accesses.add(new ShardAccess(
                    shard,
                    Longs.asList(staged.getTable(stagingId).writes().getWriteIds(shard)),
                    List.of(readable[durationMillis % readable.length]),
                    writers));
        }
        int[] threadsByWorker = new int[catalog.workers().size()];
        accesses.forEach(access -> Iterables.concat(access.readers(), access.writers())
                .forEach(workerIndex -> threadsByWorker[workerIndex] = 1));
        return new Plan(ResourceVector.of(threadsByWorker), accesses);
    }

    private boolean isTarget(int index) {
        return (targetMask >> index & 1) != 0;
    }
}
