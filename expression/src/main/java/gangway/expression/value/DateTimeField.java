package gangway.expression.value;

import static gangway.expression.value.DateTimes.MICROS_PER_HOUR;
import static gangway.expression.value.DateTimes.MICROS_PER_MINUTE;
import static gangway.expression.value.DateTimes.MICROS_PER_SECOND;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A unit of an interval, or a field that {@code extract} and {@code date_trunc} name. */
public enum DateTimeField {
    MICROSECOND("microseconds us usec usecs usecond useconds"),
    MILLISECOND("milliseconds ms msec msecs msecond mseconds"),
    SECOND("seconds s sec secs"),
    MINUTE("minutes m min mins"),
    HOUR("hours h hr hrs"),
    DAY("days d"),
    WEEK("weeks w"),
    MONTH("months mon mons"),
    QUARTER("qtr"),
    YEAR("years y yr yrs"),
    DECADE("decades dec decs"),
    CENTURY("centuries c cent"),
    MILLENNIUM("millennia millenniums mil mils"),
    DOW(""),
    ISODOW(""),
    DOY(""),
    ISOYEAR(""),
    JULIAN("j jd"),
    EPOCH(""),
    TIMEZONE(""),
    TIMEZONE_HOUR(""),
    TIMEZONE_MINUTE("");

    private static final Map<String, DateTimeField> FIELDS_BY_NAME = new HashMap<>();

    static {
        for (DateTimeField field : values()) {
            FIELDS_BY_NAME.put(Ascii.toLowerCase(field.name()), field);
            Splitter.on(' ').omitEmptyStrings().split(field.aliases).forEach(alias -> FIELDS_BY_NAME.put(alias, field));
        }
    }

    private final String aliases;

    DateTimeField(String aliases) {
        this.aliases = aliases;
    }

    public static Optional<DateTimeField> findByName(String name) {
        return Optional.ofNullable(FIELDS_BY_NAME.get(Ascii.toLowerCase(name)));
    }

    /** Returns the field with {@code name}, or throws 22023 that mentions the operand's {@code kind}. */
    public static DateTimeField parseName(String name, TypeKind kind) {
        return findByName(name)
                .orElseThrow(() -> ValueErrors.createInvalidParameter(
                        "unit \"%s\" not recognized for type %s".formatted(name, kind.getSqlName())));
    }

    /** Returns whether the field, and truncation to it, depend only on the date. */
    public boolean isCalendarField() {
        return compareTo(DAY) >= 0 && compareTo(ISOYEAR) <= 0;
    }

    /** Returns the length of a unit up to {@link #HOUR}, and 0 for any other field. */
    public long getTimeUnitMicros() {
        return switch (this) {
            case MICROSECOND -> 1;
            case MILLISECOND -> 1000;
            case SECOND -> MICROS_PER_SECOND;
            case MINUTE -> MICROS_PER_MINUTE;
            case HOUR -> MICROS_PER_HOUR;
            default -> 0;
        };
    }

    /** Returns the length of a unit from {@link #MONTH} to {@link #MILLENNIUM}, and 0 for any other field. */
    public int getMonthCount() {
        return switch (this) {
            case MONTH -> 1;
            case QUARTER -> 3;
            case YEAR -> 12;
            case DECADE -> 120;
            case CENTURY -> 1200;
            case MILLENNIUM -> 12_000;
            default -> 0;
        };
    }

    SqlException createUnsupported(TypeKind kind) {
        return new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "unit \"%s\" not supported for type %s".formatted(Ascii.toLowerCase(name()), kind.getSqlName()));
    }
}
