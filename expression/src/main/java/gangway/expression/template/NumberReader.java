package gangway.expression.template;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.expression.value.Numerics;
import gangway.expression.value.ValueErrors;
import java.math.BigDecimal;
import java.math.BigInteger;

/** {@code to_number} for one text. As in PostgreSQL, each template position consumes at most one character. */
public final class NumberReader {
    private final NumberTemplate template;
    private final String text;
    private final StringBuilder digits = new StringBuilder();
    private int position;
    private int fractionLength;
    private boolean hasPoint;
    private boolean hasSign;
    private boolean isNegative;

    private NumberReader(NumberTemplate template, String text) {
        this.template = template;
        this.text = text;
    }

    public static BigDecimal parseNumber(NumberTemplate template, String text) {
        if (template.hasKeyword("EEEE") || template.hasKeyword("RN") || template.hasKeyword("V")) {
            throw SqlException.createUnsupported("reading a number with EEEE, RN or V");
        }
        return new NumberReader(template, text).readTokens();
    }

    private BigDecimal readTokens() {
        for (TemplateToken token : template.tokens) {
            switch (token.keyword()) {
                case "9", "0", ".", "D" -> readDigit();
                case ",", "G" -> position += isAtAnyOf(",") ? 1 : 0;
                case "MI" -> readSignOrSkip("-");
                case "PL" -> readSignOrSkip("+");
                case "SG" -> readSignOrSkip("+-");
                case "L" -> skipNonNumeric();
                case "TH" -> {
                    skipNonNumeric();
                    skipNonNumeric();
                }
                case "" -> position++;
                default -> {}
            }
        }
        if (digits.isEmpty()) {
            throw ValueErrors.createInvalidText(TypeKind.NUMERIC, text);
        }
        BigDecimal magnitude = Numerics.applyModifiers(
                new BigDecimal(new BigInteger(digits.toString()), fractionLength),
                DataType.ofNumeric(template.integerDigitCount + fractionLength, fractionLength));
        return isNegative ? magnitude.negate() : magnitude;
    }

    private void readDigit() {
        position += isAtAnyOf(" ") ? 1 : 0;
        if (!hasSign && digits.isEmpty() && isAtAnyOf(template.hasKeyword("PR") ? "+-<" : "+-")) {
            readSign();
        }
        boolean isNumeric = isAtAnyOf("0123456789");
        if (isNumeric && (!hasPoint || fractionLength < template.fractionDigitCount)) {
            digits.append(text.charAt(position));
            fractionLength += hasPoint ? 1 : 0;
        } else if (template.hasPoint && !hasPoint && isAtAnyOf(".")) {
            hasPoint = true;
            isNumeric = true;
        }
        boolean hasAnchoredSign = template.hasKeyword("S");
        boolean allowsSign = isNumeric
                ? hasAnchoredSign
                : template.hasKeyword("MI") || template.hasKeyword("PL") || template.hasKeyword("SG");
        position += isNumeric ? 1 : 0;
        if (allowsSign && !hasSign && !digits.isEmpty() && isAtAnyOf("+-")) {
            readSign();
        } else if (!isNumeric) {
            position++;
        }
    }

    private void readSignOrSkip(String signs) {
        if (isAtAnyOf(signs)) {
            readSign();
        } else {
            skipNonNumeric();
        }
    }

    private void readSign() {
        hasSign = true;
        isNegative = text.charAt(position++) != '+';
    }

    private void skipNonNumeric() {
        position += isAtAnyOf("0123456789.,+-") ? 0 : 1;
    }

    private boolean isAtAnyOf(String characters) {
        return position < text.length() && characters.indexOf(text.charAt(position)) >= 0;
    }
}
