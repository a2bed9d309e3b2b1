package gangway.benchmark.monthend;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** Makes a trace repeat its statements, as the viewers of a team's dashboards do. */
public final class DashboardTrace {
    private DashboardTrace() {}

    /**
     * Replaces each query, with the probability {@code repeatShare}, by an earlier one of its team and width class. The first of those
     * are the most popular.
     */
    public static List<TraceQuery> addRepeats(List<TraceQuery> trace, double repeatShare, long seed) {
        Random random = new Random(seed);
        ListMultimap<List<Object>, TraceQuery> originalsByGroup = ArrayListMultimap.create();
        List<TraceQuery> queries = new ArrayList<>(trace);
        queries.sort(Comparator.comparingInt(TraceQuery::startMillis));
        queries.replaceAll(query -> {
            List<TraceQuery> originals = originalsByGroup.get(List.of(query.team(), query.widthClass()));
            if (originals.isEmpty() || random.nextDouble() >= repeatShare) {
                originals.add(query);
                return query;
            }
            return originals
                    .get(random.nextInt(1 + random.nextInt(originals.size())))
                    .withSender(query.client(), query.team(), query.startMillis());
        });
        queries.sort(Comparator.comparingInt(TraceQuery::client));
        return queries;
    }

    /** Returns the share of the queries whose team sends the same text earlier. */
    public static double computeRepeatShare(List<TraceQuery> trace) {
        long distinctCount = trace.stream()
                .map(query -> List.of(query.team(), query.sql()))
                .distinct()
                .count();
        return 1 - (double) distinctCount / trace.size();
    }
}
