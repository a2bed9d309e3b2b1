# KC21: A write held a file for each shard, and its deletions are not counted (partly open)

## Found by

The review of the runtime for 0.3.0, by reading.

## Symptom

None was seen in a run. Concurrent writes to thousands of shards could exhaust the file descriptors of a worker. A huge
`DELETE` or `UPDATE` holds up to about two bytes for each deleted row outside any share of memory.

## Cause

`PendingSegment` kept its temporary file open until the commit. `TableWriter` reserves memory only for inserted rows.

## Fix

`PendingSegment` opens its file for each append. The commit synchronizes the file, and still verifies its checksums
afterwards.

The bitmaps remain uncounted; no fix was attempted. They cannot spill, so counting them alone would fail large deletions
that succeed today.

## Test

`PendingSegmentTest.holdsNoFileDescriptorBetweenAppends` failed without the fix.
`ShardWriterTest.countsTheMemoryOfDeletions` is expected to fail.

## Cost

One `open` and `close` for each append, of up to 256 KiB in a write; not measured.
