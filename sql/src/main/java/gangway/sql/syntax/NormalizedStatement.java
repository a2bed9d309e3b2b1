package gangway.sql.syntax;

import java.util.List;

/**
 * A statement with its literals replaced by numbered slots. Equal literals share a slot.
 *
 * <p>Two statements with the same key have the same tokens, the same literal types and the same equalities between
 * literals. They differ only in comments, white space and the values in {@code literals}.
 *
 * @param literals the value of each slot
 * @param occurrences the literal tokens, in text order
 */
public record NormalizedStatement(String key, List<String> literals, List<Occurrence> occurrences) {
    public record Occurrence(int position, int slot) {}
}
