package gangway.expression.template;

import static gangway.expression.value.DateTimes.MICROS_PER_HOUR;
import static gangway.expression.value.DateTimes.MICROS_PER_MINUTE;
import static gangway.expression.value.DateTimes.MICROS_PER_SECOND;

import com.google.common.base.Strings;
import gangway.columnar.Interval;
import gangway.expression.text.OutputBuffer;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.DateTimes;
import gangway.expression.value.FieldExtraction;
import gangway.expression.value.Numerics;
import gangway.expression.value.TimeZones;
import java.util.function.ToLongFunction;

/** {@code to_char} for timestamps and intervals. */
public final class DateTimeWriter {
    private final Part[] parts;

    /** Writes the text of one item of a template. */
    private interface Part {
        void writeText(CalendarFields fields, OutputBuffer output);
    }

    public DateTimeWriter(String template, String zoneSetting) {
        parts = DateTimeTemplate.parse(template).items.stream()
                .map(item -> compileItem(item, zoneSetting))
                .toArray(Part[]::new);
    }

    public void writeFields(CalendarFields fields, OutputBuffer output) {
        for (Part part : parts) {
            part.writeText(fields, output);
        }
    }

    private static Part compileItem(DateTimeTemplate.Item item, String zoneSetting) {
        String keyword = item.keyword();
        if (item.digitCount() == 0) {
            String literal = keyword.isEmpty() ? item.token().text() : null;
            return (fields, output) ->
                    output.writeUtf8(literal != null ? literal : formatText(item, fields, zoneSetting));
        }
        ToLongFunction<CalendarFields> accessor = findAccessor(keyword, item.digitCount());
        boolean isFraction = keyword.equals("MS") || keyword.equals("US");
        boolean isUnpadded =
                (item.isUnpadded() && !isFraction && !keyword.startsWith("FF")) || keyword.startsWith("SSSS");
        int width = isUnpadded ? 1 : item.digitCount();
        // The sign of an interval's days or fraction counts toward the width.
        int negativeWidth = isFraction || keyword.startsWith("D") ? Math.max(width - 1, 1) : width;
        TemplateToken ordinal = item.ordinal();
        return (fields, output) -> {
            long number = accessor.applyAsLong(fields);
            if (number < 0) {
                output.writeByte('-');
            }
            output.writeDigits(number, number < 0 ? negativeWidth : width);
            if (ordinal != null) {
                output.writeUtf8(ordinal.getOrdinalSuffix(number));
            }
        };
    }

    private static ToLongFunction<CalendarFields> findAccessor(String keyword, int digitCount) {
        long modulus = Numerics.getPowerOfTen(digitCount);
        return switch (keyword) {
            case "YYYY" -> DateTimeWriter::getYear;
            case "YYY", "YY", "Y" -> fields -> getYear(fields) % modulus;
            case "IYYY" -> fields -> Math.abs(fields.extractField(DateTimeField.ISOYEAR));
            case "IYY", "IY", "I" -> fields -> Math.abs(fields.extractField(DateTimeField.ISOYEAR)) % modulus;
            case "CC" -> fields -> fields.extractField(DateTimeField.CENTURY);
            case "Q" -> fields -> fields.extractField(DateTimeField.QUARTER);
            case "MM" -> CalendarFields::month;
            case "DDD" ->
                fields -> fields.timestamp() == null
                        ? (fields.year() * 12L + fields.month()) * Interval.DAYS_PER_MONTH + fields.day()
                        : fields.extractField(DateTimeField.DOY);
            case "IDDD" ->
                fields ->
                        (fields.extractField(DateTimeField.WEEK) - 1) * 7L + fields.extractField(DateTimeField.ISODOW);
            case "DD" -> CalendarFields::day;
            case "D" -> fields -> fields.extractField(DateTimeField.DOW) + 1L;
            case "ID" -> fields -> fields.extractField(DateTimeField.ISODOW);
            case "W" -> fields -> (fields.day() - 1) / 7 + 1L;
            case "WW" -> fields -> (fields.extractField(DateTimeField.DOY) - 1) / 7 + 1L;
            case "IW" -> fields -> fields.extractField(DateTimeField.WEEK);
            case "J" -> fields -> fields.extractField(DateTimeField.JULIAN);
            case "HH24" -> fields -> fields.timeMicros() / MICROS_PER_HOUR;
            case "HH", "HH12" ->
                fields -> {
                    long hour = fields.timeMicros() / MICROS_PER_HOUR % 12;
                    return hour == 0 ? 12 : hour;
                };
            case "MI" -> fields -> fields.timeMicros() / MICROS_PER_MINUTE % 60;
            case "SS" -> fields -> fields.timeMicros() / MICROS_PER_SECOND % 60;
            case "SSSS", "SSSSS" -> fields -> fields.timeMicros() / MICROS_PER_SECOND;
            default -> fields -> fields.timeMicros() % MICROS_PER_SECOND * modulus / MICROS_PER_SECOND;
        };
    }

