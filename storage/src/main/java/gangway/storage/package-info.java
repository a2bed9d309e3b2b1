/**
 * Immutable columnar segments on a worker's disk. {@link SegmentEncoder} turns batches into a segment's bytes, and
 * {@link SegmentStore} stores and scans them.
 *
 * <p>A segment is the part of one write that falls in one shard, and has the same bytes on every replica. The catalog,
 * not this package, decides which segments are visible: a scan names the writes that it reads.
 *
 * <p>Invariant: bytes are copied out of the file and checked against their checksum on every read, so a file that is
 * damaged at any time gives an {@link UnreadableSegmentException}, never a wrong value.
 */
@NullMarked
package gangway.storage;

import org.jspecify.annotations.NullMarked;
