package gangway.benchmark.monthend;

import gangway.benchmark.RandomValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the trace. Team sizes follow a Zipf distribution, and two teams send most of the giant queries. */
public final class TraceGenerator {
    private static final int TEAM_COUNT = 60;
    private static final Set<String> GIANT_TEAMS = Set.of("team_02", "team_05");
    private static final float GIANT_TEAM_SHARE = 0.85f;
    private static final int START_INTERVAL_MILLIS = 1000;

    private TraceGenerator() {}

    /** Returns the queries ordered by client and start time. Class counts are exact, so the work varies little by seed. */
    public static List<TraceQuery> generateTrace(WorkloadSize size, long seed, int clientCount, int queriesPerClient) {
        Random random = new Random(seed);
        List<String> teams =
                Stream.generate(() -> drawTeam(random)).limit(clientCount).toList();
        WidthClass[] classes = new WidthClass[clientCount * queriesPerClient];
        Arrays.fill(classes, WidthClass.NARROW);
        int giantCount = WidthClass.GIANT.getQueryCount(classes.length);
        IntPredicate isGiantTeam = index -> GIANT_TEAMS.contains(teams.get(index / queriesPerClient));
        giantCount -=
                assignClass(random, classes, WidthClass.GIANT, Math.round(giantCount * GIANT_TEAM_SHARE), isGiantTeam);
        assignClass(random, classes, WidthClass.GIANT, giantCount, _ -> true);
        for (WidthClass widthClass : List.of(WidthClass.WIDE, WidthClass.MEDIUM)) {
            assignClass(random, classes, widthClass, widthClass.getQueryCount(classes.length), _ -> true);
        }

        Literals literals = new Literals(new RandomValues(random.nextLong()), size);
        List<TraceQuery> trace = new ArrayList<>();
        for (int client = 0; client < clientCount; client++) {
            int startMillis = 0;
            for (int count = 0; count < queriesPerClient; count++) {
                startMillis += random.nextInt(START_INTERVAL_MILLIS);
                QueryTemplate template = drawTemplate(random, classes[trace.size()]);
                trace.add(new TraceQuery(
                        client,
                        teams.get(client),
                        startMillis,
                        template.getWidthClass(),
                        template.name(),
                        template.generateSql(literals)));
            }
        }
        return trace;
    }

    /** Changes up to {@code count} random narrow candidates to {@code widthClass}, and returns how many it changed. */
    private static int assignClass(
            Random random, WidthClass[] classes, WidthClass widthClass, int count, IntPredicate isCandidate) {
        List<Integer> candidates = new ArrayList<>();
        IntStream.range(0, classes.length)
                .filter(isCandidate.and(index -> classes[index] == WidthClass.NARROW))
                .forEach(candidates::add);
        Collections.shuffle(candidates, random);
        List<Integer> chosen = candidates.subList(0, Math.min(count, candidates.size()));
        chosen.forEach(index -> classes[index] = widthClass);
        return chosen.size();
    }

    /** Draws team k with a probability proportional to 1 / (k + 1), by rejection. */
    private static String drawTeam(Random random) {
        int index;
        do {
            index = random.nextInt(TEAM_COUNT);
        } while (random.nextInt(index + 1) != 0);
        return "team_%02d".formatted(index);
    }

    private static QueryTemplate drawTemplate(Random random, WidthClass widthClass) {
        List<QueryTemplate> templates = Stream.of(QueryTemplate.values())
                .filter(template -> template.getWidthClass() == widthClass)
                .toList();
        return templates.get(random.nextInt(templates.size()));
    }
}
