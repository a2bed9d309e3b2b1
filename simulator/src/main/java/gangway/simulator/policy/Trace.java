package gangway.simulator.policy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster and its clients. Each client submits its next query when its previous one ends. */
public record Trace(
        String name, int workerCount, int threadCapacity, int teamCount, int threadLimit, List<Client> clients) {
    private static final int WORKER_COUNT = 400;
    private static final int THREAD_CAPACITY = 256;
    private static final int TEAM_COUNT = 60;
    private static final int THREAD_LIMIT = 48;
    private static final int CLIENT_COUNT = 3_000;
    private static final Client FULL_WIDTH_CLIENT = new Client(0, WORKER_COUNT, THREAD_LIMIT, 2_000, 10_000);

    /** A client whose queries need {@code threadCount} threads on each of {@code width} random workers. */
    public record Client(
            int team,
            int width,
            int threadCount,
            long maxDurationMillis,
            long startMillis,
            boolean allowsMinimalVector) {
        public Client(int team, int width, int threadCount, long maxDurationMillis, long startMillis) {
            this(team, width, threadCount, maxDurationMillis, startMillis, /* allowsMinimalVector= */ false);
        }
    }

    /** Two queries that each need their team's whole limit on every worker arrive together. */
    public static Trace createTwoFullWidth() {
        return createTrace("two full-width", Stream.of(FULL_WIDTH_CLIENT, FULL_WIDTH_CLIENT));
    }

    /** Narrow queries keep one team at its limit, and a full-width query of that team arrives. */
    public static Trace createOwnTeamFlood() {
        return createTrace(
                "own team's flood",
                IntStream.range(0, CLIENT_COUNT)
                        .mapToObj(index -> index == 0 ? FULL_WIDTH_CLIENT : new Client(0, 4, 4, 2_000, 0)));
    }

    /** Narrow queries of 59 teams keep the workers at capacity, and a full-width query of another team arrives. */
    public static Trace createOtherTeamsFlood() {
        return createTrace(
                "other teams' flood",
                IntStream.range(0, CLIENT_COUNT)
                        .mapToObj(index -> index == 0
                                ? FULL_WIDTH_CLIENT
                                : new Client(1 + index % (TEAM_COUNT - 1), 4, 16, 2_000, 0)));
    }

    /** Teams of uneven size send queries that are 4, 40 and 400 workers wide, and a few that need the whole limit. */
    public static Trace createMixed() {
        SplittableRandom random = new SplittableRandom(0);
        return createTrace("mixed widths", IntStream.range(0, CLIENT_COUNT).mapToObj(index -> {
            int team = (int) (TEAM_COUNT * Math.pow(random.nextDouble(), 2));
            long startMillis = random.nextLong(2_000);
            return index % 100 == 0
                    ? new Client(team, WORKER_COUNT, THREAD_LIMIT, 2_000, startMillis)
                    : new Client(team, index % 10 == 0 ? WORKER_COUNT : index % 10 < 3 ? 40 : 4, 4, 500, startMillis);
        }));
    }

    private static Trace createTrace(String name, Stream<Client> clients) {
        return new Trace(name, WORKER_COUNT, THREAD_CAPACITY, TEAM_COUNT, THREAD_LIMIT, clients.toList());
    }
}
