package gangway.coordinator.external;

import com.google.common.base.CharMatcher;
import java.util.BitSet;
import java.util.regex.Pattern;

/**
 * Selects objects by their keys. {@code *} and {@code ?} match within a name, {@code **} also matches slashes, and a final slash stands for
 * all that is under it. As for {@code gangway load}, no wildcard selects a name such as {@code _SUCCESS} or {@code .part.crc}.
 */
final class KeyPattern {
    private static final CharMatcher WILDCARDS = CharMatcher.anyOf("*?");
    private static final Pattern HIDDEN_NAME = Pattern.compile("(^|/)(\\.|_[^=/]*(/|$))");

    /** The part before the first wildcard. */
    final String prefix;

    private final String pattern;

    KeyPattern(String text) {
        pattern = text.isEmpty() || text.endsWith("/") ? text + "**" : text;
        prefix = hasWildcard(pattern) ? pattern.substring(0, WILDCARDS.indexIn(pattern)) : pattern;
    }

    static boolean hasWildcard(String text) {
        return WILDCARDS.matchesAnyOf(text);
    }

    boolean isSingleKey() {
        return prefix.equals(pattern);
    }

    /** Follows all positions in the pattern at once, so that no pattern takes exponential time. */
    boolean matchesKey(String key) {
        if (isSingleKey()) {
            return key.equals(pattern);
        }
        if (!key.startsWith(prefix)
                || key.endsWith("/")
                || HIDDEN_NAME
                        .matcher(key.substring(prefix.lastIndexOf('/') + 1))
                        .find()) {
            return false;
        }
        BitSet positions = new BitSet();
        addPosition(positions, prefix.length());
        for (int codePoint : key.substring(prefix.length()).codePoints().toArray()) {
            BitSet nextPositions = new BitSet();
            positions.stream().filter(position -> position < pattern.length()).forEach(position -> {
                int expected = pattern.codePointAt(position);
                if (expected == '*' && (codePoint != '/' || pattern.startsWith("**", position))) {
                    addSkippedStars(nextPositions, position);
                } else if (expected == '?' ? codePoint != '/' : expected == codePoint) {
                    addPosition(nextPositions, position + Character.charCount(expected));
                }
            });
            positions = nextPositions;
        }
        return positions.get(pattern.length());
    }

    /** {@code **} and its slash may stand for no directory. */
    private void addPosition(BitSet positions, int position) {
        addSkippedStars(positions, position);
        for (int next = position; pattern.startsWith("**/", next); next += 3) {
            addSkippedStars(positions, next + 3);
        }
    }

    private void addSkippedStars(BitSet positions, int position) {
        positions.set(position);
        for (int next = position; pattern.startsWith("*", next); next++) {
            positions.set(next + 1);
        }
    }
}
