/**
 * PostgreSQL's lexical rules and grammar, with Gangway's additions. {@link SqlParser} turns text into a
 * {@link Statement}; {@link SqlText} splits and normalizes text with the lexer alone.
 *
 * <p>The syntax tree is immutable and refers to no catalog. Identifiers are already folded to lower case unless they
 * were quoted. A {@code position} is the 1-based code point index in the parsed text. No tree is higher than
 * {@link SqlParser#MAX_NESTING_DEPTH}, so later passes may recurse.
 */
@NullMarked
package gangway.sql.syntax;

import org.jspecify.annotations.NullMarked;
