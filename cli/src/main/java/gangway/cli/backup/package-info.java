/**
 * {@code gangway backup} copies the immutable segments of one catalog version. {@code gangway restore} reads them and
 * loads their rows with {@code COPY}, so the target cluster chooses its own placement.
 */
@NullMarked
package gangway.cli.backup;

import org.jspecify.annotations.NullMarked;
