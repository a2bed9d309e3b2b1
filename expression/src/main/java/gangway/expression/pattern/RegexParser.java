package gangway.expression.pattern;

import static gangway.expression.pattern.RegexCursor.createError;

import gangway.expression.pattern.Automaton.Direction;
import gangway.expression.pattern.RegexNode.Alternation;
import gangway.expression.pattern.RegexNode.Assertion;
import gangway.expression.pattern.RegexNode.Group;
import gangway.expression.pattern.RegexNode.PositionPredicate;
import gangway.expression.pattern.RegexNode.Preference;
import gangway.expression.pattern.RegexNode.Repetition;
import gangway.expression.pattern.RegexNode.Sequence;
import gangway.expression.text.Utf8Slice;
import gangway.expression.text.Utf8Text;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Parses one of PostgreSQL's advanced regular expressions by recursive descent. */
final class RegexParser {
    private static final int MAX_BOUND = 255;
    private static final int MAX_DEPTH = 100;

    private static final Pattern COMMENT = Pattern.compile("\\(\\?#[^)]*\\)?");
    private static final Pattern EXPANDED_COMMENT = Pattern.compile(COMMENT + "|\\p{IsWhite_Space}+|#[^\n]*");
    private static final Pattern ANCHOR = Pattern.compile("[$^]|\\\\[AZmMyY]|\\[\\[:[<>]:]]");
    private static final Pattern LOOKAROUND = Pattern.compile("\\(\\?<?[=!]");
    private static final Pattern QUANTIFIER_START = Pattern.compile("[*+?]|\\{(?=\\d)");
    private static final Pattern EXPANDED_QUANTIFIER_START = Pattern.compile("[*+?]|\\{(?=\\s*\\d)");
    private static final Pattern BOUND = Pattern.compile("\\d{1,9}");

    private final RegexCursor cursor;
    private final RegexOptions options;
    private final AutomatonCache automata;
    private final CharacterSetParser setParser;
    private int groupCount;
    private int depth;
    private int lookaroundDepth;

    RegexParser(String source, RegexOptions options, AutomatonCache automata) {
        cursor = new RegexCursor(source);
        this.options = options;
        this.automata = automata;
        setParser = new CharacterSetParser(cursor, options);
    }

    RegexNode parsePattern() {
        if (options.isLiteral()) {
            List<RegexNode> characters = new ArrayList<>();
            while (!cursor.isAtEnd()) {
                characters.add(setParser.createLiteral(cursor.readCodePoint()));
            }
            return new Sequence(characters);
        }
        RegexNode pattern = parseAlternation();
        if (!cursor.isAtEnd()) {
            throw createError("parentheses () not balanced");
        }
        return pattern;
    }

    boolean ignoresCase() {
        return options.ignoresCase();
    }

    int getGroupCount() {
        return groupCount;
    }

    private RegexNode parseAlternation() {
        List<RegexNode> branches = new ArrayList<>();
        do {
            List<RegexNode> items = new ArrayList<>();
            for (skipComments(); !cursor.isAtEnd() && !cursor.isAt("|") && !cursor.isAt(")"); skipComments()) {
                items.add(parseItem());
            }
            branches.add(new Sequence(items));
        } while (cursor.acceptText("|"));
        return branches.size() == 1 ? branches.getFirst() : new Alternation(branches);
    }

    private RegexNode parseItem() {
        MatchResult anchor = cursor.acceptToken(ANCHOR);
        if (anchor != null) {
            return new Assertion(createAnchor(anchor.group()));
        }
        MatchResult lookaround = cursor.acceptToken(LOOKAROUND);
        return lookaround != null ? parseLookaround(lookaround.group()) : parseQuantifier(parseAtom());
    }

    private RegexNode parseAtom() {
        if (cursor.acceptToken(getQuantifierStart()) != null) {
            throw createError("quantifier operand invalid");
        }
        if (!cursor.acceptText("(")) {
            return setParser.parseSet();
        }
        if (cursor.acceptText("?:") || lookaroundDepth > 0) {
            return parseGroupBody();
        }
        int groupIndex = ++groupCount;
        return new Group(parseGroupBody(), groupIndex);
    }

