package gangway.planner;

import gangway.expression.EvaluationContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The few most recently created values for one cache key, of which each suits different requests. Lookups take no lock,
 * and concurrent misses that one value suits create it once.
 *
 * <p>A miss waits only for a creation that is running, never for one that is queued behind another team's statements.
 * Each team therefore queues one miss for a planning thread, and the first to get a thread creates the value.
 */
final class Variants<T> {
    private static final int MAX_VARIANT_COUNT = 16;

    /** The next or the running creation. */
    private static final class Creation {
        final CompletableFuture<Boolean> start = new CompletableFuture<>();
        final CompletableFuture<Boolean> end = new CompletableFuture<>();
    }

    private final TeamPermits missPermits = new TeamPermits(1, Integer.MAX_VALUE);
    private volatile Creation creation = new Creation();
    private volatile List<T> variants = List.of();

    /**
     * Returns the first result of {@code matcher} that is not null. If there is none, adds the variant that
     * {@code creator} returns on {@code pool}, and returns the result of {@code adapter} for it.
     */
    <R> R findOrCreate(
            PlanningPool pool,
            EvaluationContext context,
            Function<T, @Nullable R> matcher,
            Supplier<T> creator,
            Function<T, R> adapter) {
        R match = findMatch(matcher);
        if (match != null) {
            return match;
        }
        missPermits.acquirePermit(context);
        try {
            while (true) {
                Creation current = creation;
                match = findMatch(matcher);
                if (match != null) {
                    return match;
                }
                Optional<T> created = pool.runTaskOnce(context, current.start, () -> createVariant(current, creator));
                if (created.isPresent()) {
                    return adapter.apply(created.get());
                }
                TeamPermits.awaitCompletion(current.end, context);
            }
        } finally {
            missPermits.releasePermit(context);
        }
    }

    int sumWeights(ToIntFunction<T> weigher) {
        return variants.stream().mapToInt(weigher).sum();
    }

    private T createVariant(Creation current, Supplier<T> creator) {
        try {
            T created = creator.get();
            variants = Stream.concat(Stream.of(created), variants.stream())
                    .limit(MAX_VARIANT_COUNT)
                    .toList();
            return created;
        } finally {
            creation = new Creation();
            current.end.complete(true);
        }
    }

    private <R> @Nullable R findMatch(Function<T, @Nullable R> matcher) {
        for (T variant : variants) {
            R match = matcher.apply(variant);
            if (match != null) {
                return match;
            }
        }
        return null;
    }
}
