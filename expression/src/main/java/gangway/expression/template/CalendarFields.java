package gangway.expression.template;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.DateTimes;
import gangway.expression.value.FieldExtraction;
import gangway.expression.value.TimeZones;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a timestamp or an interval.
 *
 * @param year the astronomical year of a timestamp, or the years of an interval
 * @param timestamp the timestamp itself, or null for an interval
 * @param zone null unless the value has a time zone
 */
public record CalendarFields(
        int year,
        int month,
        int day,
        long timeMicros,
        @Nullable Long timestamp,
        @Nullable ZoneId zone) {
    public static CalendarFields fromTimestamp(long timestamp, @Nullable ZoneId zone) {
        long local = zone == null ? timestamp : TimeZones.convertToLocal(timestamp, zone);
        long date = DateTimes.getDate(local);
        return new CalendarFields(
                DateTimes.getYear(date),
                DateTimes.getMonth(date),
                DateTimes.getDayOfMonth(date),
                DateTimes.getTimeOfDay(local),
                timestamp,
                zone);
    }

    public static CalendarFields fromInterval(Interval interval) {
        return new CalendarFields(
                interval.months() / 12, interval.months() % 12, interval.days(), interval.micros(), null, null);
    }

    /** Returns a field that only a position in the calendar has, and throws 22007 for an interval. */
    int extractField(DateTimeField field) {
        requireTimestamp();
        return (int) FieldExtraction.extractFromDate(field, DateTimes.createDate(year, month, day));
    }

    int getOffsetSeconds() {
        return TimeZones.getOffsetSeconds(requireTimestamp(), zone == null ? ZoneOffset.UTC : zone);
    }

    @CanIgnoreReturnValue
    long requireTimestamp() {
        if (timestamp == null) {
            throw new SqlException(
                    SqlState.INVALID_DATETIME_FORMAT,
                    "invalid format specification for an interval value",
                    "Intervals are not tied to specific calendar dates.");
        }
        return timestamp;
    }
}
