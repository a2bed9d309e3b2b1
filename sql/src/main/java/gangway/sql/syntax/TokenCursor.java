package gangway.sql.syntax;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.sql.syntax.Token.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** The parsers' shared position in the tokens of one statement, with the productions for names and lists. */
final class TokenCursor {
    private static final String DATABASE_NAME = "gangway";

    private final String sql;
    private final List<Token> tokens = new ArrayList<>();
    /** For the index of an opening parenthesis, the index of its closing one; 0 if it has none. */
    private final int[] closingIndexes;

    private int index;
    private int recursionDepth;
    /** The height of the highest tree that the innermost {@link #parseNested} call has parsed so far. */
    private int treeHeight;

    TokenCursor(String sql) {
        this.sql = sql;
        Lexer lexer = new Lexer(sql);
        Kind kind;
        do {
            kind = lexer.scanToken();
            tokens.add(new Token(kind, lexer.decodeValue(), lexer.getStart(), lexer.getEnd(), lexer.getPosition()));
        } while (kind != Kind.END);
        closingIndexes = new int[tokens.size()];
        Deque<Integer> openingIndexes = new ArrayDeque<>();
        for (int tokenIndex = 0; tokenIndex < tokens.size(); tokenIndex++) {
            if (tokens.get(tokenIndex).matches("(")) {
                openingIndexes.push(tokenIndex);
                checkDepth(openingIndexes.size());
            } else if (tokens.get(tokenIndex).matches(")") && !openingIndexes.isEmpty()) {
                closingIndexes[openingIndexes.pop()] = tokenIndex;
            }
        }
    }

    Token peek() {
        return peek(0);
    }

    Token peek(int distance) {
        return tokens.get(Math.min(index + distance, tokens.size() - 1));
    }

    /** Returns the token after the parenthesis that closes the one at {@code distance}. */
    Token peekAfterParentheses(int distance) {
        int closingIndex = closingIndexes[index + distance];
        return closingIndex == 0 ? tokens.getLast() : tokens.get(closingIndex + 1);
    }

    Token next() {
        Token token = peek();
        index++;
        return token;
    }

    int getPosition() {
        return peek().position();
    }

    /** Returns whether the next tokens are the keywords or symbols in {@code sequence}. */
    boolean isAt(String... sequence) {
        for (int distance = 0; distance < sequence.length; distance++) {
            if (!peek(distance).matches(sequence[distance])) {
                return false;
            }
        }
        return true;
    }

    boolean isAtAny(String... alternatives) {
        return Arrays.asList(alternatives).contains(peek().getSyntax());
    }

    /** Returns whether a {@code DISTRIBUTED} or {@code CLUSTER BY} clause is next, whose first word could otherwise be read as an alias. */
    boolean isAtDistribution() {
        return isAt("cluster", "by")
                || (isAt("distributed")
                        && Set.of("by", "replicated", "randomly").contains(peek(1).getSyntax()));
    }

    boolean isAtStatementEnd() {
        return peek().kind() == Kind.END || isAt(";");
    }

    /** Consumes {@code sequence} if all of it is next. */
    boolean accept(String... sequence) {
        boolean isPresent = isAt(sequence);
        index += isPresent ? sequence.length : 0;
        return isPresent;
    }

    boolean acceptAny(String... alternatives) {
        boolean isPresent = isAtAny(alternatives);
        index += isPresent ? 1 : 0;
        return isPresent;
    }

    void expect(String... sequence) {
        for (String syntax : sequence) {
            expectAny(syntax);
        }
    }

    String expectAny(String... alternatives) {
        return expectToken(isAtAny(alternatives));
    }

    private String expectToken(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
        return next().value();
    }

    /** Throws 0A000 if {@code sequence} is next. */
    void rejectFeature(String... sequence) {
        if (isAt(sequence)) {
            throw createUnsupported(Ascii.toUpperCase(String.join(" ", sequence)));
        }
    }

    String parseIdentifier() {
        return expectToken(peek().isIdentifier());
    }

    String parseLabel() {
        return expectToken(peek().isLabel());
    }

    String parseString() {
        return expectToken(peek().kind() == Kind.STRING);
    }

    long parseUnsignedInteger() {
        return Long.parseLong(expectToken(peek().kind() == Kind.NUMBER && Longs.tryParse(peek().value()) != null));
    }

    /** Parses the value of an option or setting: a word, a string or a signed number. */
    String parseOptionValue() {
        if (isAtAny("+", "-")) {
            return (next().matches("-") ? "-" : "") + expectToken(peek().kind() == Kind.NUMBER);
        }
        return expectToken(peek().isLabel() || peek().kind() == Kind.STRING || peek().kind() == Kind.NUMBER);
    }

