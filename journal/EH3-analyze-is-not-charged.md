# EH3: the statistics that ANALYZE replaces are not charged to snapshots (open)

## Found by

The load test of [DA2](DA2-snapshots-fill-the-heap.md), with `ANALYZE` in place of `INSERT`.

## Symptom

One team opened a snapshot after each `ANALYZE` of a table of 1,600 columns. None was refused, and about 400 ended a coordinator of 256 MiB.

## Cause

`VersionSizes` counts a table's statistics only if its writes have changed. It also visits only the tables in `Catalog.tableChanges`,
where `ANALYZE` records nothing.

## Fix

None was attempted. Comparing the statistics is not enough: either each new snapshot would visit every table, or `ANALYZE` would have to record
a change, which alters the managers' replicated state.

## Test

`SnapshotMemoryTest.countsStatisticsThatAnalyzeReplaced` is expected to fail.

## Cost

None.
