/**
 * The cluster's metadata as one immutable value, {@link Catalog}, which changes only by {@link CatalogChange}s. The
 * managers, each coordinator's replica and each open transaction's overlay run the same deterministic code.
 *
 * <p>Invariant: a replica lists each write of its shard as missing unless its worker has reported the write's file as
 * durable. It is <em>in sync</em> when it misses none, and only such replicas are read. A new, lagging, stale or corrupt
 * replica is the same case: it misses some files, and copies them.
 */
@NullMarked
package gangway.control.catalog;

import org.jspecify.annotations.NullMarked;
