# FF6: after a large restore, a team within its share gets 53000 for a while

## Found by

The independent test of the fix of [DC2](DC2-restore-exceeds-one-share.md), without which such a restore failed.

## Symptom

After a restore of 73,778 segments, with a limit of 48,128, the inserts of a team that had 6,000 of them failed for 36 s.

## Cause

By the code and the counts in the errors, a worker charges a restored table to the restoring team until the paged comparison of all files
names its owner.

## Fix

The first write after the restore makes its team the table's owner on that worker, as for a new table, until a manifest names the owner.

Recording no team at a restore's write would leave the tables that a comparison has meanwhile listed under the staging schema.

## Test

`SegmentLimitTest.teamWithinItsShareWritesRightAfterALargeRestore`.

## Cost

Until the next full comparison, a team's other restored tables still count toward the restoring team. The hard limit bounds its writes meanwhile.
