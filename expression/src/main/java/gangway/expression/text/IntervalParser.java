package gangway.expression.text;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import gangway.columnar.Interval;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.Intervals;
import gangway.expression.value.Texts;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses intervals in PostgreSQL's, the SQL standard's and ISO 8601's syntax. */
final class IntervalParser {
    private static final int MAX_LENGTH = 256;
    private static final String NUMBER = "[+-]?\\s*(?:\\d+\\.?\\d*|\\.\\d+)";
    private static final Pattern TOKEN = Pattern.compile("""
            (?x) [\\s,@]*+ (?:
              (?<sign>[+-]?) \\s* (?: (?<hour>\\d+) : (?<minute>\\d+ (?:\\.\\d*)?) (?: : (?<second>\\d+ (?:\\.\\d*)?) )?
                                    | (?<year>\\d+) - (?<month>\\d++) (?!-) )
            | (?<number>NUMBER) (?: \\s* (?!ago) (?<unit>[a-z]+) )?
            )""".replace("NUMBER", NUMBER));
    private static final Pattern ISO = Pattern.compile(
            "p(?=.)(?:(#)y)?(?:(#)m)?(?:(#)w)?(?:(#)d)?(?:t(?:(#)h)?(?:(#)m)?(?:(#)s)?)?".replace("#", NUMBER));
    private static final ImmutableList<DateTimeField> ISO_UNITS = ImmutableList.of(
            DateTimeField.YEAR,
            DateTimeField.MONTH,
            DateTimeField.WEEK,
            DateTimeField.DAY,
            DateTimeField.HOUR,
            DateTimeField.MINUTE,
            DateTimeField.SECOND);

    private final String text;
    private final Set<DateTimeField> usedUnits = EnumSet.noneOf(DateTimeField.class);
    private int months;
    private int days;
    private long micros;

    private IntervalParser(String text) {
        this.text = text;
    }

    static Interval parseText(String text) {
        try {
            return new IntervalParser(text).readInterval();
        } catch (ArithmeticException exception) {
            throw new SqlException(
                    SqlState.INTERVAL_FIELD_OVERFLOW,
                    "interval field value out of range: \"%s\"".formatted(text),
                    exception);
        }
    }

    private Interval readInterval() {
        String input = Texts.normalizeInput(text);
        requireSyntax(input.length() <= MAX_LENGTH);
        if (input.endsWith("infinity")) {
            throw SqlException.createUnsupported("an infinite interval");
        }
        boolean isNegated = input.endsWith(" ago");
        Matcher iso = ISO.matcher(input);
        if (iso.matches()) {
            for (int index = 0; index < ISO_UNITS.size(); index++) {
                addQuantity(Objects.requireNonNullElse(iso.group(index + 1), "0"), ISO_UNITS.get(index));
            }
        } else {
            readTokens(isNegated ? input.substring(0, input.lastIndexOf(' ')).strip() : input);
        }
        Interval interval = new Interval(months, days, micros);
        return isNegated ? Intervals.negate(interval) : interval;
    }

    private void readTokens(String input) {
        Matcher token = TOKEN.matcher(input);
        // A number without a unit counts days before a time, and seconds at the end.
        String bareNumber = null;
        for (int position = 0; position < input.length(); position = token.end()) {
            requireSyntax(token.region(position, input.length()).lookingAt());
            DateTimeField unit = token.group("unit") == null
                    ? null
                    : DateTimeField.findByName(token.group("unit")).orElseThrow(this::createSyntaxError);
            if (bareNumber != null) {
                requireSyntax(token.group("hour") != null || unit == DateTimeField.HOUR);
                addQuantity(bareNumber, DateTimeField.DAY);
                bareNumber = null;
            }
            if (token.group("hour") != null) {
                readTime(token.group("sign"), token.group("hour"), token.group("minute"), token.group("second"));
            } else if (token.group("year") != null) {
                addQuantity(token.group("sign") + token.group("year"), DateTimeField.YEAR);
                addQuantity(token.group("sign") + requireBelow(token.group("month"), 12), DateTimeField.MONTH);
            } else if (unit != null) {
                addQuantity(token.group("number"), unit);
            } else {
                bareNumber = token.group("number");
            }
        }
        if (bareNumber != null) {
            addQuantity(bareNumber, DateTimeField.SECOND);
        }
        requireSyntax(!usedUnits.isEmpty());
    }

    private void readTime(String sign, String firstField, String secondField, @Nullable String thirdField) {
        if (secondField.contains(".")) { // Minutes and fractional seconds.
            requireSyntax(thirdField == null);
            readTime(sign, "0", firstField, secondField);
            return;
        }
        addQuantity(sign + firstField, DateTimeField.HOUR);
        addQuantity(sign + requireBelow(secondField, 60), DateTimeField.MINUTE);
        addQuantity(sign + (thirdField == null ? "0" : requireBelow(thirdField, 61)), DateTimeField.SECOND);
    }

    private void addQuantity(String number, DateTimeField unit) {
        requireSyntax(usedUnits.add(unit));
        BigDecimal quantity = new BigDecimal(CharMatcher.whitespace().removeFrom(number));
        switch (unit) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> addMicros(quantity, unit.getTimeUnitMicros());
            case DAY -> addDays(quantity, 1);
            case WEEK -> addDays(quantity, 7);
            case MONTH -> {
                months = Math.addExact(months, quantity.toBigInteger().intValueExact());
                addDays(quantity.remainder(BigDecimal.ONE), Interval.DAYS_PER_MONTH);
            }
            case YEAR, DECADE, CENTURY, MILLENNIUM -> {
                BigDecimal monthCount = quantity.multiply(BigDecimal.valueOf(unit.getMonthCount()));
                months = Math.addExact(
                        months, monthCount.setScale(0, RoundingMode.HALF_EVEN).intValueExact());
            }
            default -> throw createSyntaxError();
        }
    }

    private void addDays(BigDecimal quantity, int unitDays) {
        BigDecimal dayCount = quantity.multiply(BigDecimal.valueOf(unitDays));
        days = Math.addExact(days, dayCount.toBigInteger().intValueExact());
        addMicros(dayCount.remainder(BigDecimal.ONE), MICROS_PER_DAY);
    }

    private void addMicros(BigDecimal quantity, long unitMicros) {
        micros = Math.addExact(
                micros,
                quantity.multiply(BigDecimal.valueOf(unitMicros))
                        .setScale(0, RoundingMode.HALF_DOWN)
                        .longValueExact());
    }

    private static String requireBelow(String field, int limit) {
        if (Double.parseDouble(field) >= limit) {
            throw new ArithmeticException("field %s must be below %s".formatted(field, limit));
        }
        return field;
    }

    private void requireSyntax(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
    }

    private SqlException createSyntaxError() {
        return new SqlException(
                SqlState.INVALID_DATETIME_FORMAT, "invalid input syntax for type interval: \"%s\"".formatted(text));
    }
}
