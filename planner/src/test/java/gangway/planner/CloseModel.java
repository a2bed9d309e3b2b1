package gangway.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import gangway.control.health.LoadTable;
import gangway.control.health.WorkerHealth;
import gangway.control.protocol.WorkerLoad;
import gangway.control.query.PlanReviewSchedule;
import gangway.plan.DistributedPlan;
import gangway.plan.ResourceVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the full close, without its lookups, on {@link ModelWorker}s. The planner, the coordinators' view of the workers and the
 * schedule of plan reviews are the production code. Admission is FIFO within each team, and the network costs nothing.
 */
final class CloseModel {
    private static final int TEAM_COUNT = 60;
    private static final int CLIENT_COUNT = 900;
    private static final int QUERIES_PER_CLIENT = 2;
    private static final int CAPACITY = 196;
    private static final long START_INTERVAL_MILLIS = 800;
    private static final long STEP_MILLIS = 5;
    private static final long POLL_INTERVAL_MILLIS = 200;

    /** In seconds. */
    record Result(double duration, double p99) {}

    private final class Query {
        final int team;
        final int coordinator;
        final int remainingCount;
        final BoundQuery statement = drawStatement();
        final long submittedAtMillis = nowMillis;
        final PlanReviewSchedule reviews = new PlanReviewSchedule(nowMillis);
        DistributedPlan plan;

        Query(int team, int coordinator, int remainingCount) {
            this.team = team;
            this.coordinator = coordinator;
            this.remainingCount = remainingCount;
            plan = createPlan();
        }

        DistributedPlan createPlan() {
            return statement.planDistributed(new ExecutionTarget(
                    catalog,
                    FakeCatalog.THREAD_LIMIT,
                    Set.of(),
                    worker -> coordinators.get(coordinator).getDelayNanos(worker, nowMillis)));
        }
    }

    private final FakeCatalog catalog;
    private final ListMultimap<String, BoundQuery> statementsByWidth;
    private final List<ModelWorker> workers;
    private final List<WorkerHealth> coordinators;
    private final Random random = new Random(1);
    private final LoadTable leaderLoads = new LoadTable();
    private final List<Deque<Query>> queues =
            Stream.<Deque<Query>>generate(ArrayDeque::new).limit(TEAM_COUNT).toList();
    private final int[][] threadsByTeam;
    private final int[] threadsByWorker;
    private final int[] totalThreadsByTeam = new int[TEAM_COUNT];
    private final List<Double> latencies = new ArrayList<>();
    private long nowMillis;

    CloseModel(
            FakeCatalog catalog,
            ListMultimap<String, BoundQuery> statementsByWidth,
            double[] slowdowns,
            int coordinatorCount) {
        this.catalog = catalog;
        this.statementsByWidth = statementsByWidth;
        workers = Arrays.stream(slowdowns).mapToObj(ModelWorker::new).toList();
        coordinators =
                Stream.generate(WorkerHealth::new).limit(coordinatorCount).toList();
        threadsByTeam = new int[TEAM_COUNT][slowdowns.length];
        threadsByWorker = new int[slowdowns.length];
    }

    Result runClose() {
        int clientCount = 0;
        while (latencies.size() < CLIENT_COUNT * QUERIES_PER_CLIENT) {
            nowMillis += STEP_MILLIS;
            while (clientCount < Math.min(CLIENT_COUNT, CLIENT_COUNT * nowMillis / START_INTERVAL_MILLIS)) {
                // Team k has a weight of about 1 / (k + 1).
                int team = (int) Math.pow(TEAM_COUNT + 1, random.nextDouble()) - 1;
                submitQuery(team, clientCount++ % coordinators.size(), QUERIES_PER_CLIENT - 1);
            }
            for (int index = 0; index < coordinators.size(); index++) {
                if ((nowMillis + STEP_MILLIS * index) % POLL_INTERVAL_MILLIS == 0) {
                    pollLeader(index);
                }
            }
            admitHeads();
            workers.forEach(worker -> worker.advanceTime(STEP_MILLIS));
        }
        return new Result(
                (double) nowMillis / 1000, Quantiles.percentiles().index(99).compute(latencies));
    }

    private BoundQuery drawStatement() {
        int draw = random.nextInt(15);
        List<BoundQuery> statements = statementsByWidth.get(draw == 0 ? "giant" : draw <= 5 ? "wide" : "medium");
        return statements.get(random.nextInt(statements.size()));
    }

    private void submitQuery(int team, int coordinator, int remainingCount) {
        queues.get(team).add(new Query(team, coordinator, remainingCount));
    }

    private void pollLeader(int coordinator) {
        WorkerHealth health = coordinators.get(coordinator);
        health.pollOwnLoads(nowMillis).forEach(load -> leaderLoads.addLoad(load, nowMillis));
        health.addSharedLoads(leaderLoads.listLoads(nowMillis), nowMillis);
        for (Deque<Query> queue : health.hasBusyWorker() ? queues : List.<Deque<Query>>of()) {
            int position = 0;
            for (Query query : queue) {
                if (position > 0
                        && query.coordinator == coordinator
                        && query.reviews.tryStartReview(position, nowMillis)) {
                    query.plan = query.createPlan();
                }
                position++;
            }
        }
    }

    /** The first head that lacks capacity gets an earmark, which the others leave free. */
    private void admitHeads() {
        Queue<Integer> teams = new PriorityQueue<>(Comparator.comparingInt(team -> totalThreadsByTeam[team]));
        IntStream.range(0, TEAM_COUNT).forEach(teams::add);
        @Nullable ResourceVector earmark = null;
        while (!teams.isEmpty()) {
            int team = teams.remove();
            Query head = queues.get(team).peek();
            if (head == null || !fitsLimit(head, threadsByTeam[team], ResourceVector.EMPTY, FakeCatalog.THREAD_LIMIT)) {
                continue;
            }
            if (fitsLimit(head, threadsByWorker, earmark == null ? ResourceVector.EMPTY : earmark, CAPACITY)) {
                startQuery(requireNonNull(queues.get(team).poll()));
                teams.add(team);
            } else if (earmark == null) {
                earmark = head.plan.vector().limitThreads(1);
            }
        }
    }

    /** A busy cluster grants minimal vectors. */
    private static boolean fitsLimit(Query query, int[] threadCounts, ResourceVector earmark, int limit) {
        return Arrays.stream(query.plan.vector().getWorkers())
                .allMatch(worker -> threadCounts[worker] + earmark.getThreads(worker) < limit);
    }

    private void startQuery(Query query) {
        reserveThreads(query, 1);
        int[] pendingCount = {query.plan.vector().getWorkerCount()};
        ModelWorker.startPlan(query.plan, query.team, query.submittedAtMillis, workers, index -> {
            ModelWorker worker = workers.get(index);
            coordinators
                    .get(query.coordinator)
                    .recordReport(
                            new WorkerLoad(index, 0, worker.estimateBacklogNanos(), worker.getSlowdown()),
                            0,
                            nowMillis);
            if (--pendingCount[0] == 0) {
                finishQuery(query);
            }
        });
    }

    private void finishQuery(Query query) {
        reserveThreads(query, -1);
        latencies.add((double) (nowMillis - query.submittedAtMillis) / 1000);
        if (query.remainingCount > 0) {
            submitQuery(query.team, query.coordinator, query.remainingCount - 1);
        }
    }

    private void reserveThreads(Query query, int sign) {
        for (int worker : query.plan.vector().getWorkers()) {
            threadsByTeam[query.team][worker] += sign;
            threadsByWorker[worker] += sign;
            totalThreadsByTeam[query.team] += sign;
        }
    }
}
