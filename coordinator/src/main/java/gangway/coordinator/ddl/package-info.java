/**
 * Turns the statements that define schemas, tables and views into catalog changes of the session's transaction. The
 * entry point is {@link SchemaStatements}.
 *
 * <p>This package resolves names and checks privileges. The catalog validates each change, again at the commit.
 */
@NullMarked
package gangway.coordinator.ddl;

import org.jspecify.annotations.NullMarked;
