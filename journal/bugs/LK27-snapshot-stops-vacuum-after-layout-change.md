# LK27: a snapshot stops VACUUM after a mere layout change (open)

## Found by

The review of the documented limits of 0.6.0.

## Symptom

`VACUUM` gets 55006 although no row was deleted since the snapshot. Only the snapshot's team or an administrator can drop it.

## Cause

`HistoryDraft.endEpoch` sets `lastDeletionMicros` for every end of an epoch.

## Fix

None was tried. The earlier epoch's files can hold rows that were deleted before the snapshot, and no compaction rewrites them. Allowing the
`VACUUM` needs that rewrite, or a proof that those files have no deleted row. The refusal loses nothing, and names the snapshot.

## Test

`ErasureScopeTest.vacuumsATableOfASnapshotAfterALayoutChange`, which is expected to fail.
