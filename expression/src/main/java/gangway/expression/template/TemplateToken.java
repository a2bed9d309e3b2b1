package gangway.expression.template;

import com.google.common.base.Ascii;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A keyword or one literal character of a template. {@code keyword} is in upper case, and empty for a literal. */
record TemplateToken(String text, Kind kind, String keyword) {
    private static final int MAX_TEMPLATE_LENGTH = 10_000;

    enum Kind {
        KEYWORD,
        LITERAL,
        QUOTED_LITERAL
    }

    TemplateToken(String text, Kind kind) {
        // Interning lets the switches that run for each row compare references.
        this(text, kind, kind == Kind.KEYWORD ? Ascii.toUpperCase(text).intern() : "");
    }

    /** Splits {@code template} at the matches of {@code keywords} that are outside double quotes. */
    static List<TemplateToken> splitTemplate(String template, Pattern keywords) {
        if (template.length() > MAX_TEMPLATE_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "template length %s exceeds the maximum of %s".formatted(template.length(), MAX_TEMPLATE_LENGTH));
        }
        List<TemplateToken> tokens = new ArrayList<>();
        Matcher keyword = keywords.matcher(template);
        boolean isQuoted = false;
        int position = 0;
        while (position < template.length()) {
            if (!isQuoted && keyword.region(position, template.length()).lookingAt()) {
                tokens.add(new TemplateToken(keyword.group(), Kind.KEYWORD));
                position = keyword.end();
            } else if (template.charAt(position) == '"') {
                isQuoted = !isQuoted;
                position++;
            } else {
                position += position + 1 < template.length() && template.startsWith(isQuoted ? "\\" : "\\\"", position)
                        ? 1
                        : 0;
                String character = Character.toString(template.codePointAt(position));
                tokens.add(new TemplateToken(character, isQuoted ? Kind.QUOTED_LITERAL : Kind.LITERAL));
                position += character.length();
            }
        }
        return tokens;
    }

    /** Gives a capitalized {@code word} the letter case in which this keyword is written. */
    String applyCase(String word) {
        if (Ascii.isLowerCase(text.charAt(0))) {
            return Ascii.toLowerCase(word);
        }
        return text.equals(keyword()) ? Ascii.toUpperCase(word) : word;
    }

    /** Returns the English ordinal suffix of {@code number}, in this keyword's letter case. */
    String getOrdinalSuffix(long number) {
        int lastDigits = (int) Math.abs(number % 100);
        return applyCase(
                switch (lastDigits / 10 == 1 ? 0 : lastDigits % 10) {
                    case 1 -> "st";
                    case 2 -> "nd";
                    case 3 -> "rd";
                    default -> "th";
                });
    }
}
