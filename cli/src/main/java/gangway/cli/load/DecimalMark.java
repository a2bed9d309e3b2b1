package gangway.cli.load;

import com.google.common.base.CharMatcher;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The conventions for numbers. Both accept digit groups, a currency symbol, and an accountant's minus or parentheses. */
enum DecimalMark implements Convention {
    POINT(".", ","),
    COMMA(",", ".");

    static final CharMatcher CURRENCY_SYMBOL =
            CharMatcher.forPredicate(character -> Character.getType(character) == Character.CURRENCY_SYMBOL);

    private final Pattern pattern;

    DecimalMark(String mark, String groupSeparator) {
        pattern = Pattern.compile("""
                (?x) (?<prefix>[-+(\\u2212]?) \\h*+ (?=[%1$s]?\\d)
                (?<integer> \\d{0,1000} | [1-9]\\d{0,2} (?:,\\d\\d){0,9} (?:[%2$s'\\u2019\\h]\\d{3}){1,20} )
                (?: [%1$s] (?<fraction>\\d{0,1000}) )? (?<exponent>[eE][-+]?\\d{1,3})? \\h*+ (?<suffix>[-)]?)""".formatted(mark, groupSeparator));
    }

    @Override
    public @Nullable String normalizeText(String text) {
        Matcher number = pattern.matcher(CharMatcher.whitespace().trimFrom(CURRENCY_SYMBOL.removeFrom(text)));
        if (!number.matches()) {
            return null;
        }
        String magnitude = CharMatcher.inRange('0', '9').retainFrom(number.group("integer"))
                + (number.group("fraction") == null ? "" : "." + number.group("fraction"))
                + Objects.requireNonNullElse(number.group("exponent"), "");
        return switch (number.group("prefix") + "_" + number.group("suffix")) {
            case "_", "+_" -> magnitude;
            case "-_", "−_", "_-", "(_)" -> "-" + magnitude;
            default -> null;
        };
    }
}
