package gangway.expression.text;

import static gangway.expression.value.DateTimes.MICROS_PER_DAY;
import static gangway.expression.value.DateTimes.MICROS_PER_HOUR;
import static gangway.expression.value.DateTimes.MICROS_PER_MINUTE;
import static gangway.expression.value.DateTimes.MICROS_PER_SECOND;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.Checkpoints;
import gangway.expression.SessionValues;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Texts;
import gangway.expression.value.TimeZones;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the date and time spellings that PostgreSQL accepts. */
final class DateTimeParser {
    private static final int MAX_LENGTH = 256;
    private static final int ABSENT = -1;
    private static final Pattern INFINITY = Pattern.compile("(?i)\\s*+(?<sign>[+-]?)infinity\\s*");
    private static final Pattern TOKEN =
            Pattern.compile("""
            (?x) [\\s,]*+ (?:
              t? (?<hour>\\d{1,2}) : (?<minute>\\d{1,2}) (?: : (?<second>\\d{1,2} (?:\\.\\d*)?) )? (?![\\d.])
            | (?<date> (?:\\d+|MONTH) (?<separator>[-/.]) (?:\\d+|MONTH) \\k<separator> (?:\\d+|MONTH) | \\d{4} [-.] \\d{3} (?!\\d) )
            | t? (?<number>\\d{1,9}) (?<fraction>\\.\\d+)? (?!\\d)
            | (?<sign>[+-]) \\s* (?<offsetHour>\\d{1,2}?) (?: :? (?<offsetMinute>\\d\\d) (?: : (?<offsetSecond>\\d\\d) )? )? (?!\\d)
            | (?<word> [a-z]+ / [a-z0-9_/+-]+ | (?:utc|gmt) [+-] [\\d:]+ | [+-]?[a-z]+ ) \\.?
            )""".replace("MONTH", "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"));

    private final String text;
    private final TypeKind kind;
    private final SessionValues session;
    /** The numeric date fields in input order. Their meaning depends on their lengths and on {@link #namedMonth}. */
    private final List<String> dateFields = new ArrayList<>();

    private int namedMonth = ABSENT;
    private @Nullable Long namedDate;
    private long timeMicros = ABSENT;
    private @Nullable String meridiem;
    private boolean isBeforeChrist;
    private @Nullable ZoneId zone;

    private DateTimeParser(String text, TypeKind kind, SessionValues session) {
        this.text = text;
        this.kind = kind;
        this.session = session;
    }

    static long parseText(String text, TypeKind kind, SessionValues session) {
        Matcher infinity = INFINITY.matcher(Checkpoints.wrapText(text));
        if (DateTimes.hasInfinity(kind) && infinity.matches()) {
            return infinity.group("sign").equals("-") ? DateTimes.NEGATIVE_INFINITY : DateTimes.INFINITY;
        }
        DateTimeParser parser = new DateTimeParser(text, kind, session);
        parser.readTokens();
        return parser.buildValue();
    }

    private void readTokens() {
        String input = Texts.normalizeInput(text);
        requireSyntax(input.length() <= MAX_LENGTH);
        Matcher token = TOKEN.matcher(input);
        for (int position = 0; position < input.length(); position = token.end()) {
            requireSyntax(token.region(position, input.length()).lookingAt());
            if (token.group("hour") != null) {
                setTime(
                        token.group("hour"),
                        token.group("minute"),
                        Objects.requireNonNullElse(token.group("second"), "0"));
            } else if (token.group("date") != null) {
                readDate(token.group("date"));
            } else if (token.group("number") != null) {
                readNumber(token.group("number"), Objects.requireNonNullElse(token.group("fraction"), ""));
            } else if (token.group("sign") != null) {
                readOffset(token);
            } else {
                readWord(token.group("word"));
            }
        }
    }

    private void readDate(String date) {
        requireSyntax(dateFields.isEmpty());
        for (String field : Splitter.on(CharMatcher.anyOf("-/.")).split(date)) {
            if (Character.isDigit(field.charAt(0))) {
                requireRange(field.length() <= 9);
                dateFields.add(field);
            } else {
                readWord(field);
            }
        }
    }

    private void readNumber(String digits, String fraction) {
        int length = digits.length();
        if (kind == TypeKind.TIME || namedDate != null || dateFields.size() == (namedMonth == ABSENT ? 3 : 2)) {
            requireSyntax(length == 6 || (length == 4 && fraction.isEmpty()));
            setTime(digits.substring(0, 2), digits.substring(2, 4), "0" + digits.substring(4) + fraction);
            return;
        }
        requireSyntax(fraction.isEmpty());
        if (length >= 6 && dateFields.isEmpty() && namedMonth == ABSENT) {
            String year = digits.substring(0, length - 4);
            dateFields.add(length == 6 ? Integer.toString(parseYear(year)) : year);
            dateFields.add(digits.substring(length - 4, length - 2));
            dateFields.add(digits.substring(length - 2));
        } else {
            dateFields.add(digits);
        }
    }

    private void readOffset(Matcher token) {
        int hours = Integer.parseInt(token.group("offsetHour"));
        int minutes = Integer.parseInt(Objects.requireNonNullElse(token.group("offsetMinute"), "0"));
        int seconds = Integer.parseInt(Objects.requireNonNullElse(token.group("offsetSecond"), "0"));
        if (hours > 15 || minutes > 59 || seconds > 59) {
            throw new SqlException(
                    SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                    "time zone displacement out of range: \"%s\"".formatted(text));
        }
        int sign = token.group("sign").equals("-") ? -1 : 1;
        setZone(ZoneOffset.ofTotalSeconds(sign * (hours * 3600 + minutes * 60 + seconds)));
    }

