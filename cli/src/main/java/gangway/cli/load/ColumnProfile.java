package gangway.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import gangway.columnar.DataType;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a first pass learns about the values of one CSV column: their type and their conventions. */
final class ColumnProfile {
    /** These mean NULL in any column that is not text. */
    static final ImmutableSet<String> NULL_MARKERS =
            ImmutableSet.of("", "NULL", "null", "\\N", "NA", "N/A", "n/a", "#N/A", "None");

    static final Pattern NON_FINITE = Pattern.compile("(?i)nan|[-+]?inf(inity)?");
    private static final ImmutableSet<String> BOOLEANS = ImmutableSet.of("true", "false", "yes", "no");
    private static final Pattern TIME = Pattern.compile(DateOrder.TIME);
    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}");
    /** Postal codes, telephone numbers and hexadecimal codes, which a number type would change. */
    private static final Pattern IDENTIFIER = Pattern.compile("0\\d+|\\+[\\d ]{8,}|\\d+[eE]\\d+");

    private static final String ISO_SHAPE = "0000-00-00 00:00:00.000000";
    private static final int ISO_DATE_LENGTH = ISO_SHAPE.indexOf(' ');
    private static final int MAX_BIGINT_DIGITS = 18;

    private enum Kind {
        EMPTY,
        NUMBER,
        DATE,
        TIME,
        BOOLEAN,
        UUID,
        TEXT
    }

    final ConventionEvidence<DecimalMark> decimalMarks = new ConventionEvidence<>(DecimalMark.class);
    final ConventionEvidence<DateOrder> dateOrders = new ConventionEvidence<>(DateOrder.class);
    private final Set<String> currencySymbols = new HashSet<>();
    private Kind kind = Kind.EMPTY;
    /** Whether every value is a plain decimal, an ISO date or timestamp, or a boolean. */
    private boolean isCanonical = true;

    private int maxIntegerDigitCount;
    private int maxPointScale;
    private int maxCommaScale;
    private boolean hasFloat;
    private boolean hasComma;
    private boolean hasIdentifier;
    private boolean hasTime;
    private boolean hasZone;
    private long valueCount;
    private String firstValue = "";
    private @Nullable String textReason;

    /** Returns whether further values can change the profile. */
    boolean needsValues() {
        return kind != Kind.TEXT || valueCount < 2;
    }

    /** Records the UTF-8 field from {@code start} up to {@code end}. */
    void observeValue(byte[] bytes, int start, int end, long lineNumber) {
        Kind valueKind = classifyCommonValue(bytes, start, end);
        if (valueKind == kind || valueKind == Kind.EMPTY) {
            return;
        }
        String field = new String(bytes, start, end - start, UTF_8);
        if (valueKind == null) {
            valueKind = classifyValue(field, lineNumber);
        }
        if (valueKind == Kind.EMPTY) {
            return;
        }
        if (valueCount++ == 0) {
            kind = valueKind;
            firstValue = LoadException.describeValue(lineNumber, field);
        } else if (valueKind != kind) {
            textReason = kind == Kind.TEXT ? firstValue : LoadException.describeValue(lineNumber, field);
            kind = Kind.TEXT;
        }
    }

    /** Returns the value that made the column text although other values have another type. */
    Optional<String> findTextReason() {
        return Optional.ofNullable(textReason);
    }

    /** Returns whether a number contains a comma. */
    boolean hasComma() {
        return hasComma;
    }

    DataType inferType(DecimalMark mark) {
        return switch (kind) {
            case EMPTY -> DataType.UNKNOWN;
            case NUMBER -> inferNumberType(mark == DecimalMark.POINT ? maxPointScale : maxCommaScale);
            case DATE -> hasZone ? DataType.TIMESTAMPTZ : (hasTime ? DataType.TIMESTAMP : DataType.DATE);
            case TIME -> DataType.TIME;
            case BOOLEAN -> DataType.BOOLEAN;
            case UUID -> DataType.UUID;
            case TEXT -> DataType.TEXT;
        };
    }

    /** Returns whether the codec of {@code type} reads every value as it stands, without loss. */
    boolean isCanonicalFor(DataType type) {
        // A codec would read six digits as yymmdd, which is a guess.
        boolean isGuessOrLossy = switch (type.kind()) {
            case DATE -> hasTime || kind == Kind.NUMBER;
            case TIMESTAMP, TIMESTAMPTZ -> kind == Kind.NUMBER;
            default -> false;
        };
        return isCanonical && !isGuessOrLossy && maxPointScale <= FieldConverter.getMaxScale(type);
    }

    private DataType inferNumberType(int scale) {
        if (hasIdentifier || currencySymbols.size() > 1) {
            return DataType.TEXT;
        }
        if (maxIntegerDigitCount + scale > ColumnMatching.NUMERIC_PRECISION) {
            return hasFloat ? DataType.DOUBLE : DataType.NUMERIC;
        }
        return scale == 0 && maxIntegerDigitCount <= MAX_BIGINT_DIGITS
                ? DataType.BIGINT
                : DataType.ofNumeric(ColumnMatching.NUMERIC_PRECISION, scale);
    }

    /** Classifies the most frequent spellings without allocation, and returns null for any other. */
    private @Nullable Kind classifyCommonValue(byte[] bytes, int start, int end) {
        if (start == end) {
            return Kind.EMPTY;
        }
        if (isFamiliarDecimal(bytes, start, end)) {
            return Kind.NUMBER;
        }
        if (hasIsoShape(bytes, start, end - start)) {
            hasTime |= end - start > ISO_DATE_LENGTH;
            return Kind.DATE;
        }
        return null;
    }

    private Kind classifyValue(String field, long lineNumber) {
        String text = CharMatcher.whitespace().trimFrom(field);
        isCanonical &= text.length() == field.length();
        if (BOOLEANS.contains(Ascii.toLowerCase(text))) {
            return Kind.BOOLEAN;
        }
        if (kind != Kind.DATE && observeNumber(text, lineNumber)) {
            hasIdentifier = hasIdentifier || IDENTIFIER.matcher(text).matches();
            return Kind.NUMBER;
        }
        isCanonical = false;
        if (NULL_MARKERS.contains(text)) {
            return Kind.EMPTY;
        }
        if (!dateOrders.observeValue(text, lineNumber).isEmpty()) {
            hasTime |= text.indexOf(':') >= 0;
            hasZone = hasZone || DateOrder.ZONED_TIME.matcher(text).find();
            return Kind.DATE;
        }
        if (TIME.matcher(text).matches()) {
            return Kind.TIME;
        }
        return UUID.matcher(text).matches() ? Kind.UUID : Kind.TEXT;
    }

    private boolean observeNumber(String text, long lineNumber) {
        if (NON_FINITE.matcher(text).matches()) {
            hasFloat = true;
            maxIntegerDigitCount = ColumnMatching.NUMERIC_PRECISION + 1;
            return true;
        }
        Map<DecimalMark, String> readings = decimalMarks.observeValue(text, lineNumber);
        readings.forEach((mark, reading) -> {
            BigDecimal number = new BigDecimal(reading);
            boolean hasExponent = CharMatcher.anyOf("eE").matchesAnyOf(reading);
            int scale = (hasExponent ? number.stripTrailingZeros() : number).scale();
            hasFloat |= hasExponent;
            hasComma |= text.indexOf(',') >= 0;
            maxIntegerDigitCount = Math.max(maxIntegerDigitCount, number.precision() - number.scale());
            maxPointScale = Math.max(maxPointScale, mark == DecimalMark.POINT ? scale : 0);
            maxCommaScale = Math.max(maxCommaScale, mark == DecimalMark.COMMA ? scale : 0);
        });
        if (!readings.isEmpty() && DecimalMark.CURRENCY_SYMBOL.matchesAnyOf(text)) {
            currencySymbols.add(DecimalMark.CURRENCY_SYMBOL.retainFrom(text));
        }
        isCanonical &= text.equals(readings.get(DecimalMark.POINT));
        return !readings.isEmpty();
    }

    /** Returns whether the field is a plain decimal that would add nothing to the profile. */
    private boolean isFamiliarDecimal(byte[] bytes, int start, int end) {
        int firstDigit = bytes[start] == '-' ? start + 1 : start;
        int point = end;
        for (int offset = firstDigit; offset < end; offset++) {
            if (bytes[offset] == '.' && point == end) {
                point = offset;
            } else if (!isDigit(bytes[offset])) {
                return false;
            }
        }
        int digitCount = point - firstDigit;
        boolean isFamiliarInteger =
                digitCount > 0 && (bytes[firstDigit] == '0' ? digitCount == 1 : digitCount <= maxIntegerDigitCount);
        return isFamiliarInteger
                && (point == end || (end - point - 1 <= maxPointScale && !decimalMarks.isPossible(DecimalMark.COMMA)));
    }

    private static boolean hasIsoShape(byte[] bytes, int start, int length) {
        if (length != ISO_DATE_LENGTH && (length < ISO_SHAPE.indexOf('.') || length > ISO_SHAPE.length())) {
            return false;
        }
        for (int index = 0; index < length; index++) {
            byte actual = bytes[start + index];
            char expected = ISO_SHAPE.charAt(index);
            if (expected == '0' ? !isDigit(actual) : (actual != expected && (actual != 'T' || expected != ' '))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isDigit(byte value) {
        return value >= '0' && value <= '9';
    }
}