    private RegexNode parseGroupBody() {
        if (++depth > MAX_DEPTH) {
            throw RegexCursor.createLimitError(MAX_DEPTH, "nested groups");
        }
        RegexNode body = parseAlternation();
        if (!cursor.acceptText(")")) {
            throw createError("parentheses () not balanced");
        }
        depth--;
        return body;
    }

    private RegexNode parseLookaround(String opening) {
        lookaroundDepth++;
        Automaton automaton =
                automata.compileNode(parseGroupBody(), opening.contains("<") ? Direction.BACKWARD : Direction.FORWARD);
        lookaroundDepth--;
        boolean isPositive = opening.endsWith("=");
        return new Assertion((text, position) -> automaton.matchesFrom(text, position) == isPositive);
    }

    private RegexNode parseQuantifier(RegexNode atom) {
        skipComments();
        MatchResult quantifier = cursor.acceptToken(getQuantifierStart());
        if (quantifier == null) {
            return atom;
        }
        String symbol = quantifier.group();
        int minCount = symbol.equals("+") ? 1 : 0;
        int maxCount = symbol.equals("?") ? 1 : Repetition.UNBOUNDED;
        boolean isFixedCount = false;
        if (symbol.equals("{")) {
            minCount = parseBound();
            isFixedCount = !cursor.acceptText(",");
            maxCount = isFixedCount ? minCount : parseBound();
            if (minCount > maxCount || !cursor.acceptText("}")) {
                throw createError("invalid repetition count(s)");
            }
        }
        Preference preference = cursor.acceptText("?") ? Preference.SHORTEST : Preference.LONGEST;
        return maxCount == 0
                ? RegexNode.EMPTY
                : new Repetition(atom, minCount, maxCount, isFixedCount ? Preference.NONE : preference);
    }

    private int parseBound() {
        skipComments();
        MatchResult digits = cursor.acceptToken(BOUND);
        if (digits == null) {
            return Repetition.UNBOUNDED;
        }
        int bound = Integer.parseInt(digits.group());
        if (bound > MAX_BOUND) {
            throw createError("invalid repetition count(s)");
        }
        skipComments();
        return bound;
    }

    private Pattern getQuantifierStart() {
        return options.isExpanded() ? EXPANDED_QUANTIFIER_START : QUANTIFIER_START;
    }

    private void skipComments() {
        MatchResult comment;
        do {
            comment = cursor.acceptToken(options.isExpanded() ? EXPANDED_COMMENT : COMMENT);
        } while (comment != null);
    }

    private PositionPredicate createAnchor(String symbol) {
        boolean isMultiline = options.isMultiline();
        return switch (symbol) {
            case "^" ->
                isMultiline
                        ? (text, position) -> position == text.getStart() || text.getBytes()[position - 1] == '\n'
                        : RegexNode.TextBoundary.START;
            case "$" ->
                isMultiline
                        ? (text, position) -> position == text.getEnd() || text.getBytes()[position] == '\n'
                        : RegexNode.TextBoundary.END;
            case "\\A" -> RegexNode.TextBoundary.START;
            case "\\Z" -> RegexNode.TextBoundary.END;
            case "\\y" -> (text, position) -> followsWord(text, position) != precedesWord(text, position);
            case "\\Y" -> (text, position) -> followsWord(text, position) == precedesWord(text, position);
            case "\\m", "[[:<:]]" -> (text, position) -> !followsWord(text, position) && precedesWord(text, position);
            default -> (text, position) -> followsWord(text, position) && !precedesWord(text, position);
        };
    }

    private static boolean followsWord(Utf8Slice text, int position) {
        return position > text.getStart()
                && CharacterClasses.isWordCharacter(
                        text.getCodePointAt(Utf8Text.findPreviousCodePoint(text.getBytes(), position)));
    }

    private static boolean precedesWord(Utf8Slice text, int position) {
        return position < text.getEnd() && CharacterClasses.isWordCharacter(text.getCodePointAt(position));
    }
}
