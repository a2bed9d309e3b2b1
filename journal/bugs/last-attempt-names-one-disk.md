# A refused write named only one of two failed disks

## Found by

`WorkerFailureTest.namesDisksWhenTooFewAcceptWrite`, in one of two runs with the query history on.

## Cause

The client gets the error of the last attempt. A healthy writer names both failed disks, but a writer on one of them only its own. Such a worker is avoided for 3 s, and a
statement's eight attempts take 0.3 s, so it usually has only an early attempt. The history's write had failed there earlier, and that suspicion could expire before the last attempt.
In a log of nine attempts, the fourth, sixth and eighth ran on the failed disks.

## Fix

If the last attempt fails on its own disk, `RetryPolicy` reports the earlier error that names all disks.

## Test

`RetryPolicyTest.reportsAllFailedDisksAlthoughTheLastAttemptRanOnOneOfThem`
