package gangway.expression.template;

import static gangway.expression.value.DateTimes.MICROS_PER_MINUTE;
import static gangway.expression.value.DateTimes.MICROS_PER_SECOND;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Checkpoints;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Texts;
import gangway.expression.value.TimeZones;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code to_date} and {@code to_timestamp}: reads the fields of one text by a template. */
public final class DateTimeReader {
    private static final Pattern OFFSET = Pattern.compile("([+-]?)(\\d{1,2})(?::(\\d\\d))?");
    private static final Pattern LETTERS = Pattern.compile("[A-Za-z]+");

    /** The values that a template can set. Each may be set repeatedly, but only to one value. */
    private enum Slot {
        YEAR,
        MONTH,
        DAY,
        DAY_OF_YEAR,
        WEEK_OF_YEAR,
        WEEK_OF_MONTH,
        ISO_DAY_OF_WEEK,
        JULIAN_DAY,
        IS_BEFORE_CHRIST,
        HOUR,
        IS_AFTERNOON,
        MINUTE,
        SECOND,
        SECOND_OF_DAY,
        MICROSECOND,
        OFFSET_SIGN,
        OFFSET_HOUR,
        OFFSET_MINUTE
    }

    private final String text;
    private final String zoneSetting;
    private @Nullable ZoneId namedZone;
    private final Map<Slot, Long> values = new EnumMap<>(Slot.class);
    private int position;
    private boolean isExact;
    private boolean usesTwelveHours;
    private boolean usesIsoCalendar;
    private boolean usesGregorianCalendar;

    public DateTimeReader(DateTimeTemplate template, String text, String zoneSetting) {
        this.zoneSetting = zoneSetting;
        this.text = text;
        List<DateTimeTemplate.Item> items = template.items;
        // White space that was skipped around a field stands in for the literals that follow it.
        int skippedCount = 0;
        for (int index = 0; index < items.size() && position < text.length(); index++) {
            DateTimeTemplate.Item item = items.get(index);
            isExact |= item.keyword().equals("FX");
            skippedCount += index == 0 ? skipWhitespace() : 0;
            if (!item.keyword().isEmpty()) {
                skipWhitespace();
                readField(item, index + 1 < items.size() && startsWithDigit(items.get(index + 1)));
                position = Math.min(text.length(), position + (item.ordinal() == null ? 0 : 2));
                skippedCount = skipWhitespace();
            } else if (!isExact
                    && item.token().kind() == TemplateToken.Kind.LITERAL
                    && isSeparator(item.token().text().charAt(0))) {
                boolean isPresent = position < text.length() && isSeparator(text.charAt(position));
                position += isPresent ? 1 : 0;
                skippedCount -= isPresent ? 0 : 1;
            } else if (skippedCount > 0) {
                skippedCount--;
            } else {
                position = text.offsetByCodePoints(position, 1);
            }
        }
    }

    public long getDate() {
        getTimeMicros();
        if (usesIsoCalendar && usesGregorianCalendar) {
            throw createFormatError("invalid combination of date conventions");
        }
        if (values.containsKey(Slot.JULIAN_DAY)) {
            return DateTimes.checkDate(getValue(Slot.JULIAN_DAY, 0) + DateTimes.MIN_DATE);
        }
        long signedYear = getValue(Slot.YEAR, 0) * (getValue(Slot.IS_BEFORE_CHRIST, 0) == 1 ? -1 : 1);
        long year = signedYear < 0 ? signedYear + 1 : signedYear;
        long month = getValue(Slot.MONTH, 1);
        long day = getValue(Slot.DAY, getValue(Slot.WEEK_OF_MONTH, 1) * 7 - 6);
        requireRange(DateTimes.isValidDate(year, month, day));
        long weekStart = (getValue(Slot.WEEK_OF_YEAR, 1) - 1) * 7;
        if (usesIsoCalendar) {
            long fourthOfJanuary = DateTimes.createDate(year, 1, 4);
            long firstMonday = fourthOfJanuary - DateTimes.getDayOfWeek(fourthOfJanuary - 1);
            return DateTimes.checkDate(
                    firstMonday + getValue(Slot.DAY_OF_YEAR, weekStart + getValue(Slot.ISO_DAY_OF_WEEK, 1)) - 1);
        }
        long date = DateTimes.createDate(year, month, day)
                + (month == 1 && day == 1 ? getValue(Slot.DAY_OF_YEAR, weekStart + 1) - 1 : 0);
        requireRange(DateTimes.getYear(DateTimes.checkDate(date)) == year);
        return date;
    }

