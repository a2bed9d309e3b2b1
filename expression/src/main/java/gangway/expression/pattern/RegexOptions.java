package gangway.expression.pattern;

import com.google.common.base.CharMatcher;
import gangway.columnar.SqlException;
import gangway.expression.Checkpoints;
import gangway.expression.value.ValueErrors;

/**
 * The meaning of PostgreSQL's option letters.
 *
 * @param excludesNewline whether a dot and a negated bracket expression do not match a newline
 * @param isMultiline whether the anchors also match next to a newline
 * @param isExpanded whether white space and comments in the pattern are ignored
 */
record RegexOptions(
        boolean ignoresCase, boolean excludesNewline, boolean isMultiline, boolean isExpanded, boolean isLiteral) {
    static final CharMatcher LETTERS = CharMatcher.anyOf("bceimnpqstwx");

    static RegexOptions parseLetters(String letters) {
        int invalidIndex = LETTERS.negate().indexIn(Checkpoints.wrapText(letters));
        if (invalidIndex >= 0) {
            throw ValueErrors.createInvalidParameter("invalid regular expression option: \"%s\""
                    .formatted(Character.toString(letters.codePointAt(invalidIndex))));
        }
        if (letters.contains("b") || letters.contains("e")) {
            throw SqlException.createUnsupported("the basic or extended POSIX syntax of regular expressions");
        }
        char newlineMode = findLastLetter(letters, "snmpw");
        return new RegexOptions(
                findLastLetter(letters, "ci") == 'i',
                newlineMode != 's' && newlineMode != 'w',
                newlineMode != 's' && newlineMode != 'p',
                findLastLetter(letters, "tx") == 'x',
                letters.contains("q"));
    }

    /** Returns the last of {@code letters} that is among {@code choices}, or else the first choice. */
    private static char findLastLetter(String letters, String choices) {
        int index = CharMatcher.anyOf(choices).lastIndexIn(Checkpoints.wrapText(letters));
        return index < 0 ? choices.charAt(0) : letters.charAt(index);
    }
}
