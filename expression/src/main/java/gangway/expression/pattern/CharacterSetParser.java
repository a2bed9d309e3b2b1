package gangway.expression.pattern;

import static gangway.expression.pattern.RegexCursor.createError;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import gangway.columnar.SqlException;
import gangway.expression.Checkpoints;
import gangway.expression.pattern.RegexNode.CharacterSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the atoms of a regular expression that match one character. */
final class CharacterSetParser {
    private static final Pattern CLASS_ESCAPE = Pattern.compile("\\\\[dswDSW]");
    private static final Pattern NAMED_CLASS = Pattern.compile("\\[:(.*?):]");
    private static final Pattern HEXADECIMAL_ESCAPE =
            Pattern.compile("x0*\\p{XDigit}{1,7}(?!\\p{XDigit})|u\\p{XDigit}{4}|U0\\p{XDigit}{7}");
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("0[0-7]{0,2}");

    private final RegexCursor cursor;
    private final RegexOptions options;
    private int stepCount;

    CharacterSetParser(RegexCursor cursor, RegexOptions options) {
        this.cursor = cursor;
        this.options = options;
    }

    CharacterSet parseSet() {
        if (cursor.acceptText(".")) {
            return new CharacterSet(negateSet(_ -> false));
        }
        if (cursor.acceptText("[")) {
            return new CharacterSet(cursor.acceptText("^") ? negateSet(parseBracketItems()) : parseBracketItems());
        }
        IntPredicate characterClass = acceptClassEscape();
        return characterClass != null ? new CharacterSet(characterClass) : createLiteral(parseCharacter());
    }

    CharacterSet createLiteral(int literal) {
        int lower = options.ignoresCase() ? Character.toLowerCase(literal) : literal;
        int upper = options.ignoresCase() ? Character.toUpperCase(literal) : literal;
        boolean hasOneForm =
                Character.isValidCodePoint(lower) && (!options.ignoresCase() || Character.toLowerCase(upper) == lower);
        return new CharacterSet(
                codePoint -> codePoint == lower || codePoint == upper, hasOneForm ? lower : CharacterSet.NO_LITERAL);
    }

    private IntPredicate negateSet(IntPredicate set) {
        return codePoint -> !set.test(codePoint) && !(codePoint == '\n' && options.excludesNewline());
    }

    private IntPredicate parseBracketItems() {
        RangeSet<Integer> ranges = TreeRangeSet.create();
        List<IntPredicate> items = new ArrayList<>(List.of(ranges::contains));
        do {
            IntPredicate characterClass = acceptBracketClass();
            if (characterClass == null) {
                int first = parseRangeBound();
                addRange(first, acceptRangeOperator() ? parseRangeBound() : first, ranges);
            } else {
                items.add(characterClass);
            }
            if (acceptRangeOperator()) {
                throw createError("invalid character range");
            }
        } while (!cursor.acceptText("]"));
        return codePoint -> items.stream().anyMatch(item -> item.test(codePoint));
    }

    private boolean acceptRangeOperator() {
        return !cursor.isAt("-]") && cursor.acceptText("-");
    }

    private int parseRangeBound() {
        if (cursor.isAt("[.") || cursor.isAt("[=")) {
            throw SqlException.createUnsupported("a collating element in a regular expression");
        }
        if (acceptBracketClass() != null) {
            throw createError("invalid character range");
        }
        if (cursor.isAtEnd() || cursor.isAt("[:")) {
            throw createError("brackets [] not balanced");
        }
        return parseCharacter();
    }

    private void addRange(int first, int last, RangeSet<Integer> ranges) {
        if (first > last) {
            throw createError("invalid character range");
        }
        ranges.add(Range.closed(first, last));
        if (!options.ignoresCase()) {
            return;
        }
        stepCount = Checkpoints.passIfDue(stepCount + last - first);
        for (int codePoint = first; codePoint <= Math.min(last, Character.MAX_CODE_POINT); codePoint++) {
            for (int variant : new int[] {Character.toLowerCase(codePoint), Character.toUpperCase(codePoint)}) {
                if (variant < first || variant > last) {
                    ranges.add(Range.singleton(variant));
                }
            }
        }
    }

    private @Nullable IntPredicate acceptBracketClass() {
        MatchResult name = cursor.acceptToken(NAMED_CLASS);
        return name == null ? acceptClassEscape() : CharacterClasses.getPredicate(name.group(1), options.ignoresCase());
    }

    private @Nullable IntPredicate acceptClassEscape() {
        MatchResult escape = cursor.acceptToken(CLASS_ESCAPE);
        if (escape == null) {
            return null;
        }
        char letter = escape.group().charAt(1);
        IntPredicate characterClass = switch (Character.toLowerCase(letter)) {
            case 'd' -> CharacterClasses::isDigit;
            case 's' -> CharacterClasses::isSpace;
            default -> CharacterClasses::isWordCharacter;
        };
        return Character.isUpperCase(letter) ? characterClass.negate() : characterClass;
    }

    private int parseCharacter() {
        if (!cursor.acceptText("\\")) {
            return cursor.readCodePoint();
        }
        MatchResult hexadecimal = cursor.acceptToken(HEXADECIMAL_ESCAPE);
        if (hexadecimal != null) {
            return Integer.parseInt(hexadecimal.group().substring(1), 16);
        }
        MatchResult octal = cursor.acceptToken(OCTAL_ESCAPE);
        if (octal != null) {
            return Integer.parseInt(octal.group(), 8);
        }
        int letter = readEscapedCodePoint();
        if (CharacterClasses.isDigit(letter)) {
            throw SqlException.createUnsupported("a back reference in a regular expression");
        }
        return switch (letter) {
            case 'a' -> 0x07;
            case 'b' -> '\b';
            case 'B' -> '\\';
            case 'c' -> readEscapedCodePoint() & 0x1F;
            case 'e' -> 0x1B;
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'v' -> 0x0B;
            default -> {
                if (letter < 128 && Character.isLetter(letter)) {
                    throw createError("invalid escape \\ sequence");
                }
                yield letter;
            }
        };
    }

    private int readEscapedCodePoint() {
        if (cursor.isAtEnd()) {
            throw createError("invalid escape \\ sequence");
        }
        return cursor.readCodePoint();
    }
}