    /** Parses {@code (name [=] [value], ...)}. */
    List<Option> parseOptions() {
        return parseParenthesizedList(() -> {
            int position = getPosition();
            String name = normalizeOptionName(parseLabel());
            boolean hasValue = accept("=") || !isAtAny(",", ")");
            return new Option(name, hasValue ? parseOptionValues() : List.of(), position);
        });
    }

    static String normalizeOptionName(String name) {
        return name.equals("analyse") ? "analyze" : name;
    }

    private List<String> parseOptionValues() {
        if (isAt("(")) {
            return parseParenthesizedList(this::parseOptionValue);
        }
        return List.of(accept("*") ? "*" : parseOptionValue());
    }

    /** Parses {@code [[database.]schema.]name}, and drops the database. */
    ObjectName parseQualifiedName() {
        int position = getPosition();
        List<String> parts = new ArrayList<>(List.of(parseIdentifier()));
        while (accept(".")) {
            parts.add(parseLabel());
        }
        return createQualifiedName(parts, position);
    }

    static ObjectName createQualifiedName(List<String> parts, int position) {
        if (parts.size() == 3 && parts.getFirst().equals(DATABASE_NAME)) {
            return new ObjectName(List.copyOf(parts.subList(1, 3)), position);
        }
        if (parts.size() > 2) {
            throw SqlText.createUnsupported("cross-database reference " + String.join(".", parts), position);
        }
        return new ObjectName(List.copyOf(parts), position);
    }

    /** Parses a parenthesized list of identifiers if one is next. */
    List<String> parseOptionalColumnNames() {
        return isAt("(") ? parseColumnNames() : List.of();
    }

    List<String> parseColumnNames() {
        return parseParenthesizedList(this::parseIdentifier);
    }

    <T> List<T> parseList(Supplier<T> itemParser) {
        List<T> items = new ArrayList<>();
        do {
            items.add(itemParser.get());
        } while (accept(","));
        return List.copyOf(items);
    }

    <T> List<T> parseParenthesizedList(Supplier<T> itemParser) {
        return parseParenthesized(() -> parseList(itemParser));
    }

    <T> T parseParenthesized(Supplier<T> parser) {
        expect("(");
        T result = parser.get();
        expect(")");
        return result;
    }

    /** Runs {@code parser} and returns the source text that it consumed. */
    String captureText(Runnable parser) {
        Token first = peek();
        parser.run();
        return getTextFrom(first);
    }

    NestedStatement captureStatement(Supplier<Statement> parser) {
        Token first = peek();
        Statement statement = parseNested(parser);
        return new NestedStatement(statement, getTextFrom(first), first.position() - 1);
    }

    /** Returns the source text with spaces in place of the tokens from {@code first} to {@code last}. */
    String getTextWithout(Token first, Token last) {
        return sql.substring(0, first.start())
                + " ".repeat(sql.codePointCount(first.start(), last.end()))
                + sql.substring(last.end());
    }

    /** Skips the rest of the statement. */
    void skipToStatementEnd() {
        while (!isAtStatementEnd()) {
            next();
        }
    }

    int getIndex() {
        return index;
    }

    /** Returns to an earlier result of {@link #getIndex}. */
    void setIndex(int earlierIndex) {
        index = earlierIndex;
    }

    private String getTextFrom(Token first) {
        return sql.substring(first.start(), peek(-1).end());
    }

    /** Runs a recursive production within the nesting limit. */
    <T> T parseNested(Supplier<T> parser) {
        checkDepth(++recursionDepth);
        int siblingHeight = treeHeight;
        treeHeight = 0;
        T result = parser.get();
        addTreeLevel();
        treeHeight = Math.max(treeHeight, siblingHeight);
        recursionDepth--;
        return result;
    }

    /** Counts a node that a loop puts above the tree parsed so far, as in {@code a + b + c}. */
    void addTreeLevel() {
        checkDepth(++treeHeight);
    }

    private static void checkDepth(int depth) {
        if (depth > SqlParser.MAX_NESTING_DEPTH) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "statement exceeds the maximum nesting depth of " + SqlParser.MAX_NESTING_DEPTH);
        }
    }

    SqlException createSyntaxError() {
        return SqlText.createSyntaxError("syntax error", sql.substring(peek().start(), peek().end()), getPosition());
    }

    SqlException createUnsupported(String feature) {
        return SqlText.createUnsupported(feature, getPosition());
    }
}
