package gangway.benchmark;

import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Draws the values of rows and the literals of queries. Bounds are inclusive. */
public final class RandomValues {
    private final SplittableRandom random;

    public RandomValues(long seed) {
        random = new SplittableRandom(seed);
    }

    public long drawInteger(long minimum, long maximum) {
        return random.nextLong(minimum, maximum + 1);
    }

    /** Returns a value from 1 to {@code maximum} with a probability close to proportional to its inverse. */
    public long drawZipf(long maximum) {
        return Math.min(maximum, (long) StrictMath.pow((double) maximum + 1, random.nextDouble()));
    }

    public String drawValue(List<String> values) {
        return values.get(random.nextInt(values.size()));
    }

    /** Returns a right-skewed amount from 1.00 to {@code maximum} + 1. */
    public BigDecimal drawAmount(int maximum) {
        return BigDecimal.valueOf(100 + drawInteger(0, maximum) * drawInteger(1, 100), 2);
    }

    public boolean drawBoolean(int truePercent) {
        return random.nextInt(100) < truePercent;
    }

    public @Nullable Object drawNullable(Object value, int nullPercent) {
        return drawBoolean(nullPercent) ? null : value;
    }
}
