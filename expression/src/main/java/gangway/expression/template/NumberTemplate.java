package gangway.expression.template;

import com.google.common.base.Ascii;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** A parsed number template. Immutable. */
public final class NumberTemplate {
    private static final String UPPER_CASE_KEYWORDS = "EEEE|FM|MI|PL|PR|RN|SG|TH|[BCDGLSV]";
    private static final Pattern KEYWORDS =
            Pattern.compile("[09.,]|" + UPPER_CASE_KEYWORDS + "|" + Ascii.toLowerCase(UPPER_CASE_KEYWORDS));

    final List<TemplateToken> tokens;
    /** Includes the digits after {@code V}. */
    final int integerDigitCount;

    final int fractionDigitCount;
    /** The number of digits after {@code V}, by which the value is shifted. */
    final int shiftCount;
    /** The index among the integer digits of the first {@code 0}, or {@link #integerDigitCount} if there is none. */
    final int firstZeroIndex;

    /** The position of the last {@code 0} after the point, which is not positive if there is none. */
    final int requiredFractionDigitCount;

    final boolean hasPoint;
    /** Whether {@code S} follows the digits. */
    final boolean hasTrailingSign;

    private final List<String> keywords;
    private final Set<String> keywordSet;

    public NumberTemplate(String template) {
        tokens = TemplateToken.splitTemplate(template, KEYWORDS);
        keywords = tokens.stream()
                .map(token -> token.keyword().equals("D") ? "." : token.keyword())
                .toList();
        keywordSet = Set.copyOf(keywords);
        hasPoint = hasKeyword(".");
        integerDigitCount = countDigitsBefore(".");
        int digitCount = countDigits(keywords);
        fractionDigitCount = digitCount - integerDigitCount;
        requiredFractionDigitCount =
                countDigits(keywords.subList(0, keywords.lastIndexOf("0") + 1)) - integerDigitCount;
        shiftCount = digitCount - countDigitsBefore("V");
        firstZeroIndex = Math.min(countDigitsBefore("0"), integerDigitCount);
        hasTrailingSign = hasKeyword("S") && countDigitsBefore("S") >= integerDigitCount;
        requireSyntax(Collections.frequency(keywords, ".") <= 1, "multiple decimal points");
        requireSyntax(!hasPoint || !hasKeyword("V"), "cannot use \"V\" and decimal point together");
        int signStyleCount = Collections.frequency(keywords, "S")
                + (hasKeyword("PR") ? 1 : 0)
                + (hasKeyword("MI") || hasKeyword("PL") || hasKeyword("SG") ? 1 : 0);
        requireSyntax(signStyleCount <= 1, "cannot use \"S\" or \"PR\" together with another sign");
        requireSyntax(countDigitsBefore("PR") == digitCount, "digits must be ahead of \"PR\"");
    }

    boolean hasKeyword(String keyword) {
        return keywordSet.contains(keyword);
    }

    /** Counts all digits if the template has no {@code keyword}. */
    private int countDigitsBefore(String keyword) {
        return countDigits(hasKeyword(keyword) ? keywords.subList(0, keywords.indexOf(keyword)) : keywords);
    }

    private static int countDigits(List<String> keywords) {
        return Collections.frequency(keywords, "9") + Collections.frequency(keywords, "0");
    }

    private static void requireSyntax(boolean isValid, String message) {
        if (!isValid) {
            throw new SqlException(SqlState.SYNTAX_ERROR, message);
        }
    }
}