    public long getTimestamp(ZoneId sessionZone) {
        long local = DateTimes.createTimestamp(getDate(), getTimeMicros());
        if (!values.containsKey(Slot.OFFSET_SIGN)) {
            return TimeZones.convertToUtc(local, requireNonNullElse(namedZone, sessionZone));
        }
        long offsetMinutes = getBelow(Slot.OFFSET_HOUR, 16) * 60 + getBelow(Slot.OFFSET_MINUTE, 60);
        return DateTimes.addMicros(local, -getValue(Slot.OFFSET_SIGN, 1) * offsetMinutes * MICROS_PER_MINUTE);
    }

    @CanIgnoreReturnValue
    private long getTimeMicros() {
        long hour = getValue(Slot.HOUR, 0);
        if (usesTwelveHours) {
            if (hour < 1 || hour > 12) {
                throw createFormatError("hour \"%s\" is invalid for the 12-hour clock".formatted(hour));
            }
            hour = hour % 12 + 12 * getValue(Slot.IS_AFTERNOON, 0);
        }
        requireRange(hour >= 0 && hour < 24);
        long seconds = values.containsKey(Slot.HOUR) ? hour * 3600 : getBelow(Slot.SECOND_OF_DAY, 86_400);
        return (seconds + getBelow(Slot.MINUTE, 60) * 60 + getBelow(Slot.SECOND, 60)) * MICROS_PER_SECOND
                + getBelow(Slot.MICROSECOND, MICROS_PER_SECOND + 1);
    }

    private void readField(DateTimeTemplate.Item item, boolean precedesDigits) {
        String keyword = item.keyword();
        usesIsoCalendar |= keyword.startsWith("I");
        usesGregorianCalendar |= keyword.startsWith("Y")
                || keyword.startsWith("DD")
                || keyword.startsWith("W")
                || keyword.startsWith("MON")
                || keyword.equals("MM");
        switch (keyword) {
            case "FX" -> {}
            case "AM", "PM", "A.M.", "P.M." -> {
                usesTwelveHours = true;
                setValue(
                        Slot.IS_AFTERNOON,
                        readName(keyword, keyword.contains(".") ? List.of("A.M.", "P.M.") : List.of("AM", "PM")));
            }
            case "AD", "BC", "A.D.", "B.C." ->
                setValue(
                        Slot.IS_BEFORE_CHRIST,
                        readName(keyword, keyword.contains(".") ? List.of("A.D.", "B.C.") : List.of("AD", "BC")));
            case "MONTH" -> setValue(Slot.MONTH, readName(keyword, DateTimes.MONTH_NAMES) + 1);
            case "MON" -> setValue(Slot.MONTH, readName(keyword, abbreviateNames(DateTimes.MONTH_NAMES)) + 1);
            case "RM" ->
                setValue(
                        Slot.MONTH,
                        readName(
                                        keyword,
                                        IntStream.rangeClosed(1, 12)
                                                .mapToObj(NumberWriter::formatRoman)
                                                .toList())
                                + 1);
            case "DAY", "DY" ->
                setValue(
                        Slot.ISO_DAY_OF_WEEK,
                        (readName(
                                                        keyword,
                                                        keyword.equals("DAY")
                                                                ? DateTimes.DAY_NAMES
                                                                : abbreviateNames(DateTimes.DAY_NAMES))
                                                + 6)
                                        % 7
                                + 1);
            case "TZ", "OF", "TZH" -> readZone(keyword);
            case "TZM" -> setValue(Slot.OFFSET_MINUTE, readInteger(keyword, 0));
            case "CC", "Y,YYY" -> throw SqlException.createUnsupported("reading the template field " + keyword);
            default ->
                readNumericField(
                        keyword, item.digitCount(), precedesDigits && !item.isUnpadded() && item.ordinal() == null);
        }
    }

    private void readNumericField(String keyword, int digitCount, boolean hasFixedWidth) {
        int start = position;

        long number = readInteger(keyword, hasFixedWidth ? digitCount : 0);
        int length = position - start;
        switch (keyword) {
            case "YYYY", "IYYY" -> setValue(Slot.YEAR, number);
            case "YYY", "YY", "Y", "IYY", "IY", "I" -> setValue(Slot.YEAR, length < 4 ? completeYear(number) : number);
            case "MM" -> setValue(Slot.MONTH, number);
            case "DD" -> setValue(Slot.DAY, number);
            case "DDD", "IDDD" -> setValue(Slot.DAY_OF_YEAR, number);
            case "WW", "IW" -> setValue(Slot.WEEK_OF_YEAR, number);
            case "W" -> setValue(Slot.WEEK_OF_MONTH, number);
            case "ID" -> setValue(Slot.ISO_DAY_OF_WEEK, number);
            case "J" -> setValue(Slot.JULIAN_DAY, number);
            case "D", "Q" -> {}
            case "HH", "HH12", "HH24" -> {
                usesTwelveHours |= !keyword.equals("HH24");
                setValue(Slot.HOUR, number);
            }
            case "MI" -> setValue(Slot.MINUTE, number);
            case "SS" -> setValue(Slot.SECOND, number);
            case "SSSS", "SSSSS" -> setValue(Slot.SECOND_OF_DAY, number);
            default -> {
                requireRange(length <= (keyword.equals("MS") ? 3 : 6));
                setValue(
                        Slot.MICROSECOND,
                        BigDecimal.valueOf(number, length)
                                .setScale(digitCount, RoundingMode.HALF_UP)
                                .movePointRight(6)
                                .longValue());
            }
        }
    }

