package gangway.sql.syntax;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Replaces tokens of a SQL text, and keeps its spacing and comments. */
public final class SqlEditor {
    private final String sql;
    private final List<Token> tokens = new ArrayList<>();
    private final Map<Integer, Integer> tokenIndexesByPosition = new HashMap<>();
    private final Map<Integer, Replacement> replacementsByStart = new TreeMap<>();

    private record Replacement(int end, String text) {}

    public SqlEditor(String sql) {
        this.sql = sql;
        Lexer lexer = new Lexer(sql);
        for (Token.Kind kind = lexer.scanToken(); kind != Token.Kind.END; kind = lexer.scanToken()) {
            tokenIndexesByPosition.put(lexer.getPosition(), tokens.size());
            tokens.add(new Token(kind, lexer.decodeValue(), lexer.getStart(), lexer.getEnd(), lexer.getPosition()));
        }
    }

    /** Returns how often {@code value} occurs as an identifier, keyword or operator. */
    public long countTokens(String value) {
        return tokens.stream()
                .filter(token ->
                        token.kind() != Token.Kind.STRING && token.value().equals(value))
                .count();
    }

    public boolean containsQualifiedName(String qualifier, String name) {
        return IntStream.range(2, tokens.size())
                .anyMatch(index -> tokens.get(index - 2).value().equals(qualifier)
                        && tokens.get(index - 1).matches(".")
                        && tokens.get(index).value().equals(name));
    }

    /** Returns whether the value of a string literal satisfies {@code predicate}. */
    public boolean containsString(Predicate<String> predicate) {
        return tokens.stream().anyMatch(token -> token.kind() == Token.Kind.STRING && predicate.test(token.value()));
    }

    /** Replaces the first {@code partCount} parts of the dotted name at {@code position}. */
    public void replaceQualifier(int position, int partCount, String text) {
        int index = getTokenIndex(position);
        replaceTokens(index, index + 2 * (partCount - 1), text);
    }

    public void replaceName(ObjectName name, String text) {
        replaceTokens(getTokenIndex(name.position()), findLastPartIndex(name), text);
    }

    public void replaceString(int position, String value) {
        int index = getTokenIndex(position);
        replaceTokens(index, index, "'" + value.replace("'", "''") + "'");
    }

    /** Maps each string literal that is the first argument of a sequence function, and removes its parentheses and its cast to {@code regclass}. */
    public void replaceSequenceNames(UnaryOperator<String> mapping) {
        for (int firstIndex = 2; firstIndex < tokens.size(); firstIndex++) {
            if (!getSyntax(firstIndex - 1).equals("(")
                    || !Set.of("nextval", "currval", "setval")
                            .contains(tokens.get(firstIndex - 2).value())) {
                continue;
            }
            int index = firstIndex;
            int depth = 0;
            for (; Set.of("(", "cast").contains(getSyntax(index)); index++) {
                depth += getSyntax(index).equals("(") ? 1 : 0;
            }
            if (index == tokens.size() || tokens.get(index).kind() != Token.Kind.STRING) {
                continue;
            }
            int lastIndex = index;
            while (true) {
                if (Set.of("::", "as").contains(getSyntax(lastIndex + 1))
                        && getSyntax(lastIndex + 2).equals("regclass")) {
                    lastIndex += 2;
                } else if (depth > 0 && getSyntax(lastIndex + 1).equals(")")) {
                    depth--;
                    lastIndex++;
                } else {
                    break;
                }
            }
            if (depth == 0 && Set.of(")", ",").contains(getSyntax(lastIndex + 1))) {
                replaceTokens(
                        firstIndex,
                        lastIndex,
                        "'" + mapping.apply(tokens.get(index).value()).replace("'", "''") + "'");
            }
        }
    }

