# MA7: an older transaction still read an erased value

## Found by

The independent test of access control and erasure on 0.6.0.

## Symptom

All four steps of an erasure succeeded silently. A `REPEATABLE READ` transaction from before them still read the value, and the workers kept its files.

## Cause

Nothing looked at pinned catalog versions.

## Fix

`SnapshotHolders` asks all coordinators for the sessions with an older snapshot. `ERASE TICKETS`, the last step, waits 10 s for them and then fails with 55000 and their process ids. `VACUUM` and `DROP TABLE … PURGE` name them in a warning. A coordinator that does not answer is named too.

## Rejected options

Ending the transactions would let a team's `VACUUM` fail other teams' reports and the backup. If `VACUUM` waited or failed, any team's idle transaction would stop everyone's maintenance.

## Test

`ErasureScopeTest.namesAnOlderTransactionThatStillReadsTheValue`

## Cost

One request to each coordinator for these statements. `ERASE TICKETS` fails beside a long backup. The request is new in cluster version 2, so until the finalization only the sessions of the same coordinator are seen.
