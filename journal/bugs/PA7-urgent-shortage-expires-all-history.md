# PA7: above seven eighths of the segment limit, a shortage expired nearly all history

## Found by

The independent test of the fixes for wrong answers.

## Symptom

Of 34 versions, 0 to 6 remained instead of about 25.

## Cause

An urgent shortage ignored the files that had expired but were not yet deleted, which suited steps of a quarter. The fix of LK1 expires the whole excess, and the worker's count includes those files, so each second expired it again.

## Fix

Pending deletions count as freed whenever the worker reports its usage, as they do for disks. Before cluster version 2 it reports none, and the steps remain.

## Test

`HistoryFilesTest.expiresAnUrgentExcessOfSegmentsOnceWhileATransactionPinsThem`.

## Cost

Deleted files count as freed for up to 5 s too long, so further expiry can come that much later.
