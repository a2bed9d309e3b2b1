package gangway.expression.pattern;

import com.google.common.base.CharMatcher;
import java.util.HexFormat;
import java.util.function.IntPredicate;

/** The POSIX character classes, as PostgreSQL's built-in {@code C.UTF-8} locale defines them. */
final class CharacterClasses {
    private CharacterClasses() {}

    static IntPredicate getPredicate(String className, boolean ignoresCase) {
        return switch (className) {
            case "alnum" -> codePoint -> codePoint != '_' && isWordCharacter(codePoint);
            case "alpha" -> Character::isAlphabetic;
            case "ascii" -> codePoint -> codePoint < 128;
            case "blank" -> codePoint -> codePoint == ' ' || codePoint == '\t';
            case "cntrl" -> Character::isISOControl;
            case "digit" -> CharacterClasses::isDigit;
            case "graph" -> CharacterClasses::isGraphic;
            case "lower" -> ignoresCase ? Character::isAlphabetic : Character::isLowerCase;
            case "print" ->
                codePoint -> isGraphic(codePoint) || Character.getType(codePoint) == Character.SPACE_SEPARATOR;
            case "punct" -> CharacterClasses::isPunctuation;
            case "space" -> CharacterClasses::isSpace;
            case "upper" -> ignoresCase ? Character::isAlphabetic : Character::isUpperCase;
            case "word" -> CharacterClasses::isWordCharacter;
            case "xdigit" -> HexFormat::isHexDigit;
            default -> throw RegexCursor.createError("invalid character class");
        };
    }

    static boolean isDigit(int codePoint) {
        return codePoint >= '0' && codePoint <= '9';
    }

    static boolean isWordCharacter(int codePoint) {
        return codePoint == '_' || isDigit(codePoint) || Character.isAlphabetic(codePoint);
    }

    static boolean isSpace(int codePoint) {
        return Character.isBmpCodePoint(codePoint) && CharMatcher.whitespace().matches((char) codePoint);
    }

    private static boolean isGraphic(int codePoint) {
        return Character.isDefined(codePoint) && !Character.isISOControl(codePoint) && !isSpace(codePoint);
    }

    /** The general categories of punctuation and symbols have the highest numbers. */
    private static boolean isPunctuation(int codePoint) {
        return Character.getType(codePoint) >= Character.DASH_PUNCTUATION && !Character.isAlphabetic(codePoint);
    }
}
