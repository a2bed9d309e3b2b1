package gangway.engine.key;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.Buffers;
import gangway.columnar.ExactDivisor;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives truncated timestamps dense codes, by dividing them by the greatest unit that all of the first batch are multiples of.
 * The division is a multiplication by the modular inverse, which is a bijection, so other values still get their own codes.
 */
final class TimestampKeyEncoder implements KeyEncoder {
    private static final ImmutableList<ExactDivisor> UNITS = ImmutableList.of(
            ExactDivisor.of(TimeUnit.DAYS.toMicros(1)),
            ExactDivisor.of(TimeUnit.HOURS.toMicros(1)),
            ExactDivisor.of(1));

    private @Nullable ExactDivisor unit;
    private long[] codes = {};

    @Override
    public LongVector encodeValues(Vector values, int rowCount) {
        LongVector timestamps = (LongVector) values;
        if (unit == null) {
            unit = Iterables.find(
                    UNITS,
                    candidate -> IntStream.range(0, rowCount)
                            .allMatch(row ->
                                    timestamps.isNull(row) || timestamps.values()[row] % candidate.value() == 0));
        }
        codes = Buffers.ensureCapacity(codes, rowCount);
        unit.divideValues(timestamps.values(), rowCount, codes);
        return new LongVector(codes, values.nulls());
    }

    @Override
    public Vector decodeValues(LongVector encoded, int rowCount) {
        requireNonNull(unit).restoreValues(encoded.values(), rowCount);
        return encoded;
    }

    @Override
    public KeyEncoder createReadOnlyView() {
        TimestampKeyEncoder view = new TimestampKeyEncoder();
        view.unit = unit;
        return view;
    }
}