    /**
     * If the text is a query whose only result is a call of {@code functionName}, replaces that by the call's arguments and returns
     * true. Each argument after the first gets a cast to the next of {@code laterTypes}.
     */
    public boolean trySelectArguments(String functionName, List<String> laterTypes) {
        int nameIndex = getSyntax(1).equals("pg_catalog") && getSyntax(2).equals(".") ? 3 : 1;
        if (!getSyntax(0).equals("select")
                || !getSyntax(nameIndex).equals(functionName)
                || !getSyntax(nameIndex + 1).equals("(")) {
            return false;
        }
        List<Integer> endIndexes = new ArrayList<>();
        for (int index = nameIndex + 2, depth = 1; depth > 0 && index < tokens.size(); index++) {
            switch (getSyntax(index)) {
                case "(", "[" -> depth++;
                case ")", "]" -> depth--;
                default -> {}
            }
            if (depth == 0 || (depth == 1 && getSyntax(index).equals(","))) {
                endIndexes.add(index);
            }
        }
        int nextIndex = endIndexes.getLast() + 1;
        nextIndex += getSyntax(nextIndex).equals("as") ? 2 : 0;
        if (endIndexes.size() > laterTypes.size() + 1
                || (nextIndex < tokens.size() && !Set.of("from", "where", ";").contains(getSyntax(nextIndex)))
                || countTokens("union") + countTokens("intersect") + countTokens("except") > 0) {
            return false;
        }
        replaceTokens(1, nameIndex + 1, " (");
        for (int index = 0; index < endIndexes.size(); index++) {
            replaceTokens(
                    endIndexes.get(index),
                    endIndexes.get(index),
                    (index == 0 ? ")" : ")::" + laterTypes.get(index - 1))
                            + (index + 1 < endIndexes.size() ? ", (" : " "));
        }
        return true;
    }

    /** Replaces a table's name by a {@code FROM} item, also in the forms that allow only a name. */
    public void replaceTable(ObjectName name, String fromItem) {
        int firstIndex = getTokenIndex(name.position());
        int lastIndex = findLastPartIndex(name);
        if (tokens.get(firstIndex - 1).matches("only")) {
            firstIndex--;
        }
        if (tokens.get(firstIndex - 1).matches("table")) {
            replaceTokens(firstIndex - 1, lastIndex, "SELECT * FROM " + fromItem);
        } else {
            replaceTokens(firstIndex, lastIndex, fromItem);
        }
    }

    /** Replaces {@code star} by {@code selectItems}, unless it is the implicit one of {@code TABLE}. */
    public void replaceStar(SqlExpression.Star star, String selectItems) {
        int firstIndex = getTokenIndex(star.position());
        int lastIndex = firstIndex + 2 * star.qualifier().size();
        if (tokens.get(lastIndex).matches("*")) {
            replaceTokens(firstIndex, lastIndex, selectItems);
        }
    }

    /** Inserts {@code text} after the alias that follows a table's name. */
    public void appendToAlias(ObjectName name, String text) {
        int index = findLastPartIndex(name) + 1;
        int end =
                tokens.get(tokens.get(index).matches("as") ? index + 1 : index).end();
        replacementsByStart.put(end, new Replacement(end, text));
    }

    /** Inserts {@code alias} after the token at {@code lastPosition}, in quotes, because a keyword may follow without a space. */
    public void insertColumnAlias(int lastPosition, String alias) {
        int end = tokens.get(getTokenIndex(lastPosition)).end();
        replacementsByStart.put(end, new Replacement(end, " AS \"" + alias.replace("\"", "\"\"") + '"'));
    }

    public String buildText() {
        StringBuilder text = new StringBuilder();
        int copiedEnd = 0;
        for (Map.Entry<Integer, Replacement> entry : replacementsByStart.entrySet()) {
            text.append(sql, copiedEnd, entry.getKey()).append(entry.getValue().text);
            copiedEnd = entry.getValue().end;
        }
        return text.append(sql, copiedEnd, sql.length()).toString();
    }

    /** The text can have one part more than {@code name}, from which the parser drops the database. */
    private int findLastPartIndex(ObjectName name) {
        int index = getTokenIndex(name.position());
        while (getSyntax(index + 1).equals(".")) {
            index += 2;
        }
        return index;
    }

    /** Returns the empty string if {@code index} is outside the text. */
    private String getSyntax(int index) {
        return index >= 0 && index < tokens.size() ? tokens.get(index).getSyntax() : "";
    }

    private int getTokenIndex(int position) {
        return requireNonNull(tokenIndexesByPosition.get(position));
    }

    private void replaceTokens(int firstIndex, int lastIndex, String text) {
        replacementsByStart.put(
                tokens.get(firstIndex).start(),
                new Replacement(tokens.get(lastIndex).end(), text));
    }
}
