package gangway.tests.sql;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded random decisions. */
final class RandomChoices {
    private final SplittableRandom random;

    RandomChoices(long seed) {
        random = new SplittableRandom(seed);
    }

    int drawInteger(int minimum, int maximum) {
        return random.nextInt(minimum, maximum + 1);
    }

    boolean drawBoolean(int truePercent) {
        return random.nextInt(100) < truePercent;
    }

    <T> T pickOne(List<T> alternatives) {
        return alternatives.get(random.nextInt(alternatives.size()));
    }

    String pickOne(String... alternatives) {
        return pickOne(List.of(alternatives));
    }

    /** Favors integers, which match each other most often. */
    ValueType pickType() {
        return drawBoolean(40) ? ValueType.INTEGER : pickOne(List.of(ValueType.values()));
    }

    <T> List<T> drawList(int minimumSize, int maximumSize, Supplier<T> generator) {
        return Stream.generate(generator)
                .limit(drawInteger(minimumSize, maximumSize))
                .toList();
    }
}
