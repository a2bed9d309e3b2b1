package gangway.expression.text;

import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.expression.value.DateTimes;
import java.math.BigDecimal;
import java.util.StringJoiner;

/** Intervals, formatted as in {@code 1 year 2 mons -3 days +04:05:06}. */
final class IntervalCodec extends TextCodec {
    private final boolean isIso;

    IntervalCodec(boolean isIso) {
        super(DataType.INTERVAL);
        this.isIso = isIso;
    }

    @Override
    public Object parseValue(String text) {
        return IntervalParser.parseText(text);
    }

    @Override
    public String formatValue(Object value) {
        Interval interval = (Interval) value;
        if (isIso) {
            return formatIso(interval);
        }
        StringJoiner parts = new StringJoiner(" ");
        int[] counts = {interval.months() / 12, interval.months() % 12, interval.days()};
        String[] units = {" year", " mon", " day"};
        String plusSign = "";
        for (int index = 0; index < counts.length; index++) {
            int count = counts[index];
            if (count != 0) {
                parts.add((count > 0 ? plusSign : "") + count + units[index] + (count == 1 ? "" : "s"));
                plusSign = count < 0 ? "+" : "";
            }
        }
        if (interval.micros() != 0 || parts.length() == 0) {
            OutputBuffer time = new OutputBuffer();
            DateTimeCodec.writeTime(interval.micros(), time);
            parts.add((interval.micros() < 0 ? "-" : plusSign) + time);
        }
        return parts.toString();
    }

    private static String formatIso(Interval interval) {
        long minutes = interval.micros() / DateTimes.MICROS_PER_MINUTE;
        String time = formatField(minutes / 60, 0, "H")
                + formatField(minutes % 60, 0, "M")
                + formatField(interval.micros() % DateTimes.MICROS_PER_MINUTE, 6, "S");
        String date = formatField(interval.months() / 12, 0, "Y")
                + formatField(interval.months() % 12, 0, "M")
                + formatField(interval.days(), 0, "D");
        return date.isEmpty() && time.isEmpty() ? "PT0S" : "P" + date + (time.isEmpty() ? "" : "T" + time);
    }

    private static String formatField(long unscaled, int scale, String unit) {
        return unscaled == 0
                ? ""
                : BigDecimal.valueOf(unscaled, scale).stripTrailingZeros().toPlainString() + unit;
    }
}
