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

/** {@code to_char} for timestamps and intervals. */
public final class DateTimeWriter {
    private DateTimeWriter() {}

    public static void writeFields(
            DateTimeTemplate template, CalendarFields fields, String zoneSetting, OutputBuffer output) {
        for (DateTimeTemplate.Item item : template.items) {
            String keyword = item.keyword();
            int digitCount = item.digitCount();
            if (digitCount == 0) {
                output.writeUtf8(keyword.isEmpty() ? item.token().text() : formatText(item, fields, zoneSetting));
                continue;
            }
            long number = getNumber(keyword, digitCount, fields);
            int width = (item.isUnpadded() && !isFraction(keyword)) || keyword.startsWith("SSSS") ? 0 : digitCount;
            // The sign of an interval's days or fraction counts toward the width.
            boolean includesSign =
                    number < 0 && (keyword.startsWith("D") || keyword.equals("MS") || keyword.equals("US"));
            if (number < 0) {
                output.writeByte('-');
            }
            output.writeDigits(number, Math.max(includesSign ? width - 1 : width, 1));
            if (item.ordinal() != null) {
                output.writeUtf8(item.ordinal().getOrdinalSuffix(number));
            }
        }
    }

    private static boolean isFraction(String keyword) {
        return keyword.equals("MS") || keyword.equals("US") || keyword.startsWith("FF");
    }

    private static long getNumber(String keyword, int digitCount, CalendarFields fields) {
        long time = fields.timeMicros();
        long hour = time / MICROS_PER_HOUR;
        return switch (keyword) {
            case "YYYY" -> getYear(fields);
            case "YYY", "YY", "Y" -> getYear(fields) % Numerics.getPowerOfTen(digitCount);
            case "IYYY" -> Math.abs(fields.extractField(DateTimeField.ISOYEAR));
            case "IYY", "IY", "I" ->
                Math.abs(fields.extractField(DateTimeField.ISOYEAR)) % Numerics.getPowerOfTen(digitCount);
            case "CC" -> fields.extractField(DateTimeField.CENTURY);
            case "Q" -> fields.extractField(DateTimeField.QUARTER);
            case "MM" -> fields.month();
            case "DDD" ->
                fields.timestamp() == null
                        ? (fields.year() * 12L + fields.month()) * Interval.DAYS_PER_MONTH + fields.day()
                        : fields.extractField(DateTimeField.DOY);
            case "IDDD" ->
                (fields.extractField(DateTimeField.WEEK) - 1) * 7L + fields.extractField(DateTimeField.ISODOW);
            case "DD" -> fields.day();
            case "D" -> fields.extractField(DateTimeField.DOW) + 1;
            case "ID" -> fields.extractField(DateTimeField.ISODOW);
            case "W" -> (fields.day() - 1) / 7 + 1;
            case "WW" -> (fields.extractField(DateTimeField.DOY) - 1) / 7 + 1;
            case "IW" -> fields.extractField(DateTimeField.WEEK);
            case "J" -> fields.extractField(DateTimeField.JULIAN);
            case "HH24" -> hour;
            case "HH", "HH12" -> hour % 12 == 0 ? 12 : hour % 12;
            case "MI" -> time / MICROS_PER_MINUTE % 60;
            case "SS" -> time / MICROS_PER_SECOND % 60;
            case "SSSS", "SSSSS" -> time / MICROS_PER_SECOND;
            default -> time % MICROS_PER_SECOND / Numerics.getPowerOfTen(6 - digitCount);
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
