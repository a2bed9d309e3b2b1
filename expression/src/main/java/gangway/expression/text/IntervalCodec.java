package gangway.expression.text;

import gangway.columnar.DataType;
import gangway.columnar.Interval;
import java.util.StringJoiner;

/** Intervals, formatted as in {@code 1 year 2 mons -3 days +04:05:06}. */
final class IntervalCodec extends TextCodec {
    IntervalCodec() {
        super(DataType.INTERVAL);
    }

    @Override
    public Object parseValue(String text) {
        return IntervalParser.parseText(text);
    }

    @Override
    public String formatValue(Object value) {
        Interval interval = (Interval) value;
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
}
