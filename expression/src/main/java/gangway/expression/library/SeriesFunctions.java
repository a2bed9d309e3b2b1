package gangway.expression.library;

import com.google.common.collect.AbstractSequentialIterator;
import gangway.columnar.Interval;
import gangway.columnar.TypeKind;
import gangway.columnar.VectorBuilder;
import gangway.expression.kernel.UnboxedSet;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Intervals;
import gangway.expression.value.ValueErrors;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code generate_series}. Rows are produced on demand. */
final class SeriesFunctions {
    private SeriesFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        for (TypeKind kind : List.of(TypeKind.INTEGER, TypeKind.BIGINT)) {
            library.define(
                            ArithmeticFunctions.declareFor(kind, "generate_series(T,T,T?) T"),
                            row -> new IntegerSeries(
                                    row.getLong(0), row.getLong(1), row.getCount() > 2 ? row.getLong(2) : 1))
                    .markSetReturning();
        }
        library.define("generate_series(numeric,numeric,numeric?) numeric", row -> {
                    BigDecimal step = row.getCount() > 2 ? row.getNumeric(2) : BigDecimal.ONE;
                    return generateSeries(row.getNumeric(0), row.getNumeric(1), step.signum(), step::add);
                })
                .markSetReturning();
        for (TypeKind kind : List.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ)) {
            library.define(ArithmeticFunctions.declareFor(kind, "generate_series(T,T,interval) T"), row -> {
                        Interval step = row.getInterval(2);
                        ZoneId zone = DateTimeFieldFunctions.getZone(row, kind);
                        return generateSeries(
                                row.getLong(0),
                                row.getLong(1),
                                Integer.signum(step.compareTo(Intervals.ZERO)),
                                value -> DateTimes.addInterval(value, step, zone));
                    })
                    .markSetReturning()
                    .setCacheableVolatility(DateTimeFieldFunctions.getVolatility(kind));
        }
    }

    private static <T extends Comparable<T>> boolean isBeyond(T value, T bound, int direction) {
        return Integer.signum(value.compareTo(bound)) == direction;
    }

    /** Computes the next value of a series. */
    private interface Successor<T> {
        /** Returns null if the next value exceeds the type's range. */
        @Nullable
        T computeNext(T value);
    }

    private static <T extends Comparable<T>> Iterator<T> generateSeries(
            T start, T stop, int direction, Successor<T> successor) {
        checkDirection(direction);
        return new AbstractSequentialIterator<T>(isBeyond(start, stop, direction) ? null : start) {
            @Override
            protected @Nullable T computeNext(T previous) {
                T next = successor.computeNext(previous);
                return next == null || isBeyond(next, stop, direction) ? null : next;
            }
        };
    }

    private static void checkDirection(int direction) {
        if (direction == 0) {
            throw ValueErrors.createInvalidParameter("step size cannot equal zero");
        }
    }

    private static final class IntegerSeries implements UnboxedSet<Long> {
        private final long stop;
        private final long step;
        private long nextValue;
        private boolean hasOverflowed;

        IntegerSeries(long start, long stop, long step) {
            checkDirection(Long.signum(step));
            this.stop = stop;
            this.step = step;
            nextValue = start;
        }

        @Override
        public boolean hasNext() {
            return !hasOverflowed && (step > 0 ? nextValue <= stop : nextValue >= stop);
        }

        @Override
        public Long next() {
            return takeValue();
        }

        @Override
        public void appendNext(VectorBuilder target) {
            target.appendLong(takeValue());
        }

        private long takeValue() {
            long value = nextValue;
            nextValue += step;
            hasOverflowed = (nextValue < value) != (step < 0);
            return value;
        }
    }
}
