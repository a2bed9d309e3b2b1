package gangway.engine.sort;

import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.columnar.IntervalVector;
import gangway.columnar.Vector;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Maps unboxed numerics and intervals to two words, whose order is that of the values. A NULL has zeros. */
record WideImages(IntToLongFunction upperWord, IntToLongFunction lowerWord) {
    /** Returns the images of the first {@code count} {@code rows} of {@code column}, or null if they have none. */
    static @Nullable WideImages createIfPossible(Vector column, int[] rows, int count) {
        if (column instanceof IntervalVector intervals) {
            return new WideImages(
                    row -> column.isNull(row) ? 0 : intervals.getInterval(row).getNormalizedDays(),
                    row -> column.isNull(row) ? 0 : intervals.getInterval(row).getNormalizedMicros());
        }
        if (!(column instanceof DecimalVector decimals)) {
            return null;
        }
        int scale = Arrays.stream(rows, 0, count)
                .map(row -> decimals.isNull(row) ? 0 : decimals.scales()[row])
                .max()
                .orElse(0);
        Decimal value = new Decimal();
        IntPredicate loader =
                row -> !decimals.isNull(row) && value.loadRow(decimals, row).roundToScale(scale, RoundingMode.DOWN);
        return Arrays.stream(rows, 0, count).allMatch(loader.or(decimals::isNull))
                ? new WideImages(
                        row -> loader.test(row) ? value.getHigh() : 0,
                        row -> loader.test(row) ? value.getLow() ^ Long.MIN_VALUE : 0)
                : null;
    }
}
