package gangway.benchmark.monthend;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Draws the values of rows and the literals of queries. Bounds are inclusive. */
final class RandomValues {
    private final SplittableRandom random;

    RandomValues(long seed) {
        random = new SplittableRandom(seed);
    }

    long drawInteger(long minimum, long maximum) {
        return random.nextLong(minimum, maximum + 1);
    }

    /** Returns a value from 1 to {@code maximum} with a probability close to proportional to its inverse. */
    long drawZipf(long maximum) {
        return Math.min(maximum, (long) StrictMath.pow((double) maximum + 1, random.nextDouble()));
    }

    String drawValue(Category category) {
        return category.getValues().get(random.nextInt(category.getValues().size()));
    }

    /** Returns a right-skewed amount from 1.00 to {@code maximum} + 1. */
    BigDecimal drawAmount(int maximum) {
        return BigDecimal.valueOf(100 + drawInteger(0, maximum) * drawInteger(1, 100), 2);
    }

    boolean drawBoolean(int truePercent) {
        return random.nextInt(100) < truePercent;
    }

    @Nullable
    Object drawNullable(Object value, int nullPercent) {
        return drawBoolean(nullPercent) ? null : value;
    }
}
