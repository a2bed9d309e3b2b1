# MH7, MH4: setval and nextval bypassed the commit protocol and the latest privileges

## Found by

The independent test of recorded histories.

## Symptom

A `setval` that had failed with 57014 took effect when a partition ended (MH7). On a lagging coordinator, both functions succeeded after a confirmed `REVOKE` (MH4).

## Cause

`setval` sent a bare change, and a cancellation only ended the wait for it. A query with these functions did not synchronize the catalog.

## Fix

Such a query synchronizes the catalog first. `setval` commits through `TransactionCommitter` with the preconditions on its user and on `UPDATE`, so a cancellation after the
commit was sent gives 08007, and the end of the lease settles it. A late reservation of `nextval` only leaves a gap.

## Options that failed

Marking the functions as reading the catalog would bind a queued `INSERT` again at its grant, and skip a value each time.

## Test

`SequenceTest.setvalWithAnUnknownOutcomeSaysSo` and `setvalChecksThePrivilegeAtItsCommit`.

## Cost

One more round trip to the managers for a query that calls `nextval`, `currval` or `setval`.
