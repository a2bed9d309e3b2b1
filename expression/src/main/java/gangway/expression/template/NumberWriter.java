package gangway.expression.template;

import com.google.common.base.Strings;
import gangway.columnar.TypeKind;
import gangway.expression.value.Floats;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;

/** {@code to_char} for one number. */
public final class NumberWriter {
    private static final int ROMAN_WIDTH = 15;
    private static final int[] ROMAN_VALUES = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};
    private static final String[] ROMAN_SYMBOLS = {"M", "CM", "D", "CD", "C", "XC", "L", "XL", "X", "IX", "V", "IV", "I"
    };

    private final NumberTemplate template;
    private final BigDecimal value;
    private final boolean isNegative;
    /** What stands for an absent digit or sign. */
    private final String blank;
    /** One character for each digit and the point of the template. It is shorter if trailing digits are omitted. */
    private final String cells;

    private final StringBuilder output = new StringBuilder(32);
    private int cellIndex;
    private boolean hasLeadingSign;
    private boolean hasDigit;

    private NumberWriter(NumberTemplate template, BigDecimal value, boolean isNegative) {
        this.template = template;
        this.value = value;
        this.isNegative = isNegative;
        blank = template.hasKeyword("FM") ? "" : " ";
        cells = layOutCells();
    }

    /** Formats a boxed value of a number type of {@code kind}. */
    public static String formatNumber(NumberTemplate template, Number number, TypeKind kind) {
        BigDecimal exact = switch (number) {
            case BigDecimal decimal -> decimal;
            case Double real -> Double.isFinite(real) ? new BigDecimal(real) : Floats.convertToNumeric(real, kind);
            default -> BigDecimal.valueOf(number.longValue());
        };
        RoundingMode mode = number instanceof Double ? RoundingMode.HALF_EVEN : RoundingMode.HALF_UP;
        boolean isNegativeFloat = number instanceof Double real && Double.compare(real, 0) < 0; // Includes -0.
        if (template.hasKeyword("EEEE")) {
            BigDecimal rounded = exact.round(new MathContext(template.fractionDigitCount + 1, mode));
            int exponent = rounded.signum() == 0 ? 0 : rounded.precision() - rounded.scale() - 1;
            return String.format(
                    Locale.ROOT,
                    "%s%." + template.fractionDigitCount + "fe%+03d",
                    isNegativeFloat || rounded.signum() < 0 ? "-" : " ",
                    rounded.abs().scaleByPowerOfTen(-exponent),
                    exponent);
        }
        exact = exact.movePointRight(template.shiftCount);
        int scale = template.fractionDigitCount;
        if (number instanceof Double) { // A float shows no more digits than it guarantees.
            scale = Math.clamp(
                    (kind == TypeKind.REAL ? 6L : 15L) - exact.setScale(0, mode).precision(), 0, scale);
        }
        BigDecimal rounded = exact.setScale(scale, mode);
        return new NumberWriter(template, rounded, isNegativeFloat || rounded.signum() < 0).writeTokens();
    }

    static String formatRoman(int number) {
        StringBuilder numeral = new StringBuilder();
        int remaining = number;
        for (int index = 0; index < ROMAN_VALUES.length; index++) {
            numeral.repeat(ROMAN_SYMBOLS[index], remaining / ROMAN_VALUES[index]);
            remaining %= ROMAN_VALUES[index];
        }
        return numeral.toString();
    }

    private String layOutCells() {
        String digits = value.abs().toPlainString();
        int fractionStart = digits.length() - value.scale();
        int integerEnd = value.scale() > 0 ? fractionStart - 1 : fractionStart;
        if (integerEnd > template.integerDigitCount) {
            return "#".repeat(template.integerDigitCount)
                    + (template.hasPoint ? "." : "")
                    + "#".repeat(template.fractionDigitCount);
        }
        int end = digits.length();
        int minEnd = blank.isEmpty() ? fractionStart + Math.max(template.requiredFractionDigitCount, 0) : end;
        while (end > minEnd && digits.charAt(end - 1) == '0') {
            end--;
        }
        int start = digits.charAt(0) == '0' && end > fractionStart ? 1 : 0;
        int paddingCount = template.integerDigitCount - (integerEnd - start);
        int blankCount = Math.min(paddingCount, template.firstZeroIndex);
        return new StringBuilder(paddingCount + end)
                .repeat(' ', blankCount)
                .repeat('0', paddingCount - blankCount)
                .append(digits, start, end)
                .toString();
    }

    private String writeTokens() {
        for (TemplateToken token : template.tokens) {
            switch (token.keyword()) {
                case "9", "0", ".", "D" -> writeCell();
                case ",", "G" -> output.append(hasDigit ? "," : blank);
                case "L" -> output.append(' ');
                case "MI" -> output.append(isNegative ? "-" : blank);
                case "PL" -> output.append(isNegative ? blank : "+");
                case "SG" -> output.append(getSign());
                case "RN" -> output.append(token.applyCase(formatNumeral()));
                case "TH" ->
                    output.append(
                            isNegative || template.hasPoint || cells.contains("#")
                                    ? ""
                                    : token.getOrdinalSuffix(value.remainder(BigDecimal.valueOf(100))
                                            .longValue()));
                case "" -> output.append(token.text());
                default -> {}
            }
        }
        return output.toString();
    }

    private void writeCell() {
        if (cellIndex < cells.length()) {
            char cell = cells.charAt(cellIndex);
            if (cell != ' ' && !hasLeadingSign) {
                output.append(getLeadingSign());
                hasLeadingSign = true;
            }
            if (cell != ' ' || !blank.isEmpty()) {
                output.append(cell);
            }
            hasDigit |= cell != ' ' && cell != '.';
        }
        cellIndex++;
        if (cellIndex == template.integerDigitCount + template.fractionDigitCount + (template.hasPoint ? 1 : 0)) {
            if (template.hasKeyword("PR")) {
                output.append(isNegative ? ">" : blank);
            } else if (template.hasTrailingSign) {
                output.append(getSign());
            }
        }
    }

    private String getLeadingSign() {
        if (template.hasTrailingSign || template.hasKeyword("MI") || template.hasKeyword("SG")) {
            return "";
        }
        if (!isNegative && !template.hasKeyword("S")) {
            return blank;
        }
        return template.hasKeyword("PR") ? "<" : getSign();
    }

    private String getSign() {
        return isNegative ? "-" : "+";
    }

    private String formatNumeral() {
        if (value.signum() <= 0 || value.doubleValue() >= 4000) {
            return "#".repeat(ROMAN_WIDTH);
        }
        return Strings.padStart(formatRoman(value.intValue()), blank.isEmpty() ? 0 : ROMAN_WIDTH, ' ');
    }
}
