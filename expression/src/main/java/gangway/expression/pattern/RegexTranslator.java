package gangway.expression.pattern;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.value.Texts;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Translates one of PostgreSQL's advanced regular expressions to RE2's syntax, and refuses what RE2 cannot express. */
final class RegexTranslator {
    private static final int MAX_BOUND = 255;
    private static final int MAX_DEPTH = 100;
    /** The most atoms after bounds are expanded, which limits the automaton's memory and its time per character. */
    private static final int MAX_SIZE = 5000;

    private static final String WORD_CHARACTERS = "\\pL0-9_";
    private static final Pattern BOUND = Pattern.compile("(\\d{1,3})(?:,(\\d{1,3})?)?}");
    private static final Pattern CODE_ESCAPE =
            Pattern.compile("x(\\p{XDigit}{1,6})|u(\\p{XDigit}{4})|U00(\\p{XDigit}{6})");

    final StringBuilder output = new StringBuilder();
    boolean hasWordBoundary;
    boolean hasGreedyPart;
    /** Whether the first quantifier is non-greedy, which makes PostgreSQL prefer the shortest overall match. */
    boolean prefersShortest;

    private final String pattern;
    private final boolean excludesNewline;
    private final boolean isExpanded;
    private int position;

    RegexTranslator(String pattern, boolean excludesNewline, boolean isExpanded) {
        this.pattern = pattern;
        this.excludesNewline = excludesNewline;
        this.isExpanded = isExpanded;
        translateAlternatives(0);
        if (position < pattern.length()) {
            throw createError("parentheses () not balanced");
        }
    }

    static SqlException createError(String reason) {
        return new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
    }

    /** Translates up to a closing parenthesis or the end, and returns the expanded size. */
    private int translateAlternatives(int depth) {
        int size = 0;
        while (position < pattern.length() && pattern.charAt(position) != ')') {
            if (isExpanded && Texts.isWhitespace(pattern.charAt(position))) {
                position++;
            } else if (isExpanded && acceptText("#")) {
                int lineEnd = pattern.indexOf('\n', position);
                position = lineEnd < 0 ? pattern.length() : lineEnd;
            } else if (copyText("|")) {
                hasGreedyPart = true;
                size++;
            } else {
                size += translateAtom(depth) * translateQuantifier();
            }
            if (size > MAX_SIZE) {
                throw createError("regular expression is too complex");
            }
        }
        return size;
    }

    private int translateAtom(int depth) {
        if (copyText("(")) {
            return translateGroup(depth + 1);
        }
        if (copyText("[")) {
            translateBracket();
        } else if (acceptText("\\")) {
            output.append(translateEscape(false));
        } else if ("*+?".indexOf(pattern.charAt(position)) >= 0) {
            throw createError("quantifier operand invalid");
        } else if (acceptText("{")) {
            output.append("\\{");
        } else {
            output.appendCodePoint(readCodePoint());
        }
        return 1;
    }

    private int translateGroup(int depth) {
        if (acceptText("?=") || acceptText("?!") || acceptText("?<=") || acceptText("?<!")) {
            throw SqlException.createUnsupported("lookahead or lookbehind in a regular expression");
        }
        if (depth > MAX_DEPTH) {
            throw createError("regular expression is too complex");
        }
        copyText("?:");
        int start = output.length();
        int size = translateAlternatives(depth);
        sortLiteralAlternatives(start);
        if (!copyText(")")) {
            throw createError("parentheses () not balanced");
        }
        return size + 1;
    }

    /** A group captures its longest alternative in PostgreSQL and its first in RE2, so the longest must come first. */
    private void sortLiteralAlternatives(int start) {
        String group = output.substring(start);
        if (CharMatcher.anyOf("()[]{}*+?\\^$").matchesNoneOf(group)) {
            output.setLength(start);
            output.append(Splitter.on('|')
                    .splitToStream(group)
                    .sorted(Comparator.comparingInt(String::length).reversed())
                    .collect(Collectors.joining("|")));
        }
    }

    /** Returns the number of copies of the preceding atom that the quantifier, if there is one, expands to. */
    private int translateQuantifier() {
        int copyCount = 1;
        if (pattern.startsWith("{", position)
                && position + 1 < pattern.length()
                && Character.isDigit(pattern.charAt(position + 1))) {
            Matcher bound = BOUND.matcher(pattern).region(position + 1, pattern.length());
            copyCount = bound.lookingAt()
                    ? Math.max(Integer.parseInt(bound.group(bound.group(2) == null ? 1 : 2)), 1)
                    : Integer.MAX_VALUE;
            if (copyCount > MAX_BOUND) {
                throw createError("invalid repetition count(s)");
            }
            copyText("{" + bound.group());
            if (!bound.group().contains(",")) {
                copyText("?");
                return copyCount;
            }
        } else if (!copyText("*") && !copyText("+") && !copyText("?")) {
            return 1;
        }
        if (copyText("?")) {
            prefersShortest |= !hasGreedyPart;
        } else {
            hasGreedyPart = true;
        }
        return copyCount;
    }

