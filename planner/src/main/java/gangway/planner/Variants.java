package gangway.planner;

import gangway.expression.EvaluationContext;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The few most recently created values for one cache key, of which each suits different requests. Lookups take no lock,
 * and concurrent misses that one value suits create it once.
 */
final class Variants<T> {
    private static final int MAX_VARIANT_COUNT = 16;

    private final TeamPermits creationLock = new TeamPermits(1, 1);
    private volatile List<T> variants = List.of();

    /**
     * Returns the first result of {@code matcher} that is not null. If there is none, adds the variant that
     * {@code creator} returns, and returns the result of {@code adapter} for it.
     */
    <R> R findOrCreate(
            EvaluationContext context, Function<T, @Nullable R> matcher, Supplier<T> creator, Function<T, R> adapter) {
        R match = findMatch(matcher);
        if (match != null) {
            return match;
        }
        return creationLock.callWithPermit(context, () -> {
            R laterMatch = findMatch(matcher);
            if (laterMatch != null) {
                return laterMatch;
            }
            T created = creator.get();
            variants = Stream.concat(Stream.of(created), variants.stream())
                    .limit(MAX_VARIANT_COUNT)
                    .toList();
            return adapter.apply(created);
        });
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
