/**
 * {@code pg_catalog} and {@code information_schema} as virtual tables over the catalog, and the functions that go with
 * them. The entry points are {@link PostgresCatalog} and {@link CatalogFunctions}.
 *
 * <p>The engine runs whatever query a client sends; nothing here recognizes query text. Every table has PostgreSQL's
 * complete column list, and the table of a feature that Gangway lacks, such as indexes, is empty.
 */
@NullMarked
package gangway.coordinator.pgcatalog;

import org.jspecify.annotations.NullMarked;