    private void translateBracket() {
        if (copyText("^") && excludesNewline) {
            output.append("\\n-\\n");
        }
        if (acceptText("]")) {
            output.append("\\]");
        }
        while (!copyText("]")) {
            if (position == pattern.length()) {
                throw createError("brackets [] not balanced");
            } else if (acceptText("[:")) {
                output.append(translateNamedClass());
            } else if (acceptText("[.") || acceptText("[=")) {
                throw SqlException.createUnsupported("a collating element in a regular expression");
            } else if (acceptText("\\")) {
                output.append(translateEscape(true));
            } else {
                output.appendCodePoint(readCodePoint());
            }
        }
    }

    private String translateNamedClass() {
        int end = pattern.indexOf(":]", position);
        if (end < 0) {
            throw createError("brackets [] not balanced");
        }
        String name = pattern.substring(position, end);
        position = end + 2;
        return switch (name) {
            case "alpha" -> "\\pL";
            case "alnum" -> "\\pL0-9";
            case "upper" -> "\\p{Lu}";
            case "lower" -> "\\p{Ll}";
            case "print" -> "\\P{Cc}";
            case "graph" -> "\\pL\\pM\\pN\\pP\\pS";
            case "punct" -> "\\pP\\pS";
            case "word" -> WORD_CHARACTERS;
            default -> "[:" + name + ":]";
        };
    }

    private String translateEscape(boolean isInBracket) {
        if (position == pattern.length()) {
            throw createError("invalid escape \\ sequence");
        }
        Matcher code = CODE_ESCAPE.matcher(pattern).region(position, pattern.length());
        if (code.lookingAt()) {
            position = code.end();
            return "\\x{" + code.group().substring(1) + "}";
        }
        int letter = readCodePoint();
        return switch (letter) {
            case 'a', 'f', 'n', 'r', 't', 'v', 'd', 'D', 'A' -> "\\" + (char) letter;
            case 's' -> isInBracket ? "[:space:]" : "[[:space:]]";
            case 'S' -> isInBracket ? "[:^space:]" : "[^[:space:]]";
            case 'w' -> isInBracket ? WORD_CHARACTERS : "[" + WORD_CHARACTERS + "]";
            case 'W' ->
                isInBracket
                        ? "\\x00-/:-@\\[-\\^`{-\\x7f\\pZ\\pS\\p{Pd}\\p{Ps}\\p{Pe}\\p{Pi}\\p{Pf}\\p{Po}"
                        : "[^" + WORD_CHARACTERS + "]";
            case 'b' -> "\\x08";
            case 'B' -> "\\\\";
            case 'e' -> "\\x1b";
            case 'Z' -> "\\z";
            case 'y', 'Y', 'm', 'M' -> translateWordBoundary(letter);
            default -> {
                if (Character.isDigit(letter) || letter == 'c') {
                    throw SqlException.createUnsupported(
                            "a back reference, octal escape or control escape in a regular expression");
                }
                if (letter < 128 && Character.isLetter(letter)) {
                    throw createError("invalid escape \\ sequence");
                }
                yield "\\x{" + Integer.toHexString(letter) + "}";
            }
        };
    }

    /** RE2 has only the undirected boundary, which equals a directed one next to a required word character. */
    private String translateWordBoundary(int letter) {
        boolean isEquivalent = switch (letter) {
            case 'm' -> pattern.substring(position).matches("(?s)(\\w|\\\\[wd])(?![*?{]).*");
            case 'M' -> pattern.substring(0, position - 2).matches("(?s).*((?<!\\\\)\\w|\\\\[wd])\\+?");
            default -> true;
        };
        if (!isEquivalent) {
            throw SqlException.createUnsupported(
                    "\\m or \\M that is not next to a word character in a regular expression");
        }
        hasWordBoundary = true;
        return letter == 'Y' ? "\\B" : "\\b";
    }

    private int readCodePoint() {
        int codePoint = pattern.codePointAt(position);
        position += Character.charCount(codePoint);
        return codePoint;
    }

    private boolean acceptText(String text) {
        boolean isPresent = pattern.startsWith(text, position);
        position += isPresent ? text.length() : 0;
        return isPresent;
    }

    private boolean copyText(String text) {
        boolean isPresent = acceptText(text);
        output.append(isPresent ? text : "");
        return isPresent;
    }
}