    private void readWord(String word) {
        switch (word) {
            case "am", "pm" -> {
                requireSyntax(meridiem == null);
                meridiem = word;
            }
            case "bc" -> isBeforeChrist = true;
            case "ad", "at", "on", "tues", "weds", "thur", "thurs" -> {}
            case "epoch" -> setInstant(0, ZoneOffset.UTC);
            case "now" -> setInstant(session.transactionTimeMicros(), getSessionZone());
            case "yesterday" -> setRelativeDate(-1);
            case "today" -> setRelativeDate(0);
            case "tomorrow" -> setRelativeDate(1);
            case "allballs" -> setTime("0", "0", "0");
            default -> readName(word);
        }
    }

    private void readName(String word) {
        int monthIndex = findName(DateTimes.MONTH_NAMES, word.equals("sept") ? "sep" : word);
        if (monthIndex != ABSENT) {
            requireSyntax(namedMonth == ABSENT);
            namedMonth = monthIndex + 1;
        } else if (findName(DateTimes.DAY_NAMES, word) == ABSENT) {
            setZone(
                    word.contains("/")
                            ? TimeZones.parseZone(word, session.timeZone())
                            : TimeZones.findZone(word, session.timeZone()).orElseThrow(this::createSyntaxError));
        }
    }

    private static int findName(List<String> names, String word) {
        return Iterables.indexOf(
                names, name -> Ascii.equalsIgnoreCase(word, word.length() == 3 ? name.substring(0, 3) : name));
    }

    private void setTime(String hour, String minute, String second) {
        requireSyntax(timeMicros == ABSENT);
        long secondMicros = (long) Math.rint(Double.parseDouble(second) * 1e6);
        timeMicros =
                Integer.parseInt(hour) * MICROS_PER_HOUR + Integer.parseInt(minute) * MICROS_PER_MINUTE + secondMicros;
        requireRange(
                Integer.parseInt(minute) < 60 && secondMicros < 61 * MICROS_PER_SECOND && timeMicros <= MICROS_PER_DAY);
    }

    private void setZone(ZoneId newZone) {
        requireSyntax(zone == null);
        zone = newZone;
    }

    private void setInstant(long utcTimestamp, ZoneId localZone) {
        requireSyntax(namedDate == null && timeMicros == ABSENT);
        long local = TimeZones.convertToLocal(utcTimestamp, localZone);
        namedDate = DateTimes.getDate(local);
        timeMicros = DateTimes.getTimeOfDay(local);
        setZone(ZoneOffset.ofTotalSeconds(TimeZones.getOffsetSeconds(utcTimestamp, localZone)));
    }

    private void setRelativeDate(int dayOffset) {
        requireSyntax(namedDate == null);
        namedDate = DateTimes.getDate(TimeZones.convertToLocal(session.transactionTimeMicros(), getSessionZone()))
                + dayOffset;
    }

    private long buildValue() {
        long time = Math.max(timeMicros, 0);
        if (meridiem != null) {
            requireRange(time < 13 * MICROS_PER_HOUR);
            time = time % (12 * MICROS_PER_HOUR) + (meridiem.equals("pm") ? 12 * MICROS_PER_HOUR : 0);
        }
        requireSyntax(kind != TypeKind.TIME || timeMicros != ABSENT);
        long date = kind == TypeKind.TIME && dateFields.isEmpty() ? 0 : buildDate();
        return switch (kind) {
            case TIME -> time;
            case DATE -> DateTimes.checkDate(date);
            case TIMESTAMP -> DateTimes.createTimestamp(date, time);
            default ->
                TimeZones.convertToUtc(DateTimes.createTimestamp(date, time), zone == null ? getSessionZone() : zone);
        };
    }

    private long buildDate() {
        if (namedDate != null) {
            requireSyntax(dateFields.isEmpty() && namedMonth == ABSENT);
            return namedDate;
        }
        requireSyntax(dateFields.size() >= 2);
        boolean isYearFirst = dateFields.getFirst().length() > 2;
        boolean hasDayOfYear =
                namedMonth == ABSENT && isYearFirst && dateFields.get(1).length() == 3;
        requireSyntax(dateFields.size() == (namedMonth != ABSENT || hasDayOfYear ? 2 : 3));
        int year = parseYear(isYearFirst ? dateFields.removeFirst() : dateFields.removeLast());
        if (!isYearFirst && session.textStyle().isDayFirst()) {
            Collections.reverse(dateFields);
        }
        int day = Integer.parseInt(dateFields.getLast());
        if (hasDayOfYear) {
            requireSyntax(day >= 1 && day <= 366);
            return DateTimes.createDate(year, 1, 1) + day - 1;
        }
        int month = namedMonth == ABSENT ? Integer.parseInt(dateFields.getFirst()) : namedMonth;
        requireRange(DateTimes.isValidDate(year, month, day));
        return DateTimes.createDate(year, month, day);
    }

    private int parseYear(String digits) {
        int year = Integer.parseInt(digits);
        if (digits.length() <= 2 && !isBeforeChrist) {
            return DateTimes.completeTwoDigitYear(year);
        }
        requireRange(year > 0);
        return isBeforeChrist ? 1 - year : year;
    }

    private ZoneId getSessionZone() {
        return TimeZones.parseSetting(session.timeZone());
    }

    private void requireSyntax(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
    }

    private SqlException createSyntaxError() {
        String typeName = kind == TypeKind.TIMESTAMPTZ ? kind.getSqlName() : kind.getCatalogName();
        return new SqlException(
                SqlState.INVALID_DATETIME_FORMAT, "invalid input syntax for type %s: \"%s\"".formatted(typeName, text));
    }

    private void requireRange(boolean isValid) {
        if (!isValid) {
            throw new SqlException(
                    SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"%s\"".formatted(text));
        }
    }
}
