package gangway.sql.syntax;

/**
 * A statement inside another, such as the query of a view.
 *
 * @param text the source text, which can be parsed by itself
 * @param offset the number of code points before {@code text} in the enclosing statement
 */
public record NestedStatement(Statement statement, String text, int offset) {}