    private static String formatText(DateTimeTemplate.Item item, CalendarFields fields, String zoneSetting) {
        TemplateToken token = item.token();
        int monthIndex = Math.floorMod(fields.month() - (fields.month() > 0 ? 1 : 0), 12);
        return switch (item.keyword()) {
            case "AM", "PM", "A.M.", "P.M." ->
                formatMarker(token, fields.timeMicros() / MICROS_PER_HOUR % 24 >= 12 ? "PM" : "AM");
            case "AD", "BC", "A.D.", "B.C." ->
                formatMarker(token, fields.extractField(DateTimeField.YEAR) < 0 ? "BC" : "AD");
            case "MONTH", "MON" ->
                formatName(item, DateTimes.MONTH_NAMES.get(fields.extractField(DateTimeField.MONTH) - 1));
            case "DAY", "DY" -> formatName(item, DateTimes.DAY_NAMES.get(fields.extractField(DateTimeField.DOW)));
            case "RM" ->
                fields.month() == 0
                        ? ""
                        : Strings.padEnd(
                                token.applyCase(NumberWriter.formatRoman(monthIndex + 1)),
                                item.isUnpadded() ? 0 : 4,
                                ' ');
            case "Y,YYY" -> getYear(fields) / 1000 + "," + padDigits(getYear(fields) % 1000, 3);
            case "TZ" -> token.applyCase(getZoneName(fields, zoneSetting));
            case "TZH" -> formatOffset(fields.getOffsetSeconds(), 2, "").substring(0, 3);
            case "TZM" -> padDigits(fields.getOffsetSeconds() / 60 % 60, 2);
            case "OF" -> formatOffset(fields.getOffsetSeconds(), item.isUnpadded() ? 0 : 2, ":");
            case "FX" -> "";
            default -> token.text();
        };
    }

    private static long getYear(CalendarFields fields) {
        return fields.timestamp() == null ? fields.year() : Math.abs(FieldExtraction.skipZero(fields.year()));
    }

    private static String formatMarker(TemplateToken token, String letters) {
        return token.applyCase(
                token.text().contains(".") ? letters.charAt(0) + "." + letters.charAt(1) + "." : letters);
    }

    private static String formatName(DateTimeTemplate.Item item, String name) {
        boolean isAbbreviated = item.keyword().equals("MON") || item.keyword().equals("DY");
        return item.token()
                .applyCase(isAbbreviated ? name.substring(0, 3) : Strings.padEnd(name, item.isUnpadded() ? 0 : 9, ' '));
    }

    private static String getZoneName(CalendarFields fields, String zoneSetting) {
        long timestamp = fields.requireTimestamp();
        return fields.zone() == null ? "" : TimeZones.getAbbreviation(zoneSetting, timestamp);
    }

    private static String formatOffset(int seconds, int hourWidth, String separator) {
        return (seconds < 0 ? "-" : "+")
                + padDigits(seconds / 3600, hourWidth)
                + (seconds % 3600 == 0 ? "" : separator + padDigits(seconds / 60 % 60, 2));
    }

    private static String padDigits(long number, int width) {
        return Strings.padStart(Long.toString(Math.abs(number)), width, '0');
    }
}
