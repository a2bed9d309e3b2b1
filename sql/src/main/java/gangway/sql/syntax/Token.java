package gangway.sql.syntax;

/**
 * A lexical token.
 *
 * @param value the text after case folding and unescaping
 * @param start the index of the first {@code char} in the source text
 * @param end the index after the last {@code char}
 */
record Token(Kind kind, String value, int start, int end, int position) {
    enum Kind {
        /** A keyword or an unquoted identifier. */
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        NUMBER,
        PARAMETER,
        OPERATOR,
        PUNCTUATION,
        END
    }

    /** Returns the value of a word, operator or punctuation token, and the empty string for any other. */
    String getSyntax() {
        return kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION ? value : "";
    }

    boolean matches(String syntax) {
        return getSyntax().equals(syntax);
    }

    /** Returns whether this is an identifier or any keyword. */
    boolean isLabel() {
        return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
    }

    /** Returns whether this can name a column or table. */
    boolean isIdentifier() {
        return isLabel() && !Keywords.isReserved(getSyntax());
    }
}
