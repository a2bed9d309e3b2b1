package gangway.expression.value;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;

import gangway.columnar.Interval;
import gangway.columnar.TypeKind;
import java.time.ZoneId;

/** The {@code date_trunc} function for each type. */
public final class FieldTruncation {
    private FieldTruncation() {}

    /** Truncates in the local time of {@code zone}. A unit below a day keeps the operand's offset. */
    public static long truncateTimestamp(DateTimeField field, long timestamp, ZoneId zone) {
        long local = TimeZones.convertToLocal(timestamp, zone);
        long unitMicros = field.getTimeUnitMicros();
        if (unitMicros != 0) {
            return timestamp - Math.floorMod(local, unitMicros);
        }
        return TimeZones.convertToUtc(truncateDate(field, DateTimes.getDate(local)) * MICROS_PER_DAY, zone);
    }

    public static Interval truncateInterval(DateTimeField field, Interval interval) {
        if (field.getTimeUnitMicros() != 0) {
            return new Interval(
                    interval.months(),
                    interval.days(),
                    interval.micros() - interval.micros() % field.getTimeUnitMicros());
        }
        if (field.getMonthCount() != 0) {
            return new Interval(interval.months() - interval.months() % field.getMonthCount(), 0, 0);
        }
        if (field == DateTimeField.DAY) {
            return new Interval(interval.months(), interval.days(), 0);
        }
        throw field.createUnsupported(TypeKind.INTERVAL);
    }

    public static long truncateDate(DateTimeField field, long date) {
        int yearCount = field.getMonthCount() / 12;
        return switch (field) {
            case DAY -> date;
            case WEEK -> date - DateTimes.getDayOfWeek(date - 1);
            case MONTH -> date - DateTimes.getDayOfMonth(date) + 1;
            case QUARTER ->
                DateTimes.createDate(DateTimes.getYear(date), (DateTimes.getMonth(date) - 1) / 3 * 3L + 1, 1);
            case YEAR, DECADE ->
                DateTimes.createDate((long) Math.floorDiv(DateTimes.getYear(date), yearCount) * yearCount, 1, 1);
            case CENTURY, MILLENNIUM ->
                DateTimes.createDate(
                        (long) Math.floorDiv(DateTimes.getYear(date) - 1, yearCount) * yearCount + 1, 1, 1);
            default -> throw field.createUnsupported(TypeKind.TIMESTAMP);
        };
    }
}
