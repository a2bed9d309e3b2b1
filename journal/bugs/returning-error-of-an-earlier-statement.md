# A batch reported a RETURNING error for its first statement

## Found by

Random pipelines, compared with PostgreSQL 18. It was the only difference in the first run.

## Symptom

If the eighth statement of a batch divided by zero in `RETURNING`, the first statement got the error.

## Cause

A batch finds its failing statement by halving, which is impossible after its write is part of the transaction. `RETURNING` is evaluated after that write.

## Fix

`PartialBatchException` carries the results of the earlier statements. The later statements' rows need no undoing, because the error aborts the transaction.

## Test

`BatchTest.errorInReturningBelongsToItsStatement` failed without the fix.
