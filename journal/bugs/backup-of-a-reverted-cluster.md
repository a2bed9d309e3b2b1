# A reverted cluster's backup could reuse the lost rows

## Symptom

A cluster whose directories were all replaced by an earlier copy added a version to its backup, with the same cluster id and recovery generation. Its five writes got the ids 81 to 117,
and the lost ones had had 78 to 114. An equal id would have reused the lost rows, or replaced those of the earlier version.

## Cause

A segment was identified by its table, shard and write id. Forced recoveries are safe, because they skip ids by the wall clock. Nothing tells a cluster that all of its disks were reverted.

## Fix

A segment's key and the manifest now have its *fingerprint*: 64 bits of the SHA-256 of its footer, which a worker reads for each backup. The footer has the CRC-32C of each chunk, and a chunk those of its
blocks. Two segments that differ in one chunk therefore collide with a probability of 2^-32. Both histories can be in one destination.

| Other option | Why not |
|---|---|
| Refuse a lower catalog version, or another size of a segment (the first fix) | A reverted cluster soon passes that version, and small writes often have equal sizes. |
| A checksum of each segment in the catalog | It needs heap on every manager and coordinator, and the segments of 0.5.0 have none. |
| A write's commit time | A compaction takes that of its earliest input. |
| A hash of the whole file | The workers would read all data even with `--skip-verification`. |

A segment without a readable replica has no fingerprint, so its table is now missing from that version even if an earlier one has a segment of that id. That version is marked as incomplete, and displaces no other.

## Test

`BackupVersionsTest.keepsBothContentsOfASegmentIdThatWasUsedTwice` replaces a segment by another of the same id and size. A real revert gave the ids 54 and 57, so it tested nothing.
