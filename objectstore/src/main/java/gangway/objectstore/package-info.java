/** The client of S3-compatible storage that backups and {@code COPY} share. The entry point is {@link gangway.objectstore.ObjectStores}. */
@NullMarked
package gangway.objectstore;

import org.jspecify.annotations.NullMarked;
