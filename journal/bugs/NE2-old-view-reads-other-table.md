# NE2: a view of 0.6.0 read another table in a snapshot

## Found by

The independent test of the fixes of past reads.

## Symptom

After two tables had swapped names twice, a view that 0.6.0 created showed the other table's rows in a snapshot.

## Cause

Such a view has no binding time. It counted as older than the snapshot only while its table had another name than at its creation.

## Fix

It precedes every recorded rename, so it keeps its table and columns. Names decide only where a snapshot reveals a rename that the history has not recorded.

## Options that failed

Rejected on paper: storing the time of the finalization changes the format of the replicated state.

## Test

`PastNamesTest`.

## Cost

None.
