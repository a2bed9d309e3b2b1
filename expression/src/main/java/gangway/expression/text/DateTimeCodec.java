package gangway.expression.text;

import static gangway.expression.text.PlainDecimals.parseDigits;
import static gangway.expression.value.DateTimes.MICROS_PER_DAY;
import static gangway.expression.value.DateTimes.MICROS_PER_HOUR;
import static gangway.expression.value.DateTimes.MICROS_PER_MINUTE;
import static gangway.expression.value.DateTimes.MICROS_PER_SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;
import gangway.expression.value.DateTimes;
import gangway.expression.value.FieldExtraction;
import gangway.expression.value.Numerics;
import gangway.expression.value.TimeZones;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Dates, times and timestamps. The ISO form is parsed here, and every other by {@link DateTimeParser}. */
final class DateTimeCodec extends TextCodec {
    private static final long INVALID = Long.MIN_VALUE;
    private static final int DATE_LENGTH = "yyyy-mm-dd".length();
    private static final int TIME_LENGTH = "hh:mm:ss".length();

    private final SessionValues session;
    private final ZoneId zone;

    DateTimeCodec(DataType type, SessionValues session) {
        super(type);
        this.session = session;
        zone = type.kind() == TypeKind.TIMESTAMPTZ ? TimeZones.parseSetting(session.timeZone()) : ZoneOffset.UTC;
    }

    @Override
    public Object parseValue(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return parseBytes(bytes, 0, bytes.length);
    }

    @Override
    public void parseInto(byte[] bytes, int start, int end, VectorBuilder target) {
        target.appendLong(parseBytes(bytes, start, end));
    }

    @Override
    public String formatValue(Object value) {
        OutputBuffer output = new OutputBuffer();
        writeValue((Long) value, output);
        return output.toString();
    }

    @Override
    public void formatRow(Vector vector, int rowIndex, OutputBuffer output) {
        writeValue(((LongVector) vector).values()[rowIndex], output);
    }

    /** Writes the magnitude of {@code micros} as {@code hh:mm:ss}, with a fraction only if there is one. */
    static void writeTime(long micros, OutputBuffer output) {
        if (micros / MICROS_PER_HOUR / 100 != 0) {
            output.writeDigits(micros / MICROS_PER_HOUR / 100, 1);
        }
        output.writeTime(Math.abs((int) (micros % (100 * MICROS_PER_HOUR) / MICROS_PER_SECOND)));
        long fraction = micros % MICROS_PER_SECOND;
        if (fraction != 0) {
            int digitCount = 6;
            for (; fraction % 10 == 0; fraction /= 10) {
                digitCount--;
            }
            output.writeByte('.');
            output.writeDigits(fraction, digitCount);
        }
    }

    private long parseBytes(byte[] bytes, int start, int end) {
        long value = switch (type.kind()) {
            case DATE -> end - start == DATE_LENGTH ? parseIsoDate(bytes, start) : INVALID;
            case TIME -> parseIsoTime(bytes, start, end);
            default -> parseIsoTimestamp(bytes, start, end);
        };
        if (value == INVALID) {
            value = DateTimeParser.parseText(Utf8Text.decodeValid(bytes, start, end), type.kind(), session);
        }
        return DateTimes.applyPrecision(value, type);
    }

    private long parseIsoTimestamp(byte[] bytes, int start, int end) {
        if (end - start == DATE_LENGTH) {
            long date = parseIsoDate(bytes, start);
            return date == INVALID ? INVALID : TimeZones.convertToUtc(date * MICROS_PER_DAY, zone);
        }
        int timeStart = start + DATE_LENGTH + 1;
        if (end - timeStart < TIME_LENGTH || (bytes[timeStart - 1] != ' ' && bytes[timeStart - 1] != 'T')) {
            return INVALID;
        }
        int timeEnd = end;
        if (bytes[end - 1] == 'Z') {
            timeEnd = end - 1;
        } else if (bytes[end - 3] == '+' && parseDigits(bytes, end - 2, 2) == 0) {
            timeEnd = end - 3;
        }
        long date = parseIsoDate(bytes, start);
        long time = parseIsoTime(bytes, timeStart, timeEnd);
        if (date == INVALID || time == INVALID) {
            return INVALID;
        }
        return TimeZones.convertToUtc(date * MICROS_PER_DAY + time, timeEnd == end ? zone : ZoneOffset.UTC);
    }

    private static long parseIsoDate(byte[] bytes, int start) {
        long year = parseDigits(bytes, start, 4);
        long month = parseDigits(bytes, start + 5, 2);
        long day = parseDigits(bytes, start + 8, 2);
        boolean isValid = bytes[start + 4] == '-'
                && bytes[start + 7] == '-'
                && year > 0
                && DateTimes.isValidDate(year, month, day);
        return isValid ? DateTimes.createDate(year, month, day) : INVALID;
    }

    private static long parseIsoTime(byte[] bytes, int start, int end) {
        long fraction = 0;
        if (end - start != TIME_LENGTH) {
            int digitCount = end - start - TIME_LENGTH - 1;
            if (digitCount < 1 || digitCount > 6 || bytes[start + TIME_LENGTH] != '.') {
                return INVALID;
            }
            fraction = parseDigits(bytes, end - digitCount, digitCount) * Numerics.getPowerOfTen(6 - digitCount);
        }
        long hour = parseDigits(bytes, start, 2);
        long minute = parseDigits(bytes, start + 3, 2);
        long second = parseDigits(bytes, start + 6, 2);
        if (bytes[start + 2] != ':'
                || bytes[start + 5] != ':'
                || fraction < 0
                || (hour | minute | second) < 0
                || hour > 23
                || minute > 59
                || second > 59) {
            return INVALID;
        }
        return hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + second * MICROS_PER_SECOND + fraction;
    }

    private void writeValue(long value, OutputBuffer output) {
        if (type.kind() == TypeKind.TIME) {
            writeTime(value, output);
            return;
        }
        if (DateTimes.isInfinite(value)) {
            output.writeUtf8(value < 0 ? "-infinity" : "infinity");
            return;
        }
        int offsetSeconds = TimeZones.getOffsetSeconds(value, zone);
        long local = value + offsetSeconds * MICROS_PER_SECOND;
        long date = type.kind() == TypeKind.DATE ? value : DateTimes.getDate(local);
        long fields = DateTimes.splitDate(date);
        int year = FieldExtraction.skipZero((int) (fields >> 9));
        if (year >= 10_000) {
            output.writeDigits(year / 10_000, 1);
        }
        output.writeDate(Math.abs(year) % 10_000 * 10_000 + (int) ((fields >> 5) & 15) * 100 + (int) (fields & 31));
        if (type.kind() != TypeKind.DATE) {
            output.writeByte(' ');
            writeTime(DateTimes.getTimeOfDay(local), output);
        }
        if (type.kind() == TypeKind.TIMESTAMPTZ) {
            writeOffset(offsetSeconds, output);
        }
        if (year < 0) {
            output.writeUtf8(" BC");
        }
    }

    private static void writeOffset(int offsetSeconds, OutputBuffer output) {
        output.writeByte(offsetSeconds < 0 ? '-' : '+');
        output.writeDigits(offsetSeconds / 3600, 2);
        for (int unit = 60; unit >= 1 && offsetSeconds % (unit * 60) != 0; unit /= 60) {
            output.writeByte(':');
            output.writeDigits(offsetSeconds / unit % 60, 2);
        }
    }
}
