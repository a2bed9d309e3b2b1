# NC3: a conflicting autocommit batch with `RETURNING` is not repeated

## Found by

The independent test of clients.

## Symptom

Two thirds of psycopg's `executemany(…, returning=True)` batches on two hot rows failed. psycopg hides the 40001 behind `cannot exit pipeline mode while busy`. No data is lost.
A later test saw the same without `RETURNING`, in a pipeline that had fetched the rows of a `SELECT`.

## Cause

psycopg sends `Flush` and reads all rows before it sends `Sync`, so the commit's conflict follows results that the client has.

## Why it is open

- A repeat would store other values than the client has read.
- Withholding the rows until the commit deadlocks, since the client sends `Sync` only after it has them.
- Committing at the `Flush` breaks the transaction's atomicity if a later statement fails.
- Making the rival wait needs row locks, which transactions do not have.

## Test

`OpenTransactionTest.repeatsAutocommitBatchWhoseRowsAFlushHasSent` is expected to fail.