    /** Returns the year closest to 2020 that ends in the digits of {@code partialYear}. */
    private static long completeYear(long partialYear) {
        if (partialYear < 100) {
            return DateTimes.completeTwoDigitYear((int) partialYear);
        }
        return partialYear + (partialYear < 520 ? 2000 : 1000);
    }

    private void readZone(String keyword) {
        Matcher letters = LETTERS.matcher(text).region(position, text.length());
        if (keyword.equals("TZ") && letters.lookingAt()) {
            namedZone = TimeZones.findZone(letters.group(), zoneSetting).orElseThrow(() -> createValueError(keyword));
            position = letters.end();
            return;
        }
        Matcher offset = OFFSET.matcher(text).region(position, text.length());
        if (!offset.lookingAt()) {
            throw createValueError(keyword);
        }
        // A separator of the template may have consumed the minus sign.
        boolean isNegative = offset.group(1).isEmpty()
                ? text.startsWith("-", position - 1)
                : offset.group(1).equals("-");
        setValue(Slot.OFFSET_SIGN, isNegative ? -1 : 1);
        setValue(Slot.OFFSET_HOUR, Long.parseLong(offset.group(2)));
        position = offset.end(2);
        if (!keyword.equals("TZH") && offset.group(3) != null) {
            setValue(Slot.OFFSET_MINUTE, Long.parseLong(offset.group(3)));
            position = offset.end();
        }
    }

    /** Reads exactly {@code width} characters, or as many digits as there are if it is 0. */
    private long readInteger(String keyword, int width) {
        int limit = width == 0 ? text.length() : Math.min(position + width, text.length());
        boolean hasSign = position < limit && (text.charAt(position) == '+' || text.charAt(position) == '-');
        int firstDigit = position + (hasSign ? 1 : 0);
        int end = firstDigit;
        long magnitude = 0;
        for (; end < limit && text.charAt(end) >= '0' && text.charAt(end) <= '9'; end++) {
            magnitude = magnitude * 10 + (text.charAt(end) - '0');
        }
        if (end == firstDigit || end - position < width) {
            throw createValueError(keyword);
        }
        requireRange(end - position <= 10);
        boolean isNegative = text.charAt(position) == '-';
        position = end;
        return isNegative ? -magnitude : magnitude;
    }

    /** Returns the index of the longest of {@code names} with which the remaining text starts. */
    private long readName(String keyword, List<String> names) {
        String name = names.stream()
                .filter(candidate -> text.regionMatches(true, position, candidate, 0, candidate.length()))
                .max(Comparator.comparingInt(String::length))
                .orElseThrow(() -> createValueError(keyword));
        position += name.length();
        return names.indexOf(name);
    }

    @CanIgnoreReturnValue
    private int skipWhitespace() {
        int start = position;
        while (!isExact && position < text.length() && Texts.isWhitespace(text.charAt(position))) {
            Checkpoints.passSampledCheckpoint();
            position++;
        }
        return position - start;
    }

    private void setValue(Slot slot, long value) {
        Long previous = values.put(slot, value);
        if (previous != null && previous != value) {
            throw createFormatError("conflicting values for the %s field in formatting string"
                    .formatted(Ascii.toLowerCase(slot.name())));
        }
    }

    /** As in PostgreSQL, a field that is zero counts as absent. */
    private long getValue(Slot slot, long defaultValue) {
        long value = values.getOrDefault(slot, 0L);
        return value == 0 ? defaultValue : value;
    }

    private long getBelow(Slot slot, long limit) {
        long value = getValue(slot, 0);
        requireRange(value >= 0 && value < limit);
        return value;
    }

    private static List<String> abbreviateNames(List<String> names) {
        return Lists.transform(names, name -> name.substring(0, 3));
    }

    private static boolean startsWithDigit(DateTimeTemplate.Item item) {
        return item.digitCount() > 0 || Character.isDigit(item.token().text().charAt(0));
    }

    private static boolean isSeparator(char character) {
        return character < 127 && !Character.isLetterOrDigit(character);
    }

    private void requireRange(boolean isValid) {
        if (!isValid) {
            throw new SqlException(
                    SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"%s\"".formatted(text));
        }
    }

    private SqlException createValueError(String keyword) {
        return createFormatError("invalid value \"%s\" for \"%s\"".formatted(text.substring(position), keyword));
    }

    private static SqlException createFormatError(String message) {
        return new SqlException(SqlState.INVALID_DATETIME_FORMAT, message);
    }
}
