package gangway.expression.pattern;

import gangway.expression.Checkpoints;
import java.util.ArrayList;
import java.util.List;

/** Translates {@code SIMILAR TO} patterns to regular expressions. */
public final class SimilarPatterns {
    private SimilarPatterns() {}

    /** The text between two escaped double quotes becomes the only capturing group, for {@code substring}. */
    public static String convertToRegex(String pattern, String escape) {
        int escapeCodePoint = LikePattern.getEscapeCodePoint(escape);
        List<StringBuilder> parts = new ArrayList<>(List.of(new StringBuilder()));
        boolean isEscaped = false;
        int bracketDepth = 0;
        int stepCount = 0;
        for (var codePoints = pattern.codePoints().iterator(); codePoints.hasNext(); ) {
            int codePoint = codePoints.nextInt();
            stepCount = Checkpoints.passIfDue(stepCount + 1);
            StringBuilder part = parts.getLast();
            if (isEscaped && codePoint == '"' && bracketDepth == 0) {
                parts.add(new StringBuilder());
            } else if (isEscaped || (codePoint == '\\' && codePoint != escapeCodePoint)) {
                part.append('\\').appendCodePoint(codePoint);
            } else if (codePoint != escapeCodePoint) {
                part.append(bracketDepth > 0 ? Character.toString(codePoint) : translateCharacter(codePoint));
                bracketDepth = Math.max(0, bracketDepth + (codePoint == '[' ? 1 : 0) - (codePoint == ']' ? 1 : 0));
            }
            isEscaped = !isEscaped && codePoint == escapeCodePoint;
        }
        if (parts.size() > 3) {
            throw RegexCursor.createError("a SQL pattern may contain at most two escape-double-quote separators");
        }
        if (parts.size() == 1) {
            return "^(?:" + parts.getFirst() + ")$";
        }
        // The quantifiers make the first part match as little as possible, and the second as much as possible.
        return "^(?:%s){1,1}?(%s){1,1}(?:%s)$"
                .formatted(parts.get(0), parts.get(1), parts.size() > 2 ? parts.get(2) : "");
    }

    private static String translateCharacter(int codePoint) {
        return switch (codePoint) {
            case '%' -> ".*";
            case '_' -> ".";
            case '(' -> "(?:";
            case '.', '^', '$' -> "\\" + (char) codePoint;
            default -> Character.toString(codePoint);
        };
    }
}
