package gangway.expression.template;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A parsed date and time template. Immutable. */
public final class DateTimeTemplate {
    /** Each alternative precedes its prefixes. */
    private static final String UPPER_CASE_KEYWORDS =
            "A[.]D[.]|A[.]M[.]|B[.]C[.]|P[.]M[.]|AD|AM|BC|PM|CC|DAY|DDD|DD|DY|D|FF[1-6]|FM|FX|HH24|HH12|HH|IDDD|ID|IW"
                    + "|IYYY|IYY|IY|I|J|MI|MM|MONTH|MON|MS|OF|Q|RM|SSSSS?|SS|TH|TM|TZH|TZM|TZ|US|WW|W|Y,YYY|Y{1,4}";

    private static final Pattern KEYWORDS =
            Pattern.compile("Day|Dy|Month|Mon|" + UPPER_CASE_KEYWORDS + "|" + Ascii.toLowerCase(UPPER_CASE_KEYWORDS));

    private static final Pattern TIME_KEYWORDS = Pattern.compile("[AP][.]?M[.]?|FF.|HH.*|MI|MS|US|SS+|OF|TZ.?");

    /** A token with its modifiers. {@code keyword} is in upper case, and empty for a literal. */
    record Item(
            TemplateToken token,
            String keyword,
            boolean isUnpadded,
            @Nullable TemplateToken ordinal,
            int digitCount) {
        Item(TemplateToken token, String keyword, boolean isUnpadded, @Nullable TemplateToken ordinal) {
            this(token, keyword, isUnpadded, ordinal, getDigitCount(keyword));
        }
    }

    final List<Item> items;

    private DateTimeTemplate(List<Item> items) {
        this.items = List.copyOf(items);
    }

    public static DateTimeTemplate parse(String template) {
        List<Item> items = new ArrayList<>();
        String prefix = "";
        for (TemplateToken token : TemplateToken.splitTemplate(template, KEYWORDS)) {
            String keyword = token.keyword();
            boolean isPrefix = keyword.equals("FM") || keyword.equals("TM");
            if (keyword.equals("TH")
                    && !items.isEmpty()
                    && !items.getLast().keyword().isEmpty()) {
                Item field = items.removeLast();
                items.add(new Item(field.token(), field.keyword(), field.isUnpadded(), token));
            } else if (!isPrefix) {
                boolean isUnpadded = prefix.equals("FM")
                        || (prefix.equals("TM") && (keyword.equals("MONTH") || keyword.equals("DAY")));
                items.add(new Item(token, keyword.equals("TH") ? "" : keyword, isUnpadded, null));
            }
            prefix = keyword;
        }
        return new DateTimeTemplate(items);
    }

    /** Returns whether the text of a timestamp depends only on its date. */
    public boolean usesOnlyDate() {
        return items.stream()
                .noneMatch(item -> TIME_KEYWORDS.matcher(item.keyword).matches());
    }

    /** Returns the number of digits of a numeric field, or 0 if {@code keyword} is not one. */
    static int getDigitCount(String keyword) {
        return switch (keyword) {
            case "Y", "YY", "YYY", "YYYY", "I", "IY", "IYY", "IYYY", "D", "DD", "DDD", "W", "WW", "Q", "J" ->
                keyword.length();
            case "ID" -> 1;
            case "HH", "HH12", "HH24", "MI", "SS", "MM", "IW", "CC" -> 2;
            case "MS", "IDDD" -> 3;
            case "SSSS", "SSSSS" -> 5;
            case "US" -> 6;
            default -> keyword.startsWith("FF") ? keyword.charAt(2) - '0' : 0;
        };
    }
}
